//! The revoked certificates in etcd, which every server follows and puts back if etcd forgets them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use glockworks_cluster::ViewStore;
use glockworks_net::{Revoked, Serial};
use glockworks_runtime::{sleep, timeout};

use super::register::Register;
use crate::ownership;
use crate::wiring::Wiring;

const POLL: Duration = Duration::from_secs(1);
/// A master does not start until it has the list.
const FIRST_POLL: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_secs(5);

fn decode(text: &[u8]) -> BTreeSet<Serial> {
    String::from_utf8_lossy(text).lines().filter_map(|line| line.parse().ok()).collect()
}

fn encode<'a>(serials: impl IntoIterator<Item = &'a Serial>) -> String {
    serials.into_iter().map(|serial| format!("{serial}\n")).collect()
}

/// Returns all that etcd then has.
async fn merge(etcd: &dyn ViewStore, known: Vec<Serial>) -> Result<BTreeSet<Serial>> {
    let merging = async {
        loop {
            let stored = etcd.read().await?;
            let mut all = decode(stored.as_deref().unwrap_or_default());
            let is_complete = known.iter().all(|serial| all.contains(serial));
            all.extend(&known);
            if is_complete || etcd.swap(stored, encode(&all).into()).await? {
                return Ok(all);
            }
        }
    };
    timeout(PATIENCE, merging).await.ok().context("etcd does not answer")?
}

/// Leaves etcd and the register each with all that either had.
pub async fn exchange(wiring: &Wiring, register: &mut Register) -> Result<()> {
    let all = merge(&wiring.revoked_in_etcd()?, register.revoked()).await?;
    register.mark_revoked(all);
    Ok(())
}

/// For a server's whole life. With a `file`, it need not hear from etcd again after a restart.
pub async fn follow(etcd: impl ViewStore, revoked: Revoked, file: Option<PathBuf>) {
    let mut saved = revoked.all().len();
    loop {
        // The masters' logs say when etcd is away.
        if let Ok(stored) = merge(&etcd, revoked.all()).await {
            revoked.add(stored);
            revoked.note_whole_list();
        }
        let all = revoked.all();
        if let Some(file) = file.as_ref().filter(|_| all.len() > saved) {
            match ownership::replace_secret(file, &encode(&all)) {
                Ok(()) => saved = all.len(),
                Err(error) => tracing::error!(%error, "cannot record a revoked certificate"),
            }
        }
        sleep(if revoked.lacks_list() { FIRST_POLL } else { POLL }).await;
    }
}

pub fn load(file: &Path) -> Result<BTreeSet<Serial>> {
    match fs::read(file) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        read => Ok(decode(&read.with_context(|| format!("cannot read {}", file.display()))?)),
    }
}
