//! The daemon's end of its bond with the supervisor.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, PipeReader};
use std::net::{IpAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Sentry};
use glockworks_fuse::device::Device;
use glockworks_fuse::request::Request;
use glockworks_machine::Machine;
use glockworks_machine::linux::bell::Bell;
use glockworks_machine::linux::{guards, tags};
use glockworks_runtime::{sleep, spawn};
use slab::Slab;
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::board::{Board, Row};
use super::channel::{self, Charge, Order, Passed, Report};
use super::feeder::{self, WatchdogPaths, WatchdogRefusal};
use super::waker::Departures;
use super::{Proof, Starting, ends, last_purge, reap, start_as, waker};

/// The undertaker has no socket to the daemon.
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone)]
pub struct Link(Rc<State>);

struct State {
    board: Board,
    starter: Option<Starter>,
    charge: Cell<Option<Charge>>,
    rows: RefCell<Slab<()>>,
    orders: RefCell<Option<UnboundedSender<Order>>>,
    reports_awaited: Cell<usize>,
    /// From asking for the mount back until the kept pages are in the file system.
    catching_up: Cell<bool>,
    /// Whatever pages have not come by now never will, and no caller hears our replies.
    has_written_off: Cell<bool>,
    held: RefCell<VecDeque<Request>>,
    /// The place of the next write that has been kept, and the end of those that have been handed back.
    next_kept: Cell<u64>,
    end_of_kept: Cell<u64>,
    /// The writes that have been passed on. The supervisor may have kept only their turns.
    passed_writes: RefCell<Vec<Request>>,
    hidden: RefCell<Vec<(u64, u64)>>,
    refused: Cell<bool>,
    gone: Cell<bool>,
    changed: Notify,
    departures: Departures,
}

type Channel = (UnboundedSender<Order>, UnboundedReceiver<Report>);

/// What it takes to start a supervisor that is a real process.
pub(super) struct Starter {
    arguments: Vec<OsString>,
    device: Device,
    board: File,
    /// The one that requests pass through.
    pipe: PipeReader,
    sentry: (Sentry, UdpSocket),
    proof: OwnedFd,
    bell: Option<Arc<Bell>>,
    latest: RefCell<Option<Starting>>,
}

impl Starter {
    fn start(&self) -> io::Result<Channel> {
        let name = std::env::args_os().next().unwrap_or_default();
        let (process, socket) = start_as(&name, &self.arguments)?;
        drop(self.latest.replace(Some(process)).map(reap));
        let descriptors = [
            self.device.as_fd(),
            self.board.as_fd(),
            self.sentry.1.as_fd(),
            self.proof.as_fd(),
            tags::set()?,
            guards::vault()?,
            self.pipe.as_fd(),
        ];
        channel::send_descriptors(
            &socket,
            descriptors.map(|it| it.as_raw_fd()),
            self.bell.as_deref(),
        )?;
        channel::open(socket)
    }
}

impl Link {
    /// Runs this program again with `arguments`, which must lead it to [`super::supervise`].
    pub fn start(
        machine: Rc<dyn Machine>,
        arguments: Vec<OsString>,
        device: Device,
        (board, pipe): (File, PipeReader),
        proof: &Proof,
        ip: IpAddr,
        bell: Option<Arc<Bell>>,
    ) -> io::Result<Self> {
        let (opened, sentry) = (Board::open(&board, machine)?, Sentry::bind(ip)?);
        let proof = proof.as_fd().try_clone_to_owned()?;
        let starter = Starter {
            arguments,
            device,
            board,
            pipe,
            sentry,
            proof,
            bell,
            latest: RefCell::new(None),
        };
        let channel = starter.start()?;
        Ok(Self::over(opened, Some(starter), channel))
    }

    /// Returns how long after the end of a lease the kernel is clean, or the machine has been reset.
    pub async fn start_watchdog(&self, paths: WatchdogPaths) -> Result<Duration, WatchdogRefusal> {
        let starter = self.0.starter.as_ref().expect("only a real mount has a watchdog");
        let time = feeder::start(paths, &starter.arguments, &starter.board, &starter.proof).await?;
        self.0.board.note_watchdog();
        Ok(time)
    }

    pub(super) fn over(
        board: Board,
        starter: Option<Starter>,
        (orders, mut reports): Channel,
    ) -> Self {
        let link = Self(Rc::new(State {
            board,
            starter,
            charge: Cell::new(None),
            rows: RefCell::default(),
            orders: RefCell::new(Some(orders)),
            reports_awaited: Cell::new(0),
            catching_up: Cell::new(false),
            has_written_off: Cell::new(false),
            held: RefCell::default(),
            next_kept: Cell::new(0),
            end_of_kept: Cell::new(0),
            passed_writes: RefCell::default(),
            hidden: RefCell::default(),
            refused: Cell::new(false),
            gone: Cell::new(false),
            changed: Notify::new(),
            departures: Departures::default(),
        }));
        let own = link.clone();
        spawn(async move {
            loop {
                while let Some(report) = reports.recv().await {
                    own.hear(report);
                }
                let Some(next) = own.replace_supervisor() else { break };
                reports = next;
                // A user can hold up its start for longer than the last undertaker can wait.
                tokio::select! {
                    biased;
                    watching = reports.recv() => watching.into_iter().for_each(|it| own.hear(it)),
                    () = own.await_undertaker() => break,
                }
            }
            own.0.gone.set(true);
            own.0.changed.notify_waiters();
        });
        link
    }

    fn hear(&self, report: Report) {
        let state = &self.0;
        match report {
            Report::Covering => {}
            Report::Refused => state.refused.set(true),
            Report::Hidden(file) => state.hidden.borrow_mut().push(file),
            Report::Held(passed) => state.held.borrow_mut().extend(passed.into_request()),
            Report::Kept(end) => state.end_of_kept.set(end),
            Report::Watching | Report::Purged | Report::HandedBack => {
                state.reports_awaited.update(|n| n - 1)
            }
        }
        state.changed.notify_waiters();
    }

    /// One that died at its work has taken calls with it, and is not replaced. Nor is one that never
    /// began to watch, since the next would fare no better.
    fn replace_supervisor(&self) -> Option<UnboundedReceiver<Report>> {
        let State { starter, charge, orders, reports_awaited, .. } = &*self.0;
        let was_idle =
            !self.is_covering() && reports_awaited.get() == 0 && orders.borrow().is_some();
        let starter = starter.as_ref().filter(|it| was_idle && it.device.is_connected())?;
        let last = charge.take()?;
        tracing::warn!("the supervisor has died; starting another");
        let (sender, reports) = starter.start().ok()?;
        orders.replace(Some(sender));
        self.give_charge(Charge { number: last.number + 1, ..last });
        Some(reports)
    }

    fn give_charge(&self, charge: Charge) {
        self.0.charge.set(Some(charge.clone()));
        self.0.reports_awaited.update(|count| count + 1);
        self.order(Order::Watch(charge));
    }

    /// Serve nothing until this ends: a daemon that froze before the order had left would have no cover.
    pub async fn watch(
        &self,
        mount_point: &Path,
        connection: u64,
        locks: Option<PathBuf>,
        server: Option<PathBuf>,
    ) {
        let (mount_point, processes) = (mount_point.into(), [std::process::id(), 0]);
        let sentry = self.sentry();
        self.give_charge(Charge {
            mount_point,
            connection,
            locks,
            server,
            sentry,
            processes,
            number: 0,
        });
        self.until(|| self.0.reports_awaited.get() == 0 || self.0.gone.get()).await;
    }

    /// Another node may now change a word on which one of this machine's threads is waiting.
    pub fn note_writable_page_left(&self, inode: u64) {
        if self.0.starter.is_some() {
            self.0.departures.note(inode);
        }
    }

    /// Goes on for good, where there are real processes.
    pub async fn wake_waiters(self, device: u64, open_for: impl Fn(u64) -> Option<Duration>) {
        if let Some(starter) = &self.0.starter {
            waker::tend(&starter.arguments, device, &self.0.departures, &open_for).await;
        }
    }

    pub fn sentry(&self) -> Option<Sentry> {
        self.0.starter.as_ref().map(|it| it.sentry.0)
    }

    /// Ends when the supervisor's process has been made. It cannot inherit what is opened afterwards.
    pub async fn started(&self) {
        let Some(Starter { latest, .. }) = &self.0.starter else { return };
        while latest.borrow().as_ref().is_some_and(|it| !it.is_finished()) {
            glockworks_runtime::sleep(Duration::from_millis(1)).await;
        }
    }

    /// Ends when the process of a supervisor that has been dismissed has.
    pub async fn reap(&self) {
        if let Some(process) = self.0.starter.as_ref().and_then(|it| it.latest.take()) {
            reap(process).await;
        }
    }

    pub fn publish_lease(&self, lease_left: impl FnOnce() -> Duration) {
        self.0.board.publish_lease(lease_left);
    }

    pub fn publish_hardness(&self, is_hard: bool) {
        self.0.board.set_hard(is_hard);
    }

    pub fn publish_member(&self, member: Option<Incarnation>) {
        self.0.board.publish_member(member);
    }

    pub fn publish_oldest_call(&self, age: Option<Duration>) {
        self.0.board.publish_oldest_call(age);
    }

    pub fn has_lease(&self) -> bool {
        !self.0.board.lease_left().is_zero()
    }

    /// Has the request failed if it is unanswered when an end is hidden. Ask [`Self::has_caught_up`]
    /// after this, and reply in the same poll.
    pub fn note_seek(&self, unique: u64) {
        self.0.board.note_seek(unique);
    }

    pub fn list_open(&self, node: u64, handle: u64) -> Listing {
        self.list(node, &Row::Open { handle })
    }

    pub fn has_open_files(&self) -> bool {
        self.0.board.open_handles().next().is_some()
    }

    pub fn list_file(&self, node: u64) -> Listing {
        self.list(node, &Row::File { end: 0 })
    }

    pub fn list_attributes(&self, node: u64) -> Listing {
        self.list(node, &Row::Attributes)
    }

    pub fn list_timed(&self, node: u64) -> Listing {
        self.list(node, &Row::Timed)
    }

    pub fn list_watched(&self, node: u64, size: u64) -> Listing {
        self.list(node, &Row::Watched { size })
    }

    pub fn list_read(&self, node: u64, pages: &Range<u64>) -> Listing {
        let listing = self.list(node, &Row::Read(pages.clone()));
        self.0.board.doorstep.forget_read();
        listing
    }

    pub fn list_call(&self, node: u64, unique: u64) -> Listing {
        self.list(node, &Row::Call { unique })
    }

    pub fn list_write_back(&self, node: u64, unique: u64, length: u32) -> Listing {
        self.list(node, &Row::WriteBack { unique, length })
    }

    /// While this is true, the daemon must give the kernel no page and start no request.
    pub fn is_covering(&self) -> bool {
        self.0.board.is_covering()
    }

    pub async fn covering(&self) {
        self.until(|| self.is_covering()).await;
    }

    /// Passes on a request that the daemon may not answer now.
    pub fn pass_on(&self, request: &Request) {
        self.0.passed_writes.borrow_mut().extend(request.is_write_back().then(|| request.clone()));
        self.order(Order::Take(Passed::new(request)));
    }

    /// For a fill that is about to be answered. Returns whether it must start over after a cover, and then
    /// takes it. The supervisor stops covering before the daemon has heard which ends it has hidden.
    pub fn takes_fill(&self, request: &Request) -> bool {
        if self.is_covering() {
            self.pass_on(request);
        } else if self.0.catching_up.get() && !self.0.has_written_off.get() {
            self.0.held.borrow_mut().push_back(request.clone());
        } else {
            return false;
        }
        true
    }

    /// Ends when the supervisor covers and the kernel has no pages.
    pub async fn purge(&self) {
        self.publish_lease(|| Duration::ZERO);
        self.ask(Order::Purge).await;
        for request in self.0.held.take() {
            self.pass_on(&request);
        }
    }

    /// Has the supervisor fail calls from now on, while it covers, as it would in the end anyway.
    pub fn refuse_calls(&self) {
        self.order(Order::Refuse);
    }

    /// Then come [`Self::next_kept`] until it runs dry, and [`Self::resume`].
    pub async fn take_back(&self) {
        self.0.catching_up.set(true);
        self.ask(Order::HandBack).await;
    }

    /// Whether the supervisor has failed the calls in progress since [`Self::take_refusal`].
    pub fn has_refused(&self) -> bool {
        self.0.refused.get()
    }

    /// Whether the supervisor has failed the calls in progress since this was last asked.
    pub fn take_refusal(&self) -> bool {
        self.0.refused.take()
    }

    /// The files whose ends the supervisor has hidden since this was last asked, with their sizes now.
    pub fn take_hidden(&self) -> Vec<(u64, u64)> {
        self.0.hidden.take()
    }

    pub fn next_kept(&self) -> Option<Request> {
        let State { board, next_kept, end_of_kept, passed_writes, .. } = &*self.0;
        let end = if board.is_forsaken() { board.kept.end() } else { end_of_kept.get() };
        while next_kept.get() < end {
            let (request, next) = board.kept.take(next_kept.get());
            next_kept.set(next);
            if request.is_write_back() {
                return Some(request);
            }
            let is_meant = |write: &&Request| write.header.unique == request.header.unique;
            if let Some(write) = passed_writes.borrow().iter().find(is_meant) {
                return Some(write.clone());
            }
        }
        passed_writes.take();
        None
    }

    /// Returns the requests that the supervisor held.
    pub fn resume(&self) -> VecDeque<Request> {
        self.0.catching_up.set(false);
        self.0.changed.notify_waiters();
        self.0.held.take()
    }

    /// Ends when every page that the kernel has written back has reached the file system.
    pub async fn caught_up(&self) {
        self.until(|| self.has_caught_up()).await;
    }

    pub fn has_caught_up(&self) -> bool {
        self.0.has_written_off.get() || !self.is_covering() && !self.0.catching_up.get()
    }

    pub async fn gone(&self) {
        self.until(|| self.0.gone.get()).await;
    }

    /// Whether the undertaker is ending the mount, in place of a supervisor that has died.
    pub fn is_forsaken(&self) -> bool {
        self.0.board.is_forsaken()
    }

    pub async fn forsaken(&self) {
        self.gone().await;
        self.await_undertaker().await;
    }

    async fn await_undertaker(&self) {
        while !self.is_forsaken() {
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// Gives up a forsaken mount's calls and missing pages, so that the node can write back the rest.
    pub fn write_off(&self) {
        self.0.refused.set(true);
        self.0.has_written_off.set(true);
        self.0.changed.notify_waiters();
    }

    /// Has the supervisor free what is left of the mount, and end.
    pub fn dismiss(&self) {
        self.0.orders.take();
    }

    /// For a node that is leaving: others will grow its open files without telling it.
    pub async fn hide_ends(&self, machine: &Rc<dyn Machine>) {
        ends::hide_for_good(machine, &self.0.board).await;
    }

    /// Ends when the connection may be aborted, even if the supervisor is paused or has died.
    /// Returns whether every page has been dealt with.
    pub async fn purge_for_good(&self, machine: &Rc<dyn Machine>) -> bool {
        self.dismiss();
        last_purge::run(machine, &self.0.board).await.purge.is_done()
    }

    async fn ask(&self, order: Order) {
        self.0.reports_awaited.update(|count| count + 1);
        self.order(order);
        self.until(|| self.0.reports_awaited.get() == 0).await;
    }

    fn order(&self, order: Order) {
        if let Some(orders) = &*self.0.orders.borrow() {
            let _noticed_by_gone = orders.send(order);
        }
    }

    async fn until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.0.changed.notified().await;
        }
    }

    fn list(&self, node: u64, row: &Row) -> Listing {
        let index = self.0.rows.borrow_mut().insert(());
        self.0.board.set_row(index, node, row);
        Listing { link: self.clone(), index, node, end: 0 }
    }
}

/// A row of the board, for as long as this lives.
pub struct Listing {
    link: Link,
    index: usize,
    node: u64,
    end: u64,
}

impl Listing {
    /// For one that came from [`Link::list_watched`].
    pub fn set_size(&self, size: u64) {
        self.link.0.board.set_row(self.index, self.node, &Row::Watched { size });
    }

    pub fn extend_to(&mut self, end: u64) {
        if end > self.end {
            self.end = end;
            self.link.0.board.set_row(self.index, self.node, &Row::File { end });
        }
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.link.0.board.clear_row(self.index);
        self.link.0.rows.borrow_mut().remove(self.index);
    }
}
