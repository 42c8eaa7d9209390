//! A whole cluster in the simulated world: real masters and real members on simulated devices.

mod faults;
mod lives;
mod nemesis;
mod power;
mod tempo;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::error::Error;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{LocalBoxFuture, ready};
use glockworks_cluster::{
    Environment, Incarnation, JoinError, MasterSettings, Member, MemberSettings, MemoryNotebook,
    ModeTrace, Recovery, Timing, TraceEvent, run_master_until,
};
use glockworks_disk::{Disk, DiskError, DiskFuture, MemoryMedium};

pub use faults::{Direction, FLAWS, Fault, SMALL_MTU};
pub use lives::{Life, Lives, Stage};
pub use nemesis::Alibis;
pub use tempo::Tempo;

use crate::devices::{Host, Links, SharedDisk, SharedViewStore, Switch};
use crate::world::{ProcessId, detail, note, world};

const MASTER_PORT: u16 = 7000;

/// The third promise.
pub const LONGEST_CALL: Duration = Duration::from_secs(30);

/// How long the farm may take to be whole again, once nothing is wrong with its surroundings.
const LONGEST_RECOVERY: Duration = Duration::from_secs(60);

/// What a node does with one incarnation. It ends when the member has been fenced or has left.
pub type Program = dyn Fn(Rc<Member>, Rc<Life>) -> LocalBoxFuture<'static, ()>;

pub struct Plan {
    pub nodes: u16,
    pub masters: u8,
    pub slots: u32,
    pub medium: MemoryMedium,
    pub master_locks: glockworks_lock::MasterSettings,
    pub client_locks: glockworks_lock::ClientSettings,
    pub recovery: Rc<dyn Recovery>,
    pub trace: Option<Rc<dyn ModeTrace>>,
}

pub struct Farm {
    pub plan: Plan,
    pub lives: Rc<Lives>,
    pub alibis: Alibis,
    pub tempo: Tempo,
    pub links: Rc<Links>,
    pub switch: Rc<Switch>,
    pub disk: Rc<SharedDisk>,
    pub view_store: Rc<SharedViewStore>,
    /// Set by workloads that expect to be refused for lack of space.
    pub may_fill_store: Cell<bool>,
    /// For the processes that start from now on.
    pub timing: Cell<Timing>,
    /// How many nodes have ended because a device had gone back.
    pub refusals: Cell<u16>,
    /// Each master's own disk. Removing one gives its next life an empty folder.
    pub notebooks: RefCell<BTreeMap<Host, Rc<MemoryNotebook>>>,
    power: OnceCell<Rc<power::Power>>,
    processes: RefCell<BTreeMap<Host, ProcessId>>,
    program: RefCell<Option<Rc<Program>>>,
    /// Told which node starts the next replay.
    on_replay: Cell<Option<oneshot::Sender<Host>>>,
}

impl Farm {
    pub fn new(plan: Plan, lives: Rc<Lives>) -> Rc<Self> {
        let world = world();
        let links = Links::new(
            Duration::from_micros(world.dice.pick(&[20, 100, 500])),
            world.dice.pick(&[16, 128, 1024]),
        );
        let longest_service = Duration::from_micros(world.dice.pick(&[100, 2000, 10_000]));
        Rc::new(Self {
            lives,
            alibis: Alibis::default(),
            tempo: Tempo::default(),
            switch: Switch::new(Rc::clone(&links)),
            disk: SharedDisk::new(plan.medium.clone(), Rc::clone(&links), longest_service),
            view_store: SharedViewStore::new(Rc::clone(&links)),
            links,
            plan,
            may_fill_store: Cell::new(false),
            timing: Cell::default(),
            refusals: Cell::new(0),
            notebooks: RefCell::default(),
            power: OnceCell::new(),
            processes: RefCell::default(),
            program: RefCell::default(),
            on_replay: Cell::default(),
        })
    }

    /// Starts every master and node, and waits until all are working.
    pub async fn boot(self: &Rc<Self>, program: Rc<Program>) {
        self.program.replace(Some(program));
        self.masters().chain(self.nodes()).for_each(|host| self.start(host));
        self.until_whole().await;
    }

    /// Stops every node cleanly, for good.
    pub async fn shut_down(&self) {
        self.program.take();
        let mut lives = self.lives.unfinished();
        lives.retain(|life| !life.is_lost());
        lives.iter().for_each(|life| life.ask_to_leave());
        let have_left = || lives.iter().all(|life| life.stage.get() == Stage::Left);
        eventually("every node has left", LONGEST_RECOVERY, have_left).await;
        self.nodes().for_each(|host| self.kill(host));
    }

    pub fn nodes(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.plan.nodes).map(Host::Node)
    }

    pub fn masters(&self) -> impl Iterator<Item = Host> + use<> {
        (0..self.plan.masters).map(Host::Master)
    }

    pub fn process(&self, host: Host) -> Option<ProcessId> {
        self.processes.borrow().get(&host).copied()
    }

    /// Does nothing if the host's program is running.
    pub fn start(self: &Rc<Self>, host: Host) {
        if self.process(host).is_none() {
            let world = world();
            let process = world.start_process(host.to_string());
            self.processes.borrow_mut().insert(host, process);
            match host {
                Host::Master(_) => world.spawn_in(process, Rc::clone(self).run_master(host)),
                _ => world.spawn_in(process, Rc::clone(self).run_node(host)),
            }
        }
    }

    pub fn kill(&self, host: Host) {
        let process = self.processes.borrow_mut().remove(&host);
        if let Some(process) = process {
            world().kill(process);
            self.switch.close_sockets_of(process);
        }
    }

    /// Waits until every node is working, and every lost incarnation has been replayed.
    pub async fn until_whole(&self) {
        eventually("every node is working again", LONGEST_RECOVERY, || self.is_whole()).await;
    }

    fn is_whole(&self) -> bool {
        let lives = self.lives.unfinished();
        let working = lives.iter().filter(|life| life.is_working()).count();
        working == usize::from(self.plan.nodes)
            && lives.iter().all(|life| life.is_working() || life.is_asked_to_leave.get())
    }

    async fn run_master(self: Rc<Self>, host: Host) {
        let process = world().current_process();
        let settings = MasterSettings {
            name: host.to_string(),
            address: SocketAddr::new(host.address(), MASTER_PORT),
            locks: self.plan.master_locks,
            timing: self.timing.get(),
        };
        let (network, store) =
            (self.switch.plug_in(host, process), self.view_store.connect(host, process));
        let notebook = Rc::clone(self.notebooks.borrow_mut().entry(host).or_default());
        let never = std::future::pending::<std::convert::Infallible>();
        let Err(error) = run_master_until(network, store, notebook, settings, never).await;
        panic!("the master stopped: {error}");
    }

    async fn run_node(self: Rc<Self>, host: Host) {
        let (environment, power) = (self.environment(host), self.power.get());
        let origin = power.map(|power| power.start_daemon(host));
        loop {
            let Some(program) = self.program.borrow().clone() else { return };
            let mut settings =
                MemberSettings::new(host.to_string(), host.address(), self.plan.slots);
            (settings.locks, settings.origin) = (self.plan.client_locks, origin);
            settings.timing = self.timing.get();
            let member = match Member::join(&environment, settings).await {
                Err(JoinError::DiskWentBack | JoinError::Disk(DiskError::Replaced(_))) => {
                    return self.refusals.update(|it| it + 1);
                }
                joined => joined.expect("the node must join"),
            };
            let life = self.lives.begin(&member, host, &self.disk);
            note(format_args!("is incarnation {} in slot {}", life.incarnation, life.slot));
            if let Some(power) = power {
                member.outwait_own_fencing().await;
                power.begin_serving(&life);
            }
            let work = program(Rc::clone(&member), Rc::clone(&life));
            match power {
                None => work.await,
                Some(power) => tokio::select! {
                    biased;
                    never = power.check_removals(&member, &life) => match never {},
                    () = work => {}
                },
            }
            power.inspect(|power| power.clean_up_after(&life));
            if life.stage.get() != Stage::Left {
                world().count("incarnations fenced alive", 1);
                let reason = member.end_reason().unwrap_or_default();
                // That is a failed call, not a fencing, and needs the excuse of one.
                let call_failed =
                    life.has_lost_stores.get() && self.alibis.may_fail(host, world().now());
                let is_excused = call_failed || self.alibis.may_be_fenced(host);
                assert!(is_excused, "healthy {host} was fenced: {reason}");
            }
        }
    }

    fn environment(self: &Rc<Self>, host: Host) -> Environment {
        let (process, disk) = (world().current_process(), Rc::clone(&self.disk));
        let open_disk = move || -> DiskFuture<Rc<dyn Disk>> {
            Box::pin(ready(match disk.is_old_copy.get() {
                true => Err(DiskError::Replaced("an old copy".into())),
                false => Ok(disk.open(host, process)),
            }))
        };
        let mut environment = Environment::new(
            self.switch.plug_in(host, process),
            self.view_store.connect(host, process),
            Rc::new(open_disk),
            Rc::new(WatchedRecovery { farm: Rc::clone(self), host }),
        );
        environment.fence_agent = self.power.get().map(|it| Rc::new(power::Agent(it.clone())) as _);
        environment.watchdog = self.power.get().and_then(|it| it.watchdog.get());
        environment.masters = self.plan.masters.into();
        environment.hindsight = self.disk.is_device.get().then(Rc::default);
        environment.trace = Some(Rc::new(WatchedTrace(Rc::clone(self))));
        environment
    }
}

/// Learns of clean departures, and passes everything on.
struct WatchedTrace(Rc<Farm>);

impl ModeTrace for WatchedTrace {
    fn record(&self, who: Incarnation, event: TraceEvent) {
        if let TraceEvent::Mode { lock, mode } = event {
            detail(format_args!("{:?}/{:x}/{} is now {mode}", lock.kind, lock.object, lock.index));
        }
        if matches!(event, TraceEvent::Leave)
            && let Some(life) = self.0.lives.get(who)
            && life.stage.get() == Stage::Joined
        {
            life.stage.set(Stage::Left);
        }
        self.0.plan.trace.iter().for_each(|trace| trace.record(who, event));
    }

    fn flush(&self) {}
}

/// Checks that a replay comes after the preemption and the lease, and records when it is done.
struct WatchedRecovery {
    farm: Rc<Farm>,
    host: Host,
}

impl Recovery for WatchedRecovery {
    fn replay(
        &self,
        disk: Rc<dyn Disk>,
        slot: u32,
    ) -> LocalBoxFuture<'static, Result<(), Box<dyn Error>>> {
        let (farm, host) = (Rc::clone(&self.farm), self.host);
        let owner = farm.lives.in_slot(slot).filter(|life| life.stage.get() == Stage::Joined);
        let is_early = owner.as_ref().is_some_and(|life| !life.is_preempted() || life.has_lease());
        let power = farm.power.get().filter(|it| it.watchdog.get().is_none());
        let is_stale =
            power.zip(owner.as_ref()).is_some_and(|(it, life)| it.may_show_old_data(life));
        Box::pin(async move {
            // A replayer that has itself been fenced may believe anything, and can do no harm.
            disk.read(0, disk.sector_bytes()).await?;
            assert!(!is_early, "slot {slot} was replayed while its owner could still use it");
            assert!(!is_stale, "slot {slot} was replayed while its machine could show old data");
            if let Some(on_replay) = farm.on_replay.take() {
                _ = on_replay.send(host);
            }
            farm.plan.recovery.replay(disk, slot).await?;
            farm.tempo.hurry_for(faults::AFTERMATH);
            owner.inspect(|life| life.stage.set(Stage::Replayed));
            world().count("journals replayed", 1);
            Ok(())
        })
    }

    fn journals_in_use(
        &self,
        disk: Rc<dyn Disk>,
    ) -> LocalBoxFuture<'static, Result<Vec<u32>, Box<dyn Error>>> {
        self.farm.plan.recovery.journals_in_use(disk)
    }

    fn is_pageless(&self, disk: Rc<dyn Disk>, inode: u64) -> LocalBoxFuture<'static, bool> {
        world().count("inquiries about the locks of the dead", 1);
        self.farm.plan.recovery.is_pageless(disk, inode)
    }
}

/// Fails the run unless `condition` comes true within `limit`.
pub async fn eventually(what: &str, limit: Duration, mut condition: impl FnMut() -> bool) {
    let world = world();
    let deadline = world.now() + limit;
    while !condition() {
        assert!(world.now() < deadline, "after {limit:?} it is still not true that {what}");
        world.sleep(Duration::from_millis(50)).await;
    }
}

/// Fails the run if `call` takes longer than promised. Time that its own process spends paused
/// does not count.
pub async fn in_time<T>(what: impl std::fmt::Debug, call: impl Future<Output = T>) -> T {
    in_time_but_for(Duration::default, what, call).await
}

/// The same, for a thread that is also `kept_from_running` for so long in all.
pub async fn in_time_but_for<T>(
    kept_from_running: impl Fn() -> Duration,
    what: impl std::fmt::Debug,
    call: impl Future<Output = T>,
) -> T {
    let (world, before) = (world(), kept_from_running());
    let running_time = || {
        let paused = world.time_paused(world.current_process());
        (world.now() - paused).saturating_sub(kept_from_running() - before)
    };
    let deadline = running_time() + LONGEST_CALL;
    let watchdog = async {
        while running_time() < deadline {
            world.sleep(deadline - running_time()).await;
        }
    };
    tokio::select! {
        biased;
        output = call => output,
        () = watchdog => panic!("{what:?} has not ended after {LONGEST_CALL:?}"),
    }
}
