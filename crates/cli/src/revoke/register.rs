//! The record of whom `certify` has issued certificates to. It lies beside the authority's key.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use glockworks_net::Serial;
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::ownership;

const FILE_NAME: &str = "certified.json";
const REPLACE: &str = "replace the authority, as docs/security.md says";

#[derive(Serialize, Deserialize)]
struct Entry {
    name: String,
    /// A server's certificate has none.
    serial: Option<Serial>,
    is_revoked: bool,
}

pub struct Register {
    path: PathBuf,
    entries: Vec<Entry>,
    /// Machines are often certified many at a time.
    _turn: File,
}

impl Register {
    pub fn open(config: &Config) -> Result<Self> {
        let (path, turn) =
            (config.folder.join(FILE_NAME), File::open(crate::certify::key_path(config))?);
        turn.lock()?;
        let entries = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => serde_json::from_slice(&read?)
                .with_context(|| format!("{} is damaged; restore it", path.display()))?,
        };
        Ok(Self { path, entries, _turn: turn })
    }

    pub fn add(&mut self, name: &str, serial: Option<Serial>) {
        self.entries.push(Entry { name: name.to_owned(), serial, is_revoked: false });
    }

    /// Marks all that machine's certificates, and returns its latest.
    pub fn revoke(&mut self, name: &str) -> Result<Serial> {
        let mut latest = None;
        for entry in self.entries.iter_mut().filter(|entry| entry.name == name) {
            ensure!(
                entry.serial.is_some(),
                "{name} has a server's certificate, which etcd would go on trusting; {REPLACE}"
            );
            (entry.is_revoked, latest) = (true, entry.serial);
        }
        latest.with_context(|| {
            let file = self.path.display();
            format!("{file} lists no machine called {name}; if it was certified before release 0.4.0, {REPLACE}")
        })
    }

    pub fn revoked(&self) -> Vec<Serial> {
        self.entries.iter().filter(|entry| entry.is_revoked).filter_map(|it| it.serial).collect()
    }

    pub fn save(&self) -> Result<()> {
        ownership::replace_secret(&self.path, &serde_json::to_string_pretty(&self.entries)?)
    }
}
