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

use glockworks_fs::interface::Motive;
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
    /// The threads whose last walk through a hot directory was for an open that writes, and may create.
    opening_outputs: RefCell<FxHashSet<u32>>,
    /// On a gateway's mount, every caller is this.
    pub file_server: OnceCell<Rc<FileServer>>,
}

impl Callers {
    pub fn new(machine: Rc<dyn Machine>) -> Self {
        let (answered, looks, detentions, writers, file_server) = Default::default();
        let (replies, opening_outputs) = (Replies::new(Rc::clone(&machine)), RefCell::default());
        Self {
            machine,
            answered,
            replies,
            looks,
            detentions,
            writers,
            opening_outputs,
            file_server,
        }
    }

    pub fn note_answer(&self, thread: u32) {
        self.answered.borrow_mut().insert(thread);
    }

    /// The threads that have had a reply since the last call.
    pub fn take_answered(&self) -> FxHashSet<u32> {
        self.answered.take()
    }

    /// With no `flags`, the thread has been seen in some other call, or not at all.
    pub fn note_open(&self, thread: u32, flags: Option<u32>) {
        let is_of_an_output = |flags: u32| {
            flags as i32 & (libc::O_CREAT | libc::O_EXCL) == libc::O_CREAT
                && flags as i32 & libc::O_ACCMODE != libc::O_RDONLY
        };
        match flags.is_some_and(is_of_an_output) {
            true => self.opening_outputs.borrow_mut().insert(thread),
            false => self.opening_outputs.borrow_mut().remove(&thread),
        };
    }

    /// For its next lookup: what the thread probably wants of a file that it finds.
    pub fn take_motive(&self, thread: u32) -> Motive {
        match self.opening_outputs.borrow_mut().remove(&thread) {
            true => Motive::Write,
            false => Motive::Unknown,
        }
    }

    pub fn sweep(&self) {
        self.opening_outputs.borrow_mut().clear();
        self.looks.sweep();
        self.writers.sweep();
    }
}
