//! How the coordinator and its workers talk: through a local folder, never the volume under test.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::job::{Job, Task};

/// What a worker writes down, at once, so that it outlives a worker that is killed.
#[derive(Serialize, Deserialize)]
pub enum Note {
    Done {
        task: Task,
        due_ns: u64,
        began_ns: u64,
        ended_ns: u64,
        phases: [u64; 11],
    },
    /// Right only if the task's worker had come far enough to delete it.
    OutputGone {
        task: Task,
        seen_ns: u64,
    },
    Wrong(String),
    Failed(String),
    Finished {
        missed: u64,
    },
}

pub struct Notebook(pub PathBuf);

impl Notebook {
    pub fn write_job(&self, job: &Job) -> Result<()> {
        Ok(fs::write(self.0.join("job"), serde_json::to_vec(job)?)?)
    }

    pub fn job(&self) -> Result<Job> {
        Ok(serde_json::from_slice(&fs::read(self.0.join("job"))?)?)
    }

    pub fn write_start_ns(&self, start_ns: u64) -> io::Result<()> {
        fs::write(self.0.join("start"), start_ns.to_string())
    }

    pub fn start_ns(&self) -> Result<u64> {
        Ok(fs::read_to_string(self.0.join("start"))?.parse()?)
    }

    /// The turn lasts until the result is dropped.
    pub fn take_turn(&self) -> io::Result<File> {
        let turn = append_to(&self.0.join("turn"))?;
        turn.lock().map(|()| turn)
    }

    pub fn pen(&self, worker: u64) -> io::Result<Pen> {
        Ok(Pen {
            notes: append_to(&self.page(worker))?,
            tickets: append_to(&self.0.join("tiles"))?,
        })
    }

    pub fn notes(&self, worker: u64) -> Result<Vec<Note>> {
        let page = fs::read(self.page(worker))?;
        Ok(serde_json::Deserializer::from_slice(&page).into_iter().map_while(Result::ok).collect())
    }

    fn page(&self, worker: u64) -> PathBuf {
        self.0.join(format!("worker-{worker}"))
    }
}

pub struct Pen {
    notes: File,
    tickets: File,
}

impl Pen {
    pub fn write(&mut self, note: &Note) -> Result<()> {
        Ok(self.notes.write_all(&serde_json::to_vec(note)?)?)
    }

    /// A number that no other worker gets: appends to one local file each end at their own offset.
    pub fn next_tile(&mut self) -> io::Result<u64> {
        self.tickets.write_all(b".")?;
        Ok(self.tickets.stream_position()? - 1)
    }
}

pub fn append_to(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).open(path)
}
