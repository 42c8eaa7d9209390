//! A user of Ceph for each machine, so that one can lose the disk while the others keep it.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_net::Serial;
use glockworks_runtime::{block_on, timeout};
use serde::Deserialize;

use crate::config::{Ceph, Config};

/// An entry of the blocklist must outlast the machine's tickets, which are good for 72 hours at most.
const BLOCKED_SECONDS: &str = "2592000";
const PATIENCE: Duration = Duration::from_secs(30);

/// Ceph's own command, with its administrative key.
pub struct CephAdmin<'a> {
    config: &'a Config,
    table: &'a Ceph,
}

pub struct User {
    /// With "client." in front.
    pub name: String,
    pub keyring: String,
}

/// Without "client." in front.
pub fn user_of(keyring: &str) -> Option<&str> {
    keyring.lines().find_map(|line| line.trim().strip_prefix("[client.")?.strip_suffix(']'))
}

impl<'a> CephAdmin<'a> {
    pub fn of(config: &'a Config) -> Option<Self> {
        config.ceph.as_ref().map(|table| Self { config, table })
    }

    pub fn add_user(&self, machine: &str, serial: Serial) -> Result<User> {
        let Ceph { user, pool, .. } = self.table;
        // With the serial, so that a machine that is certified anew shares nothing with its old self.
        let name = format!("client.{user}.{machine}.{serial}");
        let in_pool = format!("profile rbd pool={pool}");
        let keyring =
            self.run(&["auth", "get-or-create", &name, "mon", "profile rbd", "osd", &in_pool]);
        let keyring = keyring.context("cannot make it a user of Ceph; see --no-ceph-user")?;
        Ok(User { name, keyring })
    }

    /// A client that is connected keeps its rights when its user is removed, so it is blocked too.
    pub fn shut_out(&self, user: &str) -> Result<()> {
        #[derive(Deserialize)]
        struct Quorum {
            quorum_names: Vec<String>,
        }
        #[derive(Deserialize)]
        struct Session {
            entity_name: String,
            addrs: Addresses,
        }
        #[derive(Deserialize)]
        struct Addresses {
            addrvec: Vec<Address>,
        }
        #[derive(Deserialize)]
        struct Address {
            addr: String,
            nonce: u32,
        }

        self.run(&["auth", "rm", user])?;
        let block =
            |it: &str| self.run(&["osd", "blocklist", "add", it, BLOCKED_SECONDS]).map(drop);
        let quorum: Quorum = serde_json::from_str(&self.run(&["quorum_status", "--format=json"])?)?;
        for monitor in quorum.quorum_names {
            let sessions =
                self.run(&["tell", &format!("mon.{monitor}"), "sessions", "--format=json"])?;
            let sessions: Vec<Session> = serde_json::from_str(&sessions)?;
            let theirs = sessions.into_iter().filter(|session| session.entity_name == user);
            for Address { addr, nonce } in theirs.flat_map(|session| session.addrs.addrvec) {
                block(&format!("{addr}/{nonce}"))?;
            }
        }
        // The monitors end a silent client's session, and the OSDs do not. A silent node is fenced.
        let client = self.config.ceph_client().expect("the disk is on Ceph");
        let readers = block_on(async {
            timeout(PATIENCE, client.readers_of(user.trim_start_matches("client."))).await
        });
        let readers = readers.ok().context("Ceph does not answer; see `ceph status`")??;
        readers.iter().try_for_each(|address| block(address))
    }

    fn run(&self, words: &[&str]) -> Result<String> {
        let mut command = Command::new("ceph");
        command.arg("--conf").arg(self.config.folder.join(&self.table.configuration));
        let output = command.arg("--connect-timeout=30").args(words).output();
        let output = output.context("cannot run `ceph`; install ceph-common")?;
        ensure!(
            output.status.success(),
            "`ceph {}` failed ({}); it needs the keyring of client.admin on this machine",
            words.join(" "),
            String::from_utf8_lossy(&output.stderr).trim().lines().last().unwrap_or_default()
        );
        Ok(String::from_utf8(output.stdout)?)
    }
}
