//! Quotas under faults: the load is counted as it runs, and a tree beside it is kept at its limit.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, ensure};

use crate::cluster::Cluster;
use crate::record::Node;
use crate::time::{SECOND, wait_until};

const LIMIT_BYTES: u64 = 32 << 20;
static PIECE: [u8; 64 << 10] = [0x71; _];

fn on(cluster: &Cluster, node: Node, inside: &str) -> PathBuf {
    cluster.mounts().join(format!("{node}/{inside}"))
}

fn hoard(cluster: &Cluster, node: Node, owner: Node) -> PathBuf {
    on(cluster, node, &format!("capped/{owner}"))
}

fn order(cluster: &Cluster, verb: &str, path: &Path, flags: &[&str]) -> Result<String> {
    cluster.order(&[&["quota", verb, &path.to_string_lossy()], flags].concat())
}

/// Bytes and files, as `du` counts them.
fn measure(top: &Path) -> io::Result<(u64, u64)> {
    let (mut bytes, mut left) = (BTreeMap::new(), vec![top.to_owned()]);
    while let Some(path) = left.pop() {
        let status = fs::symlink_metadata(&path)?;
        // A file that fits in its inode shows one sector, and is not charged for it.
        bytes.insert(status.ino(), status.blocks() / 8 * 4096);
        if status.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| entry.map(|it| left.push(it.path())))?;
        }
    }
    Ok((bytes.values().sum(), bytes.len() as u64))
}

/// For a tree that nothing is changing. Returns its bytes.
pub fn check_count(cluster: &Cluster, tree: &str) -> Result<u64> {
    let top = on(cluster, 0, tree);
    let compare = || {
        let report: serde_json::Value = order(cluster, "get", &top, &["--json"])?.parse()?;
        let count = |key| report["quotas"][0][key].as_u64().context("the quota is gone");
        let (counted, found) = ((count("bytes")?, count("files")?), measure(&top)?);
        ensure!(counted == found, "/{tree} has {found:?} bytes and files, not {counted:?}");
        Ok(found.0)
    };
    // What was deleted counts until it has been freed.
    wait_until(30 * SECOND, || compare().is_ok())?;
    compare()
}

/// A tree with a small quota, in which each node has a file.
pub struct CappedTree<'a> {
    cluster: &'a Cluster,
    /// How much of each node's file no fault may take.
    confirmed_bytes: Vec<u64>,
}

impl<'a> CappedTree<'a> {
    pub fn new(cluster: &'a Cluster) -> Result<Self> {
        let top = on(cluster, 0, "capped");
        fs::create_dir(&top)?;
        order(cluster, "set", &top, &["--bytes", &LIMIT_BYTES.to_string()])?;
        order(cluster, "set", &on(cluster, 0, ""), &["--bytes", "1T", "--files", "10000000"])?;
        let mut tree = Self { cluster, confirmed_bytes: Vec::new() };
        tree.check_and_refill().map(|()| tree)
    }

    /// Call between faults. It leaves each node with a truncate that is not yet durable.
    pub fn check_and_refill(&mut self) -> Result<()> {
        let cluster = self.cluster;
        for (owner, &confirmed) in (0..).zip(&self.confirmed_bytes) {
            let found = fs::read(hoard(cluster, (owner + 1) % cluster.nodes, owner))
                .context("cannot read the capped tree")?;
            let sound = found.iter().take_while(|&&byte| byte == PIECE[0]).count() as u64;
            ensure!(sound >= confirmed, "capped/{owner} has {sound} of {confirmed} synced bytes");
        }
        let fill = |node| {
            let mut file =
                File::options().create(true).append(true).open(hoard(cluster, node, node))?;
            // A node that has failed tells once that the truncate may have been lost.
            file.sync_all().or_else(|_| file.sync_all()).context("a loss was told twice")?;
            let mut writes = (0..=LIMIT_BYTES).step_by(PIECE.len()).map(|_| file.write_all(&PIECE));
            let refusal = writes.find_map(Result::err).context("the quota refused nothing")?;
            ensure!(refusal.kind() == ErrorKind::QuotaExceeded, "a full quota gave: {refusal}");
            file.sync_all().context("cannot sync what the quota admitted")?;
            Ok(file)
        };
        let files: Result<Vec<File>> = thread::scope(|scope| {
            let all = Vec::from_iter((0..cluster.nodes).map(|it| scope.spawn(move || fill(it))));
            all.into_iter().map(|it| it.join().expect("filling does not panic")).collect()
        });
        let (files, bytes) = (files?, check_count(cluster, "capped")?);
        let full = LIMIT_BYTES - 2 * PIECE.len() as u64..=LIMIT_BYTES;
        ensure!(full.contains(&bytes), "a quota of {LIMIT_BYTES} bytes was full at {bytes}");
        self.confirmed_bytes.clear();
        for file in files {
            let kept = file.metadata()?.len() / 2;
            file.set_len(kept).context("cannot truncate at the quota")?;
            self.confirmed_bytes.push(kept);
        }
        Ok(())
    }
}
