//! The store or etcd comes back with an old or an empty disk. It must catch up or be refused, and
//! the judges see any answer from the past. If it is refused, an operator puts the right disk back.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use super::inject::Injection;
use crate::cluster::Process;
use crate::time::{SECOND, pause};

/// A refusal must leave one of these in some log, to tell the operator.
const ALARMS: [&str; 4] = ["ERROR", "panic", "fatal", " C | "];
/// Or a daemon's last line, which starts so and has no log level.
const LAST_WORDS: &str = "glockworks: ";

impl Injection<'_> {
    fn spare(&self, process: Process, age: &str) -> PathBuf {
        self.stage.cluster.folder.with_file_name(format!("{process}.{age}"))
    }

    pub fn return_with_old_disks(&mut self, processes: &[Process]) -> Result<()> {
        self.kill(processes)?;
        for &process in processes {
            copy(&self.stage.cluster.disk(process), &self.spare(process, "wrong"))?;
        }
        self.start(processes)?;
        // The copy is old only once the cluster has moved on, in its membership as in its data.
        let node = [Process::Node(0)];
        self.stage.wait_for_work(30 * SECOND)?;
        self.kill(&node)?;
        self.start(&node)?;
        self.stage.wait_for_work(30 * SECOND)?;
        pause(3 * SECOND)?;
        self.return_with_wrong_disks(processes)
    }

    pub fn return_with_empty_disks(&mut self, processes: &[Process]) -> Result<()> {
        processes.iter().try_for_each(|&process| fs::create_dir(self.spare(process, "wrong")))?;
        self.return_with_wrong_disks(processes)
    }

    fn return_with_wrong_disks(&mut self, processes: &[Process]) -> Result<()> {
        let cluster = self.stage.cluster;
        self.may_end = cluster.processes();
        self.kill(processes)?;
        self.note("swap in the wrong disk");
        for &process in processes {
            fs::rename(cluster.disk(process), self.spare(process, "right"))?;
            fs::rename(self.spare(process, "wrong"), cluster.disk(process))?;
        }
        let logs = || -> Vec<String> {
            let read = |process| fs::read_to_string(cluster.log_path(process)).unwrap_or_default();
            cluster.processes().into_iter().map(read).collect()
        };
        let before = logs();

        let refusal = self.start(processes).err();
        pause(5 * SECOND)?;
        let all_running = || cluster.pids(&cluster.processes()).len() == cluster.processes().len();
        if self.stage.wait_for_work(15 * SECOND)? && all_running() {
            self.note("it caught up");
            for &process in processes {
                fs::remove_dir_all(self.spare(process, "right"))?;
            }
            return Ok(());
        }

        let after = logs();
        let news =
            after.iter().zip(&before).flat_map(|(after, before)| after[before.len()..].lines());
        let mut alarms = news.filter(|line| {
            line.starts_with(LAST_WORDS) || ALARMS.iter().any(|alarm| line.contains(alarm))
        });
        match refusal.map(|error| error.to_string()).or(alarms.next_back().map(String::from)) {
            Some(reason) => self.note(format!("refused: {reason}")),
            None => {
                self.stage.events.trouble("a wrong disk stopped the cluster, and no log says so")
            }
        }
        self.kill(processes)?;
        self.note("put the right disk back");
        for &process in processes {
            fs::remove_dir_all(cluster.disk(process))?;
            fs::rename(self.spare(process, "right"), cluster.disk(process))?;
        }
        self.start(processes)
    }
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    let status = Command::new("cp").args(["-a", "--sparse=always"]).args([from, to]).status()?;
    ensure!(status.success(), "cannot copy {}", from.display());
    Ok(())
}
