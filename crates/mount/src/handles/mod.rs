//! Open files, and the locks and claims that programs hold through them.

mod authors;
pub(crate) mod closes;
mod directories;
mod handing_on;
pub(crate) mod holders;
pub(crate) mod locked_files;
pub(crate) mod lockers;
mod locks;
pub(crate) mod long_appends;
mod losses;
mod mappers;
pub(crate) mod programs;
mod reopening;
pub(crate) mod table;
pub(crate) mod turns;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use glockworks_cluster::RecordLocks;
use glockworks_fs::interface::{InodeId, Operations, UpperCache};
use glockworks_runtime::Instant;
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, oneshot};

use self::holders::Holders;
use self::table::Handles;
use crate::admission::context::Context;
use crate::barriers::gateway::Gateway;
use crate::durability::Durability;
use crate::durability::risks::Change;
use crate::metadata::MetadataCache;

/// By file and handle, each to be sent before the file's lock is shared or given up.
pub type UnsentClaims = Rc<RefCell<BTreeMap<(InodeId, u64), Box<dyn FnOnce()>>>>;

/// The tables that outlive the node's incarnations.
#[derive(Clone)]
pub struct Lasting {
    pub handles: Rc<RefCell<Handles>>,
    pub holders: Rc<RefCell<Holders>>,
    pub durability: Rc<RefCell<Durability>>,
}

impl Default for Lasting {
    fn default() -> Self {
        let handles = Handles::default();
        let durability = Rc::new(Durability::new(handles.numbers.clone()).into());
        Self { handles: Rc::new(handles.into()), holders: Rc::default(), durability }
    }
}

/// A session's handles, their locks and their claims.
pub struct OpenFiles<F> {
    pub cx: Rc<Context<F>>,
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub handles: Rc<RefCell<Handles>>,
    pub holders: Rc<RefCell<Holders>>,
    pub durability: Rc<RefCell<Durability>>,
    pub unsent_claims: UnsentClaims,
    /// Takes things back from the kernel, as the file system would.
    pub upper: Rc<dyn UpperCache>,
    records: RecordLocks,
    /// By request, with its thread. Sending tells the wait of a signal, and dropping the sender just
    /// ends it.
    lock_waiters: RefCell<FxHashMap<u64, (u32, oneshot::Sender<()>)>>,
    lock_calls: Cell<usize>,
    killing_mappers: Mutex<()>,
    /// When the log last said that SQLite's WAL mode was refused.
    last_wal_complaint: Cell<Option<Instant>>,
    turns: turns::Turns,
    /// By taker, while it is watched, and by handle: its last close since the latest look began.
    takers_closes: RefCell<FxHashMap<u32, FxHashMap<u64, u64>>>,
}

impl<F: Operations> OpenFiles<F> {
    pub fn new(
        cx: Rc<Context<F>>,
        records: RecordLocks,
        Lasting { handles, holders, durability }: Lasting,
        unsent_claims: UnsentClaims,
        upper: Rc<dyn UpperCache>,
    ) -> Rc<Self> {
        let (lock_waiters, lock_calls, killing_mappers, takers_closes) = Default::default();
        Rc::new(Self {
            gateway: Rc::clone(&cx.gateway),
            metadata: Rc::clone(&cx.metadata),
            cx,
            handles,
            holders,
            durability,
            last_wal_complaint: Cell::new(None),
            unsent_claims,
            upper,
            records,
            lock_waiters,
            lock_calls,
            killing_mappers,
            turns: turns::Turns::default(),
            takers_closes,
        })
    }

    pub fn end_waits_for_locks(&self) {
        self.lock_waiters.take();
    }

    pub(crate) fn begin_change(&self, inode: InodeId) -> Change {
        self.durability.borrow_mut().begin_change(inode)
    }

    /// Returns the inode to close.
    pub(crate) fn remove_handle(&self, handle: u64) -> Option<InodeId> {
        let mut table = self.handles.borrow_mut();
        let inode = table.handles.get(&handle)?.inode;
        let to_close = table.remove(handle);
        if !table.is_open(inode) {
            self.durability.borrow_mut().risks.take_stores(inode);
        }
        to_close
    }
}
