//! A few words of shared memory on the local disk, through which the clients and the audit
//! coordinate without relying on the file system under test. No verdict on data depends on it.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use super::mapping::Mapping;
use crate::record::Node;
use crate::time::Nanos;

const LENGTH: usize = 16 << 10;
const STOP: usize = 0;
const NEXT_TASK: usize = 1;
const PER_NODE: usize = 2;

pub struct Board(Mapping);

impl Board {
    pub fn open(run: &Path) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(run.join("board"))?;
        file.set_len(LENGTH as u64)?;
        Mapping::new(&file, 0, LENGTH).map(Self)
    }

    pub fn stop(&self) {
        self.0.words()[STOP].store(1, SeqCst);
    }

    pub fn is_stopped(&self) -> bool {
        self.0.words()[STOP].load(SeqCst) != 0
    }

    /// Task numbers start at 1.
    pub fn next_task(&self) -> u32 {
        self.0.words()[NEXT_TASK].fetch_add(1, SeqCst) as u32 + 1
    }

    /// Says whether this turn was still free.
    pub fn take_turn(&self, turn: u32) -> bool {
        self.0.words()[NEXT_TASK].fetch_max(turn.into(), SeqCst) < turn.into()
    }

    pub fn finish_task(&self, node: Node, task: u32) {
        self.of(node, 0).store(task.into(), SeqCst);
    }

    pub fn newest_task(&self, node: Node) -> Option<u32> {
        Some(self.of(node, 0).load(SeqCst) as u32).filter(|&task| task != 0)
    }

    /// Says that a write which began at `began` has been synced on this node.
    pub fn beat(&self, node: Node, began: Nanos) {
        self.of(node, 1).store(began, SeqCst);
    }

    pub fn has_worked_since(&self, node: Node, since: Nanos) -> bool {
        self.of(node, 1).load(SeqCst) > since
    }

    fn of(&self, node: Node, field: usize) -> &AtomicU64 {
        &self.0.words()[PER_NODE + 2 * usize::from(node) + field]
    }
}
