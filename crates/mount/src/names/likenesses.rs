//! Likenesses of files that go while an NFS server is listing their directory.
//!
//! It reads a batch of names and then looks each up. If one has gone it fails the listing with
//! `ENOENT`, which its clients' programs take for the end. So that thread alone is given a made-up
//! inode with the attributes that the file had. No kernel may cache it, and its handle is stale.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{Error, InodeId, Listed, Operations, Result};
use glockworks_fuse::abi::{EntryOut, Stat, opcode};
use glockworks_fuse::inodes::{attributes_out, has_type};
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Names;
use crate::callers::call::{Call, Outcome};
use crate::metadata::changes::Place;
use crate::metadata::shown::stat_of;

/// A likeness's number ends with just so many zeros, as no inode's, stand-in's or decoy's does.
const ZEROS: u32 = 43;
/// The server's buffer has room for few more.
const MOST_NAMES: usize = 32;
/// For a batch whose release has been lost.
const LONGEST_BATCH: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Likeness {
    stat: Stat,
    link_target: Bytes,
}

struct Batch {
    directory: InodeId,
    handle: u64,
    began: Instant,
    names: FxHashMap<Bytes, Likeness>,
}

#[derive(Default)]
pub struct Likenesses {
    /// The last that each thread has read, until it closes the directory.
    batches: RefCell<FxHashMap<u32, Batch>>,
    /// By node, until the kernel forgets it.
    given: RefCell<FxHashMap<u64, Likeness>>,
}

impl Likenesses {
    /// While this holds, an absence that the kernel had cached would answer in our place.
    pub fn may_be_needed_in(&self, directory: InodeId) -> bool {
        self.batches.borrow().values().any(|batch| batch.directory == directory)
    }

    pub fn end_listing(&self, handle: u64) {
        self.batches.borrow_mut().retain(|_, batch| batch.handle != handle);
    }

    pub fn sweep(&self) {
        self.batches.borrow_mut().retain(|_, batch| batch.began.elapsed() < LONGEST_BATCH);
    }

    pub fn forget(&self, node: u64) {
        self.given.borrow_mut().remove(&node);
    }

    /// Returns whether the request was about a likeness, and so has been answered.
    pub fn answer(&self, call: &mut Call) -> bool {
        let node = call.request.header.node;
        if node.trailing_zeros() != ZEROS {
            return false;
        }
        let outcome = match (self.given.borrow().get(&node), call.request.header.opcode) {
            (Some(it), opcode::GETATTR) => call.reply(&attributes_out(it.stat, Duration::ZERO)),
            (Some(it), opcode::READLINK) => call.reply(&*it.link_target),
            _ => Err(Errno::ESTALE.into()),
        };
        outcome.unwrap_or_else(|_| call.fail(Errno::ESTALE));
        true
    }
}

impl<F: Operations> Names<F> {
    /// The kernel's own search for a directory's name looks nothing else up, and is in a hurry.
    pub(super) fn needs_likenesses(&self, call: &Call) -> bool {
        self.gateway.callers.is_nfs_server()
            && !self.paths.walks.seekers.borrow().contains_key(&call.thread())
    }

    /// Leaves out the names that have gone before their likeness could be taken.
    pub(super) async fn list_with_likenesses(
        &self,
        call: &Call,
        handle: u64,
        mut position: u64,
    ) -> Result<Vec<Listed>> {
        let (directory, batches) = (call.inode, &self.paths.walks.likenesses.batches);
        let begin = |names| {
            let batch = Batch { directory, handle, began: now(), names };
            batches.borrow_mut().insert(call.thread(), batch);
        };
        begin(FxHashMap::default());
        loop {
            let mut entries = self.cx.filesystem.list(directory, position, MOST_NAMES).await?;
            let Some(last) = entries.last() else { return Ok(entries) };
            position = last.next_position;
            let is_dots = |entry: &Listed| matches!(&*entry.name, b"." | b"..");
            let named = entries.iter().filter(|entry| !is_dots(entry));
            let taken = try_join_all(named.map(|it| self.take_likeness(directory, &it.name)));
            let names = FxHashMap::from_iter(taken.await?.into_iter().flatten());
            entries.retain(|entry| is_dots(entry) || names.contains_key(&entry.name));
            if !entries.is_empty() {
                begin(names);
                return Ok(entries);
            }
        }
    }

    async fn take_likeness(
        &self,
        directory: InodeId,
        name: &Bytes,
    ) -> Result<Option<(Bytes, Likeness)>> {
        let found = self.cx.filesystem.lookup(Credentials::ROOT, directory, name).await?;
        let Some(file) = found.value.map(|it| it.value) else { return Ok(None) };
        let link_target = match has_type(&file, libc::S_IFLNK) {
            true => match self.cx.filesystem.read_link(file.inode).await {
                // It may have been replaced, and then its name must still be listed.
                Err(Error::Stale) => name.clone(),
                target => target?,
            },
            false => Bytes::new(),
        };
        Ok(Some((name.clone(), Likeness { stat: stat_of(&file), link_target })))
    }

    /// For a lookup that has found nothing. `None` if its thread has not just read that name.
    pub(super) fn give_likeness(&self, call: &mut Call, place: Place) -> Option<Outcome> {
        let Likenesses { batches, given } = &self.paths.walks.likenesses;
        let batches = batches.borrow();
        let batch = batches.get(&call.thread()).filter(|it| it.directory == place.0)?;
        let likeness = batch.names.get(place.1)?;
        let node = (self.gateway.number() << 1 | 1) << ZEROS;
        given.borrow_mut().insert(node, likeness.clone());
        Some(call.reply(&EntryOut { node, stat: likeness.stat, ..EntryOut::default() }))
    }
}
