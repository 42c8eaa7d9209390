//! A small second process that looks after the kernel when the daemon cannot.
//!
//! Mappings and `sendfile` use cached pages without asking, so those must be gone before the lease
//! is. When the lease is about to end, because the daemon is frozen or cut off, the supervisor
//! *covers*: it takes the kernel's requests and empties its cache. It keeps the dirty pages and
//! holds the calls for the daemon, which may yet wake unfenced. When the daemon dies, it makes
//! every call on the mount fail. When both die, the [`undertaker`] does. A supervisor that dies while it
//! is not covering is replaced.

mod board;
mod channel;
mod cover;
mod ends;
mod feeder;
mod forcing;
mod holders;
mod kept;
mod last_purge;
mod last_sentry;
mod link;
mod pinned;
mod proof;
mod purge;
mod sentry;
mod undertaker;
mod waker;

use std::ffi::{CString, OsStr, OsString};
use std::future::pending;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::rc::Rc;
use std::thread::JoinHandle;
use std::time::Duration;

use futures::FutureExt;
use futures::StreamExt;
use futures::future::{Fuse, FusedFuture, LocalBoxFuture};
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::Deadline;
use glockworks_fuse::device::Device;
use glockworks_fuse::pipe::LongPipe;
use glockworks_fuse::request::Request;
use glockworks_machine::linux::abort_switch::AbortSwitch;
use glockworks_machine::linux::background::BackgroundLimit;
use glockworks_machine::linux::bell::{Bell, LastResort};
use glockworks_machine::linux::machine::Linux;
use glockworks_machine::linux::{blocking, mount_table, starvation, tags};
use glockworks_machine::{Machine, Requests};
use glockworks_runtime::{block_on, now, sleep, sleep_until};
use nix::errno::Errno;
use nix::sys::signal::Signal;
use nix::unistd::Pid;
use rustc_hash::FxHashSet;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

pub use self::board::Board;
use self::channel::{Charge, Order, Report};
use self::cover::Cover;
pub use self::ends::HIDDEN_END;
pub use self::feeder::{WatchdogPaths, WatchdogRefusal};
pub use self::forcing::{abort_if_abandoned, empty_and_abort, wake_keepers};
use self::holders::Holders;
pub use self::link::{Link, Listing};
pub use self::proof::{Proof, Tenancy, Word};
use self::undertaker::{Life, certain_life_of, life_of};

/// Covering begins when this much of the lease is left.
pub const LEASE_MARGIN: Duration = Duration::from_millis(250);
/// The age of the oldest call is a guess that a user can raise. However high it is, calls are held
/// for long enough to hide a restart of the store.
const SHORTEST_HOLD: Duration = Duration::from_secs(3);
const REPLACEMENT_PAUSE: Duration = Duration::from_millis(100);
/// For the question of a node that is fencing this one.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// A daemon that knows that it is fenced kills the holders itself, unless it freezes first.
const DAEMONS_TURN: Duration = Duration::from_secs(15);
/// On a hard mount, for programs that a signal has ended while their calls are held.
pub const RELEASE_INTERVAL: Duration = Duration::from_millis(250);
const NAME: &str = "glock-supervise";

/// A thread that starts a process. It waits for as long as a user holds the lock of `/proc`, so no
/// event loop may do that itself.
type Starting = JoinHandle<io::Result<Child>>;

/// If the process cannot be started, the socket closes as if it had died.
fn start_as(name: &OsStr, arguments: &[OsString]) -> io::Result<(Starting, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    // Still this very program after an upgrade has replaced its file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(name).args(arguments).stdin(OwnedFd::from(theirs)).stdout(Stdio::null());
    let start = move || {
        command.spawn().inspect_err(|error| tracing::error!(%error, "cannot start a process"))
    };
    Ok((std::thread::Builder::new().name("starter".into()).spawn(start)?, ours))
}

/// Ends when that process has. It is reaped even if the future is dropped.
fn reap(process: Starting) -> impl Future<Output = ()> {
    blocking::start(move || drop(process.join().map(|child| child?.wait())))
}

/// The whole life of the supervisor process. The daemon starts it, and talks over standard input.
pub fn supervise() -> io::Result<()> {
    let input = io::stdin().as_fd().try_clone_to_owned()?;
    let name = std::env::args_os().next().unwrap_or_default();
    if name == last_sentry::NAME {
        return last_sentry::run(input.into());
    }
    let socket = UnixStream::from(input);
    match name.to_str() {
        Some(undertaker::NAME) => return undertaker::run(socket),
        Some(waker::NAME) => return waker::run(socket),
        Some(feeder::NAME) => return feeder::run(socket),
        _ => {}
    }
    let run = async {
        let _namespace = mount_table::hold_namespace()?;
        nix::sys::prctl::set_name(&CString::new(NAME)?)?;
        // Signals for the daemon's terminal or service must not end us before the daemon.
        // We stay in its session, which has its share of the CPUs, and is how `down` finds us.
        let _already_a_leader = nix::unistd::setpgid(Pid::this(), Pid::this());
        let _ignored = [
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
            signal(SignalKind::hangup())?,
        ];
        // A killed daemon can stay stuck in a notification, with its socket open, until we free it.
        // This signal comes as soon as its main thread has gone, and also when the one that started us has.
        let orphaned = signal(SignalKind::user_defined1())?;
        nix::sys::prctl::set_pdeathsig(Signal::SIGUSR1)?;
        let mut forced = signal(SignalKind::from_raw(forcing::ORDER as i32))?;
        let forced = async move { forced.recv().await.unwrap_or(()) }.boxed_local();
        supervise_over(socket, orphaned, forced).await
    };
    block_on(run)
}

/// Supervises the daemon at the other end of `socket`, until that closes or it has died.
async fn supervise_over(
    socket: UnixStream,
    mut orphaned: tokio::signal::unix::Signal,
    forced: LocalBoxFuture<'static, ()>,
) -> io::Result<()> {
    let ([device, board, post, proof, tag_set, vault, pipe], bell) =
        channel::receive_descriptors(&socket)?;
    let (reports, mut orders) = channel::open(socket)?;
    let Some(Order::Watch(mut charge)) = orders.recv().await else { return Ok(()) };
    let holders = Rc::new(Holders::of(&charge));
    // No signal tells of a death before we asked for one. The last undertaker is still there for that.
    let daemon = charge.processes[0];
    if life_of(daemon) != Life::Running {
        return Ok(());
    }
    let died = async {
        while orphaned.recv().await.is_some() && certain_life_of(daemon).await == Life::Running {}
    };
    charge.processes[1] = std::process::id();
    let Charge { ref mount_point, connection, sentry, number, .. } = charge;
    let (descriptors, file) = (
        [&device, &board, &post, &proof, &tag_set, &vault, &pipe].map(AsRawFd::as_raw_fd),
        board.into(),
    );
    tags::share_set(tag_set);
    let device = Device::from(device);
    let bell = bell.map(|it| Bell::over(it, device.clone(), mount_point)).transpose()?;
    let end_the_mount = Box::new(|| _ = nix::sys::signal::raise(forcing::ORDER));
    let resort = LastResort { may_overlap: |_, _| true, end_the_mount };
    bell.clone().map(|it| it.stand_by(resort)).transpose()?;
    let linux = Linux::of_a_supervisor(device.clone(), LongPipe::as_long_as(&pipe)?)?;
    let machine: Rc<dyn Machine> = Rc::new(linux.serving_at(mount_point));
    let mut board = Board::open(&file, Rc::clone(&machine))?;
    starvation::enter_loans_in(&file)?;
    board.doorstep.look_into(pipe.into())?;
    // It stays open, and so locked, after the switch has been used.
    let proof = Rc::new(Proof::from(proof));
    let switch = AbortSwitch::of(&device, mount_point, connection, bell.clone());
    let switch = Some((switch, device.clone()));
    sentry.map(|it| sentry::post(it, &post, &device, &file, daemon)).transpose()?;
    let first_undertaker = undertaker::engage(descriptors, bell.as_deref(), charge.clone()).await?;
    if !board.take_office(number) {
        return Ok(());
    }
    let replace_undertakers = async {
        first_undertaker.await;
        loop {
            sleep(REPLACEMENT_PAUSE).await;
            if !device.is_connected() {
                pending::<()>().await;
            }
            if let Ok(next) = undertaker::engage(descriptors, bell.as_deref(), charge.clone()).await
            {
                next.await;
            }
        }
    };

    let background = BackgroundLimit::default();
    background.attach(connection);
    let mut supervisor = Supervisor {
        machine,
        board,
        background,
        orders,
        reports,
        forced: forced.fuse(),
        switch,
        device: Some(device.clone()),
        proof: Some(Rc::clone(&proof)),
        holders: Rc::clone(&holders),
    };

    supervisor.report(Report::Watching);
    tokio::select! {
        biased;
        () = died => {}
        outcome = supervisor.watch() => outcome?,
        never = replace_undertakers => never,

    }
    supervisor.background.widen();
    let cover = holders.end_with_the_mount(&supervisor.machine, &supervisor.board).await;
    sentry::prepare_farewell(
        &*supervisor.machine,
        &device,
        (&supervisor.board, &proof),
        &cover,
        daemon,
    );
    if let Some((switch, device)) = &supervisor.switch {
        sentry::prepare_farewell_if_unmounted((switch, device), &supervisor.board, &post, daemon)
            .await;
    }
    supervisor.abort(&cover)?;
    sentry::linger(&supervisor.board, sentry, &post, &proof).await;
    Ok(())
}

/// A link to a supervisor that is a future, and that future. The simulator runs it.
pub fn in_this_process(
    daemons: Rc<dyn Machine>,
    machine: Rc<dyn Machine>,
) -> (Link, impl AsyncFnOnce(LocalBoxFuture<'static, ()>)) {
    let file = Board::create_file().expect("the board takes little memory");
    let open = |machine| Board::open(&file, machine).expect("the board takes little memory");
    let (daemons_board, board) = (open(daemons), open(Rc::clone(&machine)));
    let ((give_orders, orders), (reports, take_reports)) =
        (unbounded_channel(), unbounded_channel());
    let background = BackgroundLimit::default();
    let mut supervisor = Supervisor {
        machine,
        board,
        background,
        orders,
        reports,
        forced: Fuse::terminated(),
        switch: None,
        device: None,
        proof: None,
        holders: Rc::default(),
    };
    let live = async move |died| {
        if let Some(Order::Watch(_)) = supervisor.orders.recv().await {
            supervisor.report(Report::Watching);
            tokio::select! {
                biased;
                () = died => {}
                outcome = supervisor.watch() => outcome.expect("our own orders are valid"),
            }
            last_purge::run(&supervisor.machine, &supervisor.board).await;
        }
    };
    (Link::over(daemons_board, None, (give_orders, take_reports)), live)
}

struct Supervisor {
    machine: Rc<dyn Machine>,
    board: Board,
    background: BackgroundLimit,
    orders: UnboundedReceiver<Order>,
    reports: UnboundedSender<Report>,
    /// Ends when an operator wants the mount forced off.
    forced: Fuse<LocalBoxFuture<'static, ()>>,
    /// Until it has been used. The simulator has none.
    switch: Option<(AbortSwitch, Device)>,
    /// Nor has it these.
    device: Option<Device>,
    proof: Option<Rc<Proof>>,
    holders: Rc<Holders>,
}

impl Supervisor {
    /// Ends when the daemon has gone.
    async fn watch(&mut self) -> io::Result<()> {
        loop {
            let calm = self.board.lease_left().saturating_sub(LEASE_MARGIN);
            let first_order = tokio::select! {
                biased;
                order = self.orders.recv() => match order {
                    None => return Ok(()),
                    order => order,
                },
                () = &mut self.forced => Some(Order::Abort),
                () = sleep(calm) => None,
            };
            if let Some(Order::HandBack) = first_order {
                self.report(Report::HandedBack);
            } else if first_order.is_some() || self.board.lease_left() <= LEASE_MARGIN {
                self.cover(first_order).await?;
            }
        }
    }

    /// Ends when the daemon has its mount back, or has gone.
    async fn cover(&mut self, mut order: Option<Order>) -> io::Result<()> {
        tracing::warn!("the node has no lease; emptying the kernel's cache and holding calls");
        let mut cover = Cover::begin(self.machine.clone(), &self.board);
        self.background.widen();
        let mut reader = Some(self.machine.requests_with_frames(Box::new(|| true)));
        // One deadline serves for all the calls, since they all wait for the same lease.
        let time_left = Deadline::LIMIT.saturating_sub(self.board.age_of_oldest_call());
        let mut refuse_at = now() + time_left.max(SHORTEST_HOLD);
        let (mut purges_owed, mut is_handing_back, mut is_aborting) = (0, false, false);
        let (stats_end, mut hide_at) = (now() + ends::TIME_FOR_STATS, None);
        let (mut must_hide, mut daemons_turn_ends) = (false, None);
        let (mut killing, mut has_searched) = (Fuse::terminated(), false);
        let (mut hiding, mut hidden_early) = (Fuse::terminated(), FxHashSet::default());
        let clean_by = self.board.has_watchdog().then(|| now() + feeder::LONGEST_LAPSE);
        let (mut is_patient, mut release_at) = (self.board.is_hard(), now());
        let mut is_emptied = false;
        self.report(Report::Covering);
        loop {
            match order.take() {
                None | Some(Order::Watch(_)) => {}
                Some(Order::Take(passed)) => cover.take(passed.into_request()?),
                Some(Order::Purge) => {
                    cover.purge_afresh(&self.board);
                    purges_owed += 1;
                    hidden_early.clear();
                    // A node can learn that it is fenced just after it has served a `stat`.
                    hide_at = must_hide.then_some(stats_end);
                    daemons_turn_ends = Some(now() + DAEMONS_TURN);
                }
                Some(Order::Refuse) => (refuse_at, is_patient) = (now(), false),
                Some(Order::HandBack) => is_handing_back = true,
                Some(Order::Abort) => {
                    self.refuse(&mut cover, Errno::ENOTCONN).await;
                    is_aborting = true;
                }
            }
            cover.purge.publish(&self.board);
            let asked_about = self.member_if(Word::Fenced);
            // The watchdog's word is given, so this is as if the fencer had asked.
            let is_overdue =
                clean_by.is_some_and(|it| now() >= it) && self.board.lease_left().is_zero();
            let is_asked = asked_about.is_some() || is_overdue;
            let is_told = daemons_turn_ends.is_some();
            // No lock is granted during a cover, so one search serves for all of it.
            if !has_searched
                && (is_aborting
                    || is_overdue
                    || is_asked && daemons_turn_ends.is_none_or(|end| now() >= end)
                    || is_told && self.holders.knows_families())
            {
                (killing, has_searched) = (self.holders.kill().boxed_local().fuse(), true);
            }
            // A hidden end misleads programs, and is needed only once the locks can move.
            // Under an agent they cannot, for as long as a file is open and the machine has power.
            if !must_hide
                && (is_asked
                    || is_aborting
                    || is_told && self.member_if(Word::Switched).is_none()
                    || self.member_if(Word::Guarded).is_none())
            {
                (must_hide, hide_at) = (true, Some(stats_end));
            }
            let is_idle = hiding.is_terminated() && killing.is_terminated();
            let is_clean =
                (must_hide || is_told) && cover.purge.is_done() && hide_at.is_none() && is_idle;
            // Nothing gets into the kernel during a cover, so a later abort does not undo this.
            is_emptied = is_emptied || is_clean && must_hide && !self.is_cache_out_of_reach();
            if is_emptied && is_clean && has_searched {
                if let Some((proof, member)) = self.proof.as_ref().zip(asked_about) {
                    proof.note_clean(member);
                }
                self.board.set_clean(true);
            }
            if is_patient && now() >= release_at {
                cover.release_the_dying();
                release_at = now() + RELEASE_INTERVAL;
                // A held call may be what keeps the kernel from becoming clean, which others wait for.
                if is_clean || !(is_asked || is_told || must_hide) {
                    refuse_at = now() + Deadline::LIMIT;
                }
            }
            // The farm is waiting, perhaps for a page that one of a frozen daemon's calls has locked.
            if is_asked && cover.purge.is_stuck() {
                refuse_at = refuse_at.min(now());
            }
            if is_aborting && is_clean {
                self.abort(&cover)?;
                is_aborting = false;
            }
            if is_clean {
                (0..std::mem::take(&mut purges_owed)).for_each(|_| self.report(Report::Purged));
            }
            // A node can be fenced just after it has asked, and then waits to hear of its purge.
            if is_handing_back && !is_aborting && purges_owed == 0 && is_idle {
                self.holders.forget_families();
                self.board.set_clean(false);
                self.board.set_covering(false);
                cover.into_reports().for_each(|report| self.report(report));
                self.report(Report::HandedBack);
                return Ok(());
            }
            // One locked page must not leave all the other files their ends.
            let is_at_rest = cover.purge.is_done() || cover.purge.standstill() >= LEASE_MARGIN;
            let may_hide = hide_at.is_some() && is_at_rest && hiding.is_terminated();
            tokio::select! {
                biased;
                next = self.orders.recv() => match next {
                    None => return Ok(()),
                    next => order = next,
                },
                () = &mut self.forced => order = Some(Order::Abort),
                () = sleep_until(refuse_at), if !cover.is_refusing() => {
                    tracing::error!("the node still has no lease; failing calls until it has");
                    self.refuse(&mut cover, Errno::EIO).await;
                }
                () = sleep_until(hide_at.unwrap_or(refuse_at)), if may_hide => {
                    let mut files = ends::watched_files(&self.board);
                    let unfinished = cover.purge.unfinished_files();
                    hide_at = None;
                    if !unfinished.is_empty() {
                        files.retain(|&(node, _)| !unfinished.contains(&node) && hidden_early.insert(node));
                        hide_at = Some(now() + ends::TIME_FOR_STATS);
                    }
                    files.iter().for_each(|&file| self.report(Report::Hidden(file)));
                    hiding = ends::hide(&self.machine, &self.board, files, Duration::ZERO).boxed_local().fuse();
                }
                () = sleep_until(release_at), if is_patient => {}
                () = &mut hiding, if !hiding.is_terminated() => {}
                barred = &mut killing, if !killing.is_terminated() => cover.bar(barred.unwrap_or_default()),
                () = cover.purge.advance(), if !cover.purge.is_done() => {
                    cover.fail_truncates_in_the_way();
                    cover.acknowledge_unlisted(&self.board);
                    cover.purge.go_around_unlisted_read(&self.board);
                }
                request = next_request(&mut reader) => cover.take(request),
                // A purge wakes us by itself, and must not be cancelled before its patience ends.
                () = sleep(LOOK_INTERVAL), if self.proof.is_some() && cover.purge.is_done() => {}
            }
        }
    }

    async fn refuse(&self, cover: &mut Cover, error: Errno) {
        if !cover.is_refusing() {
            self.holders.note_families().await;
            self.holders.end_server();
        }
        cover.refuse(error, &self.board);
        self.report(Report::Refused);
    }

    /// After an abort every notification fails at once, so a purge ends with nothing dropped.
    /// An unmount ends the connection too, but takes the cache with it.
    fn is_cache_out_of_reach(&self) -> bool {
        self.device.as_ref().is_some_and(|device| !device.is_connected())
            && !self.switch.as_ref().is_some_and(|(switch, _)| switch.has_gone())
    }

    fn member_if(&self, word: Word) -> Option<Incarnation> {
        self.proof.as_ref()?.member_if(word)
    }

    fn abort(&mut self, cover: &Cover) -> io::Result<()> {
        let Some((switch, device)) = self.switch.take() else { return Ok(()) };
        if let Some(proof) = self.proof.as_ref().filter(|_| cover.purge.is_done()) {
            proof.note_purge(&device, cover.has_open_files(&self.board));
        }
        switch.abort(&device)
    }

    fn report(&self, report: Report) {
        let _noticed_by_orders = self.reports.send(report);
    }
}

/// Never ends once the file system is unmounted.
async fn next_request(reader: &mut Option<Requests>) -> Request {
    if let Some(open) = reader
        && let Some(Ok(request)) = open.next().await
    {
        return request;
    }
    *reader = None;
    pending().await
}

#[cfg(test)]
mod tests {
    use futures::future::join;
    use glockworks_runtime::timeout;

    use super::*;

    #[test]
    fn a_mount_is_not_handed_back_while_a_purge_is_unanswered() {
        block_on(async {
            let (device, _kernel) = UnixStream::pair().unwrap();
            device.set_nonblocking(true).unwrap();
            let machine: Rc<dyn Machine> = Rc::new(Linux::new(OwnedFd::from(device).into()));
            let (link, supervise) = in_this_process(Rc::clone(&machine), machine);
            let ask = async {
                link.watch("/".as_ref(), 0, None, None).await;
                timeout(Duration::from_secs(20), join(link.purge(), link.take_back())).await
            };
            tokio::select! {
                () = supervise(pending().boxed_local()) => panic!("the supervisor has ended"),
                answers = ask => assert!(answers.is_ok(), "an order was never answered"),
            }
        });
    }
}
