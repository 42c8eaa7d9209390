//! One read for all the sectors of a run that are wanted at the same moment.
//!
//! Files that were made together have neighbouring inodes, and neighbouring witnesses, and are often
//! wanted together. Nobody joins a read that has been sent, so none gets older bytes than a read of
//! its own would have brought.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::Shared;
use glockworks_disk::{Disk, DiskError, DiskFuture};
use glockworks_runtime::yield_now;
use rustc_hash::FxHashMap;

/// To move this much costs about as much as one more request.
const RUN_BYTES: u64 = 32 << 10;

pub(super) struct SectorReader {
    disk: Rc<dyn Disk>,
    sector_bytes: usize,
    /// By run. None of their reads has been sent.
    open: RefCell<FxHashMap<u64, Rc<Gathering>>>,
}

struct Gathering {
    /// The addresses of the first and the last sector that are wanted.
    span: Cell<(u64, u64)>,
    read: OnceCell<Shared<DiskFuture<Bytes>>>,
}

impl SectorReader {
    pub(super) fn new(disk: Rc<dyn Disk>, sector_bytes: usize) -> Rc<Self> {
        Rc::new(Self { disk, sector_bytes, open: RefCell::default() })
    }

    /// As [`Disk::read_sealed`], but the disk is asked only when the other ready tasks have run.
    pub(super) async fn read(self: Rc<Self>, address: u64) -> Result<Bytes, DiskError> {
        let gathering = self.join(address);
        yield_now().await;
        self.open.borrow_mut().clear();
        let (first, last) = gathering.span.get();
        let send = || self.disk.read_sealed(first, (last - first) as usize + self.sector_bytes);
        match gathering.read.get_or_init(|| send().shared()).clone().await {
            Ok(run) => Ok(run.slice((address - first) as usize..).slice(..self.sector_bytes)),
            // The fault may be a neighbour's.
            Err(_) if first != last => self.disk.read_sealed(address, self.sector_bytes).await,
            Err(error) => Err(error),
        }
    }

    fn join(&self, address: u64) -> Rc<Gathering> {
        let new = || Gathering { span: Cell::new((address, address)), read: OnceCell::new() };
        let mut open = self.open.borrow_mut();
        let gathering = open.entry(address / RUN_BYTES).or_insert_with(|| Rc::new(new()));
        gathering.span.update(|(first, last)| (first.min(address), last.max(address)));
        Rc::clone(gathering)
    }
}
