//! What is known of the thread behind a request.

pub(crate) mod ages;
pub(crate) mod call;
mod credentials;
pub(crate) mod detentions;
pub(crate) mod file_servers;
pub(crate) mod glances;
pub(crate) mod intents;
pub(crate) mod replies;
pub(crate) mod stacks;
mod system_calls;
mod turns;
pub(crate) mod watches;
mod writers;

use std::cell::{OnceCell, RefCell};
use std::rc::Rc;

use glockworks_machine::Machine;
use rustc_hash::FxHashSet;

use self::detentions::Detentions;
use self::file_servers::FileServer;
use self::replies::Replies;
use self::turns::Turns;
use self::writers::Writers;

/// The watches of one mount's callers, and the looks into their memory.
pub struct Callers {
    machine: Rc<dyn Machine>,
    answered: RefCell<FxHashSet<u32>>,
    pub replies: Rc<Replies>,
    looks: Turns,
    detentions: Detentions,
    pub writers: Writers,
    /// On a gateway's mount, every caller is this.
    pub file_server: OnceCell<FileServer>,
}

impl Callers {
    pub fn new(machine: Rc<dyn Machine>) -> Self {
        let (answered, looks, detentions, writers, file_server) = Default::default();
        let replies = Replies::new(Rc::clone(&machine));
        Self { machine, answered, replies, looks, detentions, writers, file_server }
    }

    pub fn note_answer(&self, thread: u32) {
        self.answered.borrow_mut().insert(thread);
    }

    /// The threads that have had a reply since the last call.
    pub fn take_answered(&self) -> FxHashSet<u32> {
        self.answered.take()
    }

    pub fn sweep(&self) {
        self.looks.sweep();
        self.writers.sweep();
    }
}
