//! The supervisor standing in for a daemon that has no lease.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fuse::abi::{self, TransferIn, opcode};
use glockworks_fuse::request::Request;
use glockworks_machine::Machine;
use glockworks_machine::linux::killer::{Barred, has_been_killed, is_ending_by_signal};
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};
use zerocopy::IntoBytes;

use super::board::Board;
use super::channel::{Passed, Report};
use super::ends;
use super::kept::Kept;
use super::pinned::MaybePinned;
use super::purge::Purge;

/// How long a truncate may hold up the writeback, and so the purge, of its file.
const TRUNCATE_PATIENCE: Duration = Duration::from_millis(100);

/// For each user. The kernel has room for 65,535 requests in the background, and a purge needs some.
const MOST_FILLS: usize = 8192;

pub struct Cover {
    machine: Rc<dyn Machine>,
    pub purge: Purge,
    /// A last purge has dropped every page, and hidden every end.
    pub is_all_gone: bool,
    held: Vec<Request>,
    fills_by_user: FxHashMap<u32, usize>,
    kept: Kept,
    maybe_pinned: MaybePinned,
    /// What the failed requests among `held` say, so that retries do not pile up.
    unlocks: FxHashSet<(u64, Bytes)>,
    /// Once set, calls fail at once, so that those queued behind them in the kernel end too.
    refusal: Option<Errno>,
    /// The daemon's search comes later, and cannot tell who was started by a holder that has ended.
    barred: Barred,
}

impl Cover {
    pub fn begin(machine: Rc<dyn Machine>, board: &Board) -> Self {
        board.set_covering(true);
        let purge = Purge::new(machine.clone(), board);
        Self {
            machine,
            purge,
            is_all_gone: false,
            held: Vec::new(),
            fills_by_user: FxHashMap::default(),
            kept: board.kept.clone(),
            maybe_pinned: MaybePinned::default(),
            unlocks: FxHashSet::default(),
            refusal: None,
            barred: Barred::default(),
        }
    }

    pub fn purge_afresh(&mut self, board: &Board) {
        self.purge = Purge::new(self.machine.clone(), board);
        for request in &self.held {
            if let Some(pages) = request.pages_to_fill() {
                self.purge.read_arrived(request.header.node, pages);
            }
        }
    }

    pub fn take(&mut self, request: Request) {
        let abi::InHeader { opcode, unique, node, .. } = request.header;
        if request.is_write_back() {
            return match self.keep(&request, &request.to_message()) {
                Ok(()) => self.maybe_pinned.retain(request),
                Err(_) => self.machine.fail(unique, Errno::ENOMEM),
            };
        }
        // Whether a lock had other holders shows only once the killed ones have closed their files.
        let is_of_the_killed = opcode == opcode::FLUSH
            && self
                .machine
                .glance(request.header.thread, "status")
                .is_ok_and(|it| has_been_killed(&it));
        let must_fail = is_of_the_killed || self.barred.forbids(&request);
        match (opcode, self.refusal.or(must_fail.then_some(Errno::EIO))) {
            (opcode::FORGET | opcode::BATCH_FORGET, _) | (opcode::INTERRUPT, Some(_)) => {}
            // An unmount waits for this, and has nothing to gain from that.
            (opcode::DESTROY, _) => self.machine.fail(unique, Errno::ENOSYS),
            (opcode::RELEASE | opcode::RELEASEDIR, _) | (_, None) => {
                if let Some(pages) = request.pages_to_fill() {
                    let fills = self.fills_by_user.entry(request.header.user).or_default();
                    if *fills == MOST_FILLS || ends::is_in_the_way(&pages) {
                        return self.machine.fail(unique, Errno::EIO);
                    }
                    *fills += 1;
                    self.purge.read_arrived(node, pages);
                }
                self.held.push(request);
            }
            (_, Some(error)) => self.fail(request, error),
        }
    }

    fn fail(&mut self, mut request: Request, error: Errno) {
        refuse_for_now(&*self.machine, &request, error);
        // Nobody retries a close, and few an unlock, so they must still take effect.
        if request.drops_locks() && self.unlocks.insert((request.header.node, request.body.clone()))
        {
            // Its thread moves on, so the daemon must not wait to see what that asks for.
            request.header.thread = 0;
            self.held.push(request);
        }
    }

    /// The kernel lets no program end while it has a request that has been read.
    pub fn release_the_dying(&mut self) {
        let is_dying = |request: &mut Request| {
            let abi::InHeader { opcode, thread, .. } = request.header;
            !matches!(opcode, opcode::RELEASE | opcode::RELEASEDIR | opcode::INTERRUPT)
                && thread != 0
                && self.machine.glance(thread, "status").is_ok_and(|it| is_ending_by_signal(&it))
        };
        for request in Vec::from_iter(self.held.extract_if(.., is_dying)) {
            self.fail(request, Errno::EIO);
        }
    }

    /// Lets go of the pages of a write-back that the daemon may have read just as it froze.
    pub fn acknowledge_unlisted(&mut self, board: &Board) {
        let Some(request) = board.doorstep.request().filter(Request::is_write_back) else { return };
        self.keep(&request, request.header.as_bytes())
            .expect("no sync may succeed without its pages");
    }

    /// The kernel is told last, so that it can send the pages again if this process dies.
    fn keep(&mut self, request: &Request, record: &[u8]) -> io::Result<()> {
        let abi::InHeader { unique, node, .. } = request.header;
        let length = request.peek::<TransferIn>().map_or(0, |write| write.length);
        let place = self.kept.add(record)?;
        // A write that the daemon had read may have been acknowledged already, or resent.
        if self.purge.acknowledge(node, unique, length) { Ok(()) } else { self.kept.set_end(place) }
    }

    pub fn fail_truncates_in_the_way(&mut self) {
        let in_the_way = |request: &mut Request| {
            request.is_truncate() && self.purge.is_stuck_on(request.header.node, TRUNCATE_PATIENCE)
        };
        for request in self.held.extract_if(.., in_the_way) {
            self.machine.fail(request.header.unique, Errno::EIO);
        }
    }

    pub fn bar(&mut self, barred: Barred) {
        self.barred.add(barred);
        for request in self.held.extract_if(.., |request| self.barred.forbids(request)) {
            refuse_for_now(&*self.machine, &request, Errno::EIO);
        }
    }

    /// Those whose releases have come since the daemon last looked do not count.
    pub fn has_open_files(&self, board: &Board) -> bool {
        let releases = self.held.iter().filter(|it| it.header.opcode == opcode::RELEASE);
        let closed = FxHashSet::from_iter(releases.filter_map(|it| it.peek::<u64>().ok()));
        board.open_handles().any(|handle| !closed.contains(&handle))
    }

    pub fn is_refusing(&self) -> bool {
        self.refusal.is_some()
    }

    /// Ends all calls. Returns whether the kernel sends again what other processes have read.
    pub fn refuse(&mut self, error: Errno, board: &Board) -> bool {
        self.refusal = Some(error);
        // Resending renames the requests, which makes the daemon's late replies miss.
        let has_resent = self.machine.resend().is_ok();
        if has_resent {
            // Those that have been failed are not sent again.
            self.held.retain(|request| request.drops_locks() && request.header.thread == 0);
        } else {
            board.unanswered_calls().for_each(|unique| self.machine.fail(unique, error));
        }
        for request in std::mem::take(&mut self.held) {
            self.take(request);
        }
        has_resent
    }

    pub fn into_reports(self) -> impl Iterator<Item = Report> {
        for write_back in self.maybe_pinned.late_write_backs() {
            self.kept.add(&write_back).expect("no sync may succeed without its pages");
        }
        let held = self.held.into_iter().map(|request| Report::Held(Passed::new(&request)));
        [Report::Kept(self.kept.end())].into_iter().chain(held)
    }
}

fn refuse_for_now(machine: &(dyn Machine + 'static), request: &Request, error: Errno) {
    let instead = match request.header.opcode {
        opcode::LOOKUP => request.passing_error().or_else(|| machine.sparing_error(&request.body)),
        _ => request.passing_error(),
    };
    machine.fail(request.header.unique, instead.unwrap_or(error));
}
