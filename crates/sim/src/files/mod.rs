//! The file system simulation: real nodes under faults, with either kind of [`Upper`].
//!
//! Two kinds of workload share the volume. Each *tenant* has a tree of its own, in which it makes
//! one call at a time through any node, so that a reference model knows every answer. The *crowd*
//! makes many calls at once on a few hot inodes, and checks what must hold in any order.

pub mod call;
mod crowd;
mod custody;
mod daemon;
pub mod decay;
mod kernel;
mod model;
pub mod mount;
pub mod quotas;
pub mod races;
pub mod repair;
pub mod scale;
pub mod snapshots;
mod tenant;
mod translator;
mod ventures;
mod volume;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::Incarnation;
use glockworks_cluster::Timing;
use glockworks_fs::interface::InodeId;
use glockworks_fs::{JournalRecovery, Settings};
use glockworks_lock::{ClientSettings, HotPolicy, MasterSettings};

use crate::devices::Host;
use crate::farm::{Farm, Life, Lives, Plan};
use crate::world::{ProcessId, note, world};
use custody::Custody;
use daemon::Daemon;
use mount::Mount;
use tenant::Tenant;
use translator::Places;
use ventures::Ventures;
pub use volume::Volume;

const LONGEST_FIRST_RUSH: Duration = Duration::from_secs(3);
const HURRIED_REST: Duration = Duration::from_micros(500);

/// The farm that a run is on.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: u16,
    pub policy: HotPolicy,
    pub volume: Volume,
    pub memory_bytes: u64,
    pub cached_locks: usize,
    /// See [`Settings::creates_in_a_storm`].
    pub creates_in_a_storm: u32,
    pub longest_rest: Duration,
}

impl Shape {
    fn draw() -> Self {
        let world = world();
        let dice = &world.dice;
        Self {
            nodes: dice.pick(&[2, 3, 3, 4, 6, 10]),
            policy: dice.pick(&[HotPolicy::Defer, HotPolicy::Defer, HotPolicy::Bounce]),
            volume: Volume::draw(),
            memory_bytes: dice.pick(&[64 << 10, 1 << 20, 256 << 20]),
            cached_locks: dice.pick(&[4, 64, 100_000, 100_000]),
            creates_in_a_storm: 1,
            longest_rest: Duration::from_millis(dice.pick(&[300, 1000, 8000])),
        }
    }
}

/// What the nodes have above their file systems.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upper {
    /// The real mount and its supervisor, under the model of Linux.
    RealMount,
    /// The same, on machines that have Linux 6.1 or 6.12.
    OldMount,
    /// A plain cache that calls the file system directly, and so can cut any call short.
    StandIn,
}

pub struct Simulation {
    upper: Upper,
    places: Rc<Places>,
    custody: Rc<Custody>,
    ventures: Rc<Ventures>,
    /// Those of nodes that have been fenced, until their next incarnations.
    daemons: RefCell<BTreeMap<ProcessId, Daemon>>,
    /// By their daemons' processes.
    supervisors: RefCell<BTreeMap<ProcessId, ProcessId>>,
    pub shape: Shape,
    pub farm: Rc<Farm>,
    settings: Settings,
    mounts: RefCell<BTreeMap<Host, Rc<Mount>>>,
    root: Cell<InodeId>,
    is_over: Cell<bool>,
    /// Mounts made while this is set may refuse calls because of damage.
    is_damaged: Cell<bool>,
    /// Until this is set, a block that fails its sum is a bug, whatever has crashed.
    pub has_damaged_data: Rc<Cell<bool>>,
    /// If set, one in so many of the calls that change something is timed out early.
    pub odds_of_timeout: Rc<Cell<Option<u64>>>,
}

pub async fn simulate(upper: Upper) {
    let shape = Shape::draw();
    torment_and_check(Simulation::start_under(upper, shape).await).await;
}

/// It allows two stages, and leaves the second to the agent.
pub const SLOW_WATCHDOG: Duration = Duration::from_secs(3000);

/// The same with a slow fence agent, so that much happens between the two stages of a fencing.
pub async fn simulate_with_agent() {
    let dice = &world().dice;
    let upper = dice.pick(&[Upper::StandIn, Upper::StandIn, Upper::RealMount]);
    let watchdog = if dice.one_in(2) { Duration::from_secs(12) } else { SLOW_WATCHDOG };
    torment_and_check(Simulation::start_with_agent(upper, Shape::draw(), watchdog).await).await;
}

async fn torment_and_check(simulation: Rc<Simulation>) {
    let empty = simulation.usage().await;
    let mut tenants = work_under_faults(&simulation).await;
    simulation.restart_and_take_stock(&mut tenants).await;
    simulation.check_space_comes_back(empty).await;
}

async fn work_under_faults(simulation: &Rc<Simulation>) -> Vec<Tenant> {
    let world = world();
    // A crowd has no way to tell a lost change from one that a full volume refused.
    let scenes = if simulation.shape.volume.is_tiny() { 0 } else { world.dice.below(3) };
    simulation.farm.may_fill_store.set(simulation.shape.volume.is_tiny());
    let tenants = world.dice.within(u64::from(scenes == 0)..4);
    let trouble = async {
        simulation.odds_of_timeout.set(world.dice.pick(&[None, None, Some(10), Some(100)]));
        simulation.farm.tempo.hurry_for(world.dice.delay(LONGEST_FIRST_RUSH));
        simulation.farm.torment(world.dice.within(1..5)).await;
        simulation.odds_of_timeout.set(None);
        simulation.is_over.set(true);
    };
    let tenants = join_all((0..tenants).map(|_| Tenant::live(simulation)));
    let crowd = join_all((0..scenes).map(|_| crowd::play(simulation)));
    futures::join!(trouble, tenants, crowd).1
}

impl Simulation {
    /// Formats a volume, and mounts it on every node.
    pub async fn start(shape: Shape) -> Rc<Self> {
        Self::start_under(Upper::StandIn, shape).await
    }

    pub async fn start_under(upper: Upper, shape: Shape) -> Rc<Self> {
        Self::start_with_timing(upper, shape, Timing::default()).await
    }

    pub async fn start_with_timing(upper: Upper, shape: Shape, timing: Timing) -> Rc<Self> {
        let simulation = Self::prepare(upper, shape).await;
        simulation.farm.timing.set(timing);
        simulation.boot().await;
        simulation
    }

    pub async fn start_at_level(upper: Upper, shape: Shape, level: u16) -> Rc<Self> {
        let simulation = Self::prepare(upper, shape).await;
        simulation.farm.view_store.first_level.set(Some(level));
        simulation.boot().await;
        simulation
    }

    pub async fn start_with_agent(upper: Upper, shape: Shape, watchdog: Duration) -> Rc<Self> {
        let simulation = Self::prepare(upper, shape).await;
        simulation.farm.install_power_switch();
        simulation.farm.install_watchdogs(watchdog);
        simulation.boot().await;
        simulation
    }

    /// Stops a node's daemon and its supervisor, and leaves its kernel to answer by itself.
    pub fn freeze(&self, host: Host) {
        let daemon = self.farm.process(host).expect("it is running");
        self.farm.alibis.suspect(host);
        [daemon, self.supervisors.borrow()[&daemon]].into_iter().for_each(|it| world().pause(it));
    }

    async fn prepare(upper: Upper, shape: Shape) -> Rc<Self> {
        note(format_args!("{shape:?}"));
        // Files here are far smaller than a real zone.
        let settings = Settings {
            memory_bytes: shape.memory_bytes,
            zone_pages: 1,
            creates_in_a_storm: shape.creates_in_a_storm,
            stretch_pages: 128,
            ..Settings::default()
        };
        let plan = Plan {
            nodes: shape.nodes,
            masters: 3,
            slots: shape.volume.slots,
            medium: shape.volume.format().await,
            master_locks: MasterSettings { policy: shape.policy, ..MasterSettings::default() },
            client_locks: ClientSettings {
                max_cached_locks: shape.cached_locks,
                ..ClientSettings::default()
            },
            recovery: Rc::new(JournalRecovery),
            trace: None,
        };
        Rc::new(Self {
            upper,
            places: Rc::default(),
            ventures: Rc::default(),
            custody: Custody::new(plan.medium.open()),
            daemons: RefCell::default(),
            supervisors: RefCell::default(),
            shape,
            farm: Farm::new(plan, Rc::new(Lives::default())),
            settings,
            mounts: RefCell::default(),
            root: Cell::new(InodeId(0)),
            is_over: Cell::new(false),
            is_damaged: Cell::new(false),
            has_damaged_data: Rc::default(),
            odds_of_timeout: Rc::default(),
        })
    }

    pub async fn boot(self: &Rc<Self>) {
        let simulation = Rc::clone(self);
        let mount = move |member, life| Box::pin(Mount::run(simulation.clone(), member, life)) as _;
        self.farm.boot(Rc::new(mount)).await;
        for host in self.farm.nodes() {
            self.mount_where(|mount| mount.life.host == host).await;
        }
    }

    async fn restart_and_take_stock(self: &Rc<Self>, tenants: &mut [Tenant]) {
        self.stop().await;
        self.boot().await;
        for tenant in tenants {
            tenant.take_stock(None).await;
        }
    }

    pub fn root(&self) -> InodeId {
        self.root.get()
    }

    /// Waits for a mount that is up and `is_suitable`, and picks one at random.
    pub async fn mount_where(&self, is_suitable: impl Fn(&Mount) -> bool) -> Rc<Mount> {
        let world = world();
        let deadline = world.now() + Duration::from_secs(300);
        loop {
            let mut mounts: Vec<_> = self.mounts.borrow().values().cloned().collect();
            mounts.retain(|mount| mount.is_up() && is_suitable(mount));
            if !mounts.is_empty() {
                return world.dice.pick(&mounts);
            }
            assert!(world.now() < deadline, "the nodes have not mounted again");
            world.sleep(Duration::from_millis(100)).await;
        }
    }

    async fn any_mount(&self) -> Rc<Mount> {
        self.mount_where(|_| true).await
    }

    fn is_lost(&self, who: Incarnation) -> bool {
        self.farm.lives.get(who).is_some_and(|life| life.is_lost())
    }

    async fn rest(&self) {
        self.farm.tempo.rest(HURRIED_REST, self.shape.longest_rest).await;
    }

    /// Waits until an interrupted call can no longer be on its way to another node.
    async fn until_calm(&self) {
        let world = world();
        // A write that is queued for a dead host goes to the next, once the dead one is replayed.
        let is_due = |life: &Rc<Life>| life.is_lost() && !life.is_asked_to_leave.get();
        let awaits_replay = || self.farm.lives.unfinished().iter().any(is_due);
        while self.farm.alibis.is_fault_active() || awaits_replay() {
            world.sleep(Duration::from_millis(100)).await;
        }
        world.sleep(Duration::from_secs(1)).await;
    }
}
