//! The record of whom `certify` has issued certificates to. It lies beside the authority's key.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use glockworks_net::{Authority, Credentials, Serial};
use serde::{Deserialize, Serialize};

use crate::config::Config;
use crate::ownership;

const FILE_NAME: &str = "certified.json";
const REPLACE: &str = "replace the authority, as docs/security.md says";

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    name: String,
    /// A server's certificate from before release 0.7.0 has none.
    pub serial: Option<Serial>,
    #[serde(default)]
    pub is_server: bool,
    #[serde(default)]
    pub ceph_user: Option<String>,
    is_revoked: bool,
    /// For one with no serial: a checksum of the authority's certificate. It lasts only as long as that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    authority: Option<u32>,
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
        let mut entries: Vec<Entry> = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => serde_json::from_slice(&read?)
                .with_context(|| format!("{} is damaged; restore it", path.display()))?,
        };
        let authority = crc32c::crc32c(crate::certify::load(config)?.authority_pem.as_bytes());
        entries.retain_mut(|it| {
            it.serial.is_some() || *it.authority.get_or_insert(authority) == authority
        });
        Ok(Self { path, entries, _turn: turn })
    }

    pub fn add(&mut self, name: &str, serial: Serial, is_server: bool, ceph_user: Option<String>) {
        let (name, serial) = (name.to_owned(), Some(serial));
        self.entries.push(Entry {
            name,
            serial,
            is_server,
            ceph_user,
            is_revoked: false,
            authority: None,
        });
    }

    /// The file may have come from a backup. A serial that it lacks may be a server's.
    pub fn mark_revoked(&mut self, serials: BTreeSet<Serial>) {
        for serial in serials {
            if self.entries.iter().all(|entry| entry.serial != Some(serial)) {
                self.add("", serial, true, None);
            }
            let theirs = self.entries.iter_mut().filter(|entry| entry.serial == Some(serial));
            theirs.for_each(|entry| entry.is_revoked = true);
        }
    }

    /// What is left to do, if that machine has a certificate that no list can name.
    pub fn irrevocable(&self, name: &str) -> Option<String> {
        self.entries.iter().any(|entry| entry.name == name && entry.serial.is_none()).then(|| {
            format!(
                "{name} has a server's certificate from before release 0.7.0, which has no serial \
                 to revoke it by; {REPLACE}, or if that was done under release 0.7.0, take that \
                 entry out of {}",
                self.path.display()
            )
        })
    }

    /// Marks all that machine's certificates that have a serial, and returns them. There is at least one.
    pub fn revoke(&mut self, name: &str) -> Result<Vec<Entry>> {
        let mut revoked = Vec::new();
        for entry in self.entries.iter_mut().filter(|it| it.name == name && it.serial.is_some()) {
            entry.is_revoked = true;
            revoked.push(entry.clone());
        }
        if let Some(advice) = self.irrevocable(name).filter(|_| revoked.is_empty()) {
            // So that the next authority is known for a new one.
            self.save()?;
            bail!(advice);
        }
        ensure!(
            !revoked.is_empty(),
            "{} lists no machine called {name}; if it was certified before release 0.4.0, {REPLACE}",
            self.path.display()
        );
        Ok(revoked)
    }

    /// Writes the list that etcd reads into the folder of `config`, if there is anybody on it.
    pub fn save_revoked_servers(&self, authority: &Authority, config: &Config) -> Result<()> {
        let servers = self.entries.iter().filter(|entry| entry.is_revoked && entry.is_server);
        match &Vec::from_iter(servers.filter_map(|entry| entry.serial))[..] {
            [] => Ok(()),
            serials => ownership::replace_secret(
                &config.tls_folder().join(Credentials::REVOKED_FILE),
                &authority.revocation_list(serials)?,
            ),
        }
    }

    pub fn revoked(&self) -> Vec<Serial> {
        self.entries.iter().filter(|entry| entry.is_revoked).filter_map(|it| it.serial).collect()
    }

    pub fn save(&self) -> Result<()> {
        ownership::replace_secret(&self.path, &serde_json::to_string_pretty(&self.entries)?)
    }
}
