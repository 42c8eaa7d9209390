//! Proof that a mount has left no pages in the kernel, kept where the next daemon can read it.
//!
//! A restart alone shows nothing, since a mount whose three processes were killed together looks
//! just like one whose cache they had emptied. So whichever of them finishes the last purge says so
//! in a file. They share one lock on it, which is free only when all three have gone.
//!
//! Through the same file, a node that fences this one from the same machine asks the supervisor to make
//! the kernel *clean*: to drop every page, hide the end of every file, and kill the holders of locks.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Origin};
use glockworks_fuse::device::Device;
use glockworks_runtime::{now, sleep};
use serde::{Deserialize, Serialize};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// The first byte is one of these, and the [`Origin`] follows.
const MAY_HAVE_PAGES: u8 = 0;
const EMPTY: u8 = 1;

const TENANCY_OFFSET: u64 = 128;

/// The offsets of words that each name a member.
#[derive(Clone, Copy)]
pub enum Word {
    /// The last to be served.
    Member = 64,
    /// A neighbour can ask here for a clean kernel, so a mere lapse need not hide the ends of files.
    Guarded = 72,
    /// It will never have a lease again, and the kernel is to be made clean.
    Fenced = 80,
    /// That has been done.
    Clean = 88,
    /// Its farm has an agent that cuts the power.
    Switched = 96,
    /// It was [`Self::Switched`], and ended with files open. Nothing answers for it, however clean.
    InUse = 104,
}

/// Whose mount it is.
#[derive(Serialize, Deserialize)]
pub struct Tenancy {
    pub cluster_id: u128,
    pub node: String,
    pub connection: u64,
}

pub struct Proof(File);

impl Proof {
    /// For a mount that has no pages yet.
    pub fn begin(file: File) -> io::Result<Self> {
        file.lock()?;
        let proof = Self(file);
        proof.note_empty();
        Ok(proof)
    }

    /// Whether its three processes are gone within that time.
    pub async fn is_given_up_within(&self, patience: Duration) -> bool {
        let began = now();
        while self.0.try_lock().is_err() {
            if began.elapsed() >= patience {
                return false;
            }
            sleep(LOOK_INTERVAL).await;
        }
        true
    }

    pub fn origin(&self) -> Option<Origin> {
        let mut bytes = [0; 32];
        let length = self.0.read_at(&mut bytes, 1).ok()?;
        postcard::from_bytes(&bytes[..length]).ok()
    }

    /// If this fails, the last lineage must not be found here either.
    pub fn set_origin(&self, origin: Origin) {
        let bytes = postcard::to_stdvec(&origin).expect("it is only numbers");
        let _proves_less = self.0.write_all_at(&bytes, 1).or_else(|_| self.0.set_len(0));
    }

    pub fn is_given_up(&self) -> bool {
        self.0.try_lock_shared().is_ok() && self.0.unlock().is_ok()
    }

    pub fn tenancy(&self) -> Option<Tenancy> {
        let mut bytes = [0; 512];
        let length = self.0.read_at(&mut bytes, TENANCY_OFFSET).ok()?;
        postcard::from_bytes(&bytes[..length]).ok()
    }

    pub fn set_tenancy(&self, tenancy: &Tenancy) -> io::Result<()> {
        let bytes = postcard::to_stdvec(tenancy).expect("it is only a name and numbers");
        self.0.write_all_at(&bytes, TENANCY_OFFSET)
    }

    pub fn get(&self, word: Word) -> Option<Incarnation> {
        let mut bytes = [0; 8];
        self.0.read_exact_at(&mut bytes, word as u64).ok()?;
        Some(u64::from_le_bytes(bytes)).filter(|&it| it != 0).map(Incarnation)
    }

    pub fn set(&self, word: Word, member: Incarnation) -> io::Result<()> {
        self.0.write_all_at(&member.0.to_le_bytes(), word as u64)
    }

    /// The last member to be served, if `word` names it.
    pub fn member_if(&self, word: Word) -> Option<Incarnation> {
        self.get(word).filter(|&it| self.get(Word::Member) == Some(it))
    }

    pub fn note_clean(&self, member: Incarnation) {
        if self.get(Word::Clean) != Some(member) {
            let _proves_less = self.set(Word::Clean, member);
        }
    }

    pub fn is_empty(&self) -> bool {
        let mut first = [MAY_HAVE_PAGES];
        self.0.read_exact_at(&mut first, 0).is_ok() && first == [EMPTY]
    }

    /// Call before the kernel is given anything.
    pub fn note_use(&self) -> io::Result<()> {
        self.0.write_all_at(&[MAY_HAVE_PAGES], 0).or_else(|_| self.0.set_len(0))
    }

    /// Call when a purge has finished after which nothing is served. Once a connection has been
    /// aborted its notifications fail, so a purge finishes without having done anything.
    pub fn note_purge(&self, device: &Device, has_open_files: bool) {
        let in_use = self.get(Word::Switched).filter(|_| has_open_files);
        if self.set(Word::InUse, in_use.unwrap_or(Incarnation(0))).is_err() {
            return;
        }
        if device.is_connected() {
            self.note_empty();
        }
    }

    pub fn note_empty(&self) {
        let _proves_less = self.0.write_all_at(&[EMPTY], 0);
    }
}

impl From<OwnedFd> for Proof {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor.into())
    }
}

impl AsFd for Proof {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
