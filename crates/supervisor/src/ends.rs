//! Hiding the ends of the files that a node without a lease can read.
//!
//! Once the node has been fenced, others grow those files without telling it. A `sendfile` at the old
//! end would then say that there is no more, and no request would come for us to hold. So the kernel is
//! made to believe that the files go on. To the daemon it is as if they had grown and shrunk again.
//!
//! No call may return that size. A `stat` and a `SEEK_END` read it only after the kernel has found the
//! attributes cached, or has had our reply. So both ways are closed first, and then every thread
//! of the machine is seen to have left the stretch between there and the size.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use glockworks_fs::interface::{LARGEST_FILE, PAGE_BYTES};
use glockworks_machine::stretches::Stretch;
use glockworks_machine::{Machine, Worker};
use glockworks_runtime::sleep;
use nix::errno::Errno;

use super::board::{Board, Row};

/// The least hidden size. It leaves room for appends, which the kernel counts on from there.
pub const HIDDEN_END: u64 = LARGEST_FILE + 1;

/// The least time between dropping a file's attributes and hiding its end. It is all that protects
/// a program outside our process namespace, which cannot be seen. It is half of [`super::LEASE_MARGIN`].
pub const TIME_FOR_STATS: Duration = Duration::from_millis(125);
const LOOKING_AT_A_SIZE: &[&str] = &["attr", "stat", "seek"];
/// A reply with a new size makes its caller wait for pages. Only a seek then reads the kernel's size.
const WAITING_TO_LOOK: &[&str] = &["fuse_file_llseek"];

/// Each node, and the size to hide its end behind. `FIONREAD` cannot be made to fail, and keeps only
/// the low 32 bits of the kernel's size. So those stay as they were.
pub fn watched_files(board: &Board) -> Vec<(u64, u64)> {
    let hidden = |(node, row)| match row {
        Row::Watched { size } => Some((node, HIDDEN_END + size % (1 << 32))),
        _ => None,
    };
    board.rows().filter_map(hidden).collect()
}

/// Call when the kernel has no pages of these files, or their ends would show as zeros. The daemon
/// must be answering no new call.
pub fn hide(
    machine: &Rc<dyn Machine>,
    board: &Board,
    mut files: Vec<(u64, u64)>,
    least_wait: Duration,
) -> impl Future<Output = ()> + use<> {
    files.retain(|&(node, _)| machine.invalidate_attributes(node).is_ok());
    let (machine, last_seek) = (Rc::clone(machine), board.last_seek());
    async move {
        if files.is_empty() {
            return;
        }
        // The daemon may have frozen just as it was to answer.
        last_seek.inspect(|&unique| machine.fail(unique, Errno::EIO));
        let looks = Stretch {
            machine: &*machine,
            functions: LOOKING_AT_A_SIZE,
            sleeping_functions: WAITING_TO_LOOK,
            turn: Arc::default(),
        };
        join(looks.outwait_everyone(), sleep(least_wait)).await;
        let raise = async move |worker: &dyn Worker| {
            for (node, size) in files {
                let _not_cached = worker.raise_size(node, size).await;
            }
        };
        machine.start(raise).await;
    }
}

/// For a node that is leaving or has died, and whose kernel has no pages. Calls must fail by now.
pub async fn hide_for_good(machine: &Rc<dyn Machine>, board: &Board) {
    hide(machine, board, watched_files(board), TIME_FOR_STATS).await;
}

/// Whether [`hide`] could wait for a read of these pages.
pub fn is_in_the_way(read: &Range<u64>) -> bool {
    read.end > (HIDDEN_END - 1) / PAGE_BYTES && read.start < (HIDDEN_END + (1 << 32)) / PAGE_BYTES
}
