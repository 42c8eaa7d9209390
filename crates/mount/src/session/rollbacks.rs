//! Telling a program's truncate from the kernel's *rollback* of a failed write.
//!
//! When an asynchronous write past the kernel's idea of the end fails, the kernel truncates the file
//! back to that size, to undo any part that was written. Its idea may be long out of date, so this
//! would destroy all that other nodes have added since. It ignores the answer, so we refuse.
//!
//! The request is the same as that of `ftruncate`, and the failed write may never have reached us.
//! But before every truncate that a program asks for, the kernel asks whether the file has
//! capabilities to lose. A truncate that comes without that question is a rollback.

use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::Instant;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::extended::asks_for_capabilities;
use crate::kernel::Request;
use crate::kernel::abi::{SetAttributesIn, change, opcode};

/// Longer than any call can wait between its question and its change.
const QUESTION_LIFE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Rollbacks {
    /// When each question came that no change has followed yet, the newest last. All threads outside
    /// our process namespace have the number 0, so theirs are counted.
    questions: FxHashMap<(u32, InodeId), SmallVec<[Instant; 2]>>,
}

impl Rollbacks {
    /// Call once for every request. Returns whether it is a rollback.
    pub fn recognize(&mut self, request: &Request, inode: InodeId) -> bool {
        let (code, key) = (request.header.opcode, (request.header.thread, inode));
        if asks_for_capabilities(request) {
            self.questions.entry(key).or_default().push(request.came);
            return false;
        }
        let changes = match code {
            opcode::SETATTR => request.peek().map_or(0, |set: SetAttributesIn| set.valid),
            _ => 0,
        };
        let follows_a_question = code == opcode::FALLOCATE
            || changes & (change::SIZE | change::USER | change::GROUP) != 0;
        let was_asked = match key {
            (0, _) if follows_a_question => {
                self.questions.get_mut(&key).and_then(SmallVec::pop).is_some()
            }
            (0, _) => false,
            // A security module may make these between a question and its change.
            _ if matches!(code, opcode::GETATTR | opcode::GETXATTR) => false,
            _ => self.questions.remove(&key).is_some(),
        };
        !was_asked && changes & change::SIZE != 0 && changes & change::HANDLE != 0
    }

    pub fn sweep(&mut self) {
        self.questions.retain(|_, times| {
            times.retain(|came| came.elapsed() < QUESTION_LIFE);
            !times.is_empty()
        });
    }
}
