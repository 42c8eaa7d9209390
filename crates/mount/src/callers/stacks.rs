//! Telling apart requests that look the same, by the kernel's functions that their thread is in.
//!
//! `/proc` shows a sleeping thread's stack. That is slow to read, so it is done only while a
//! name may have changed, for `execve`, for an open that can be mapped writable, and for a starved or resting
//! reader. A node mounts only if its kernel shows these functions. A look that fails all the same loses no
//! data: it makes `getcwd` late, a call wait a little or give a false error, or a dynamic loader busy.

use glockworks_machine::stretches::reaches_an_entry;

use super::call::Call;
use super::glances::{Patience, glance_at_stack, read_once_asleep};

pub const LOADING: &str = "load_elf_binary";
/// An `io_uring` has a thread do its work here, at the end of any call.
pub const WORKING_FOR_A_RING: &str = "task_work_run";
/// The end of the names of the functions that write to a file.
pub const WRITING: &str = "_write_iter";
/// The kernel opens a file here for another file system to pass its own through to.
const STACKING: &str = "backing_file_open";
/// Unlike other waits for a transfer, this one is interruptible.
pub const WAITING_FOR_FUSE: &str = "request_wait_answer";

#[derive(Clone, Copy)]
pub struct Stack {
    /// It is on its way along a path, and so holds no lock on a directory.
    pub is_walking: bool,
    /// Its lookup checks an entry that the kernel has, and discards that if the answer differs.
    pub is_checking_an_entry: bool,
    /// It is looking up a name that it is about to make.
    pub is_making: bool,
    /// Its call removes or renames a name.
    pub is_removing: bool,
    /// It has opened its program already, so what it opens now is the dynamic loader.
    pub is_loading: bool,
    pub is_seeking: bool,
}

impl Stack {
    /// `None` unless it is that of a thread that is waiting for our reply.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let text = String::from_utf8_lossy(text);
        text.contains(" fuse_").then(|| Self {
            is_walking: text.contains(" link_path_walk") || text.contains(" lookup_fast"),
            is_checking_an_entry: text.contains(" fuse_dentry_revalidate"),
            is_making: text.contains(" filename_create"),
            is_removing: ["unlink", "rmdir", "rename"].iter().any(|it| text.contains(it)),
            is_loading: text.contains(LOADING),
            is_seeking: text.contains(" fuse_file_llseek"),
        })
    }
}

impl Call {
    pub async fn stack(&self) -> Option<Stack> {
        let text = read_once_asleep(&*self.machine, self.thread(), "stack", Patience::Brief);
        Stack::parse(&text.await.ok()??)
    }

    /// For a request for a directory's attributes: whether it is seen to be a check after which the
    /// caller looks for no name there. It then has found its names already, if it has any.
    pub async fn is_past_walks(&self) -> bool {
        // The second begins the names of the functions by which the kernel's own servers look one name up.
        const BEFORE_A_LOOKUP: [&str; 2] = ["link_path_walk", "lookup_one"];
        let text = read_once_asleep(&*self.machine, self.thread(), "stack", Patience::Full).await;
        let text = String::from_utf8(text.ok().flatten().unwrap_or_default()).unwrap_or_default();
        text.contains(" fuse_permission") && !BEFORE_A_LOOKUP.iter().any(|it| text.contains(it))
    }

    /// For an open: false only if it is seen not to be the kernel's own, for a file of another mount.
    pub async fn may_open_for_another_mount(&self) -> bool {
        let verdict = |stack: Vec<u8>| {
            let text = String::from_utf8_lossy(&stack);
            let is_whole = text.contains(" fuse_") && reaches_an_entry(&text);
            is_whole.then(|| text.contains(STACKING))
        };
        let (machine, thread) = (&*self.machine, self.thread());
        if let Some(verdict) = glance_at_stack(machine, thread).and_then(verdict) {
            return verdict;
        }
        let stack = read_once_asleep(machine, thread, "stack", Patience::Full).await;
        stack.ok().flatten().is_none_or(|it| String::from_utf8_lossy(&it).contains(STACKING))
    }

    /// For a request for a list: whether the kernel wants it for a verdict, and no program will see it.
    pub async fn is_being_judged(&self) -> bool {
        let text = read_once_asleep(&*self.machine, self.thread(), "stack", Patience::Full).await;
        let text = text.ok().flatten().unwrap_or_default();
        // The first calls the second, but may have left the stack to do so.
        [" fuse_permission", " generic_permission"]
            .iter()
            .any(|it| String::from_utf8_lossy(&text).contains(it))
    }
}
