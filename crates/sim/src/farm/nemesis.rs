//! Chooses faults, and knows what each one excuses.
//!
//! Trouble comes in episodes: one fault alone, or a storm of overlapping ones. The four promises
//! hold throughout. Beyond them, a lone fault may get only its own victim fenced, and the failure
//! of one node or one master may cause no error anywhere else.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;

use super::{Farm, Fault};
use crate::devices::Host;
use crate::world::{fault, world};

/// How long the farm must stay whole before an episode counts as over. A fencing that an episode
/// has set off may take this long to show.
const SETTLING: Duration = Duration::from_secs(8);

const MOST_SETTLINGS: u32 = 5;

/// What one failure may add to a wait.
const LONGEST_LONE_STALL: Duration = Duration::from_secs(10);

/// A store that is back within this time has been "restarted at once".
pub(super) const BRIEF_STALL: Duration = Duration::from_secs(5);

/// What the present episode excuses.
#[derive(Default)]
pub struct Alibis {
    suspects: RefCell<BTreeSet<Host>>,
    excuses_errors: Cell<bool>,
    /// The agent can take any time, and files wait for it.
    has_agent: Cell<bool>,
    /// When an episode last ended that excused errors on a host.
    excused_until: RefCell<std::collections::BTreeMap<Host, Duration>>,
    is_fault_active: Cell<bool>,
    episode_began: Cell<Duration>,
}

impl Alibis {
    pub fn suspect(&self, host: Host) {
        self.suspects.borrow_mut().insert(host);
    }

    pub(super) fn excuse_waits_for_the_agent(&self) {
        self.has_agent.set(true);
    }

    pub fn may_be_fenced(&self, host: Host) -> bool {
        self.suspects.borrow().contains(&host)
    }

    /// Whether a call that began on `host` at `start` is allowed to time out.
    pub fn may_fail(&self, host: Host, start: Duration) -> bool {
        self.excuses_errors.get()
            || self.may_be_fenced(host)
            || self.excused_until.borrow().get(&host).is_some_and(|&until| start < until)
    }

    /// Fails the run if one failure elsewhere has added too much to a call's `usual` time.
    pub fn check_wait(
        &self,
        host: Host,
        start: Duration,
        usual: Duration,
        what: impl std::fmt::Debug,
    ) {
        let waited = world().now() - start;
        let is_excused = waited <= usual + LONGEST_LONE_STALL || self.may_fail(host, start);
        assert!(is_excused, "{what:x?} waited {waited:?} on {host}, for one failure elsewhere");
    }

    pub fn episode_began(&self) -> Duration {
        self.episode_began.get()
    }

    /// Whether a message sent now might be held up for long.
    pub fn is_fault_active(&self) -> bool {
        self.is_fault_active.get()
    }
}

impl Farm {
    /// Inflicts `episodes` of trouble, and returns with the farm whole.
    pub async fn torment(self: &Rc<Self>, episodes: u64) {
        let world = world();
        let storms_percent = world.dice.pick(&[0, 30, 100]);
        for _ in 0..episodes {
            world.sleep(world.dice.duration(Duration::ZERO..Duration::from_secs(3))).await;
            if world.dice.percent(storms_percent) {
                self.storm().await;
            } else {
                self.suffer(Fault::draw(self), draw_duration()).await;
            }
        }
    }

    /// One episode of one fault.
    pub async fn suffer(self: &Rc<Self>, fault: Fault, duration: Duration) {
        let (suspects, excuses_errors) = match fault {
            Fault::Kill(host) | Fault::PowerOff(host) | Fault::Pause(host) => (vec![host], false),
            Fault::Isolate(host) | Fault::Hang(host) | Fault::Lag(host, _) => (vec![host], false),
            Fault::Spoil(host, ..) | Fault::SpoilLink(host, Host::Disk, _) => (vec![host], false),
            Fault::SpoilAnswers(host, _) | Fault::SlowPath(host, _) => (vec![host], false),
            Fault::StallFlushesOf(host) => (vec![host], false),
            Fault::SpoilLink(..) | Fault::Garbage(_) | Fault::FillDiskLink(_) => (vec![], false),
            Fault::Mute(host) | Fault::Deafen(host) => (vec![host], true),
            Fault::CutLink(one, other) | Fault::CutOneWay(one, other) => (vec![one, other], true),
            Fault::ResetConnections(_) | Fault::Congestion | Fault::JumpWallClock(_) => {
                (vec![], false)
            }
            Fault::Remount(_) | Fault::KillAtWrite | Fault::LoseQuorum => (vec![], false),
            Fault::StallDisk | Fault::StallFlushes | Fault::StallLongFlushes => {
                (vec![], duration > BRIEF_STALL)
            }
            Fault::FillStore(_) => (vec![], false),
            Fault::Partition | Fault::KillWithReplayer(_) | Fault::PowerCut => {
                (self.nodes().collect(), true)
            }
            Fault::EraseView | Fault::RestoreOldView | Fault::ForkView => {
                (self.nodes().collect(), true)
            }
        };
        self.episode(suspects, excuses_errors, fault.inflict(self, duration)).await;
    }

    async fn storm(self: &Rc<Self>) {
        let world = world();
        let spread = Duration::from_secs(world.dice.pick(&[1, 5, 15]));
        let faults = (0..world.dice.within(2..8)).map(|_| async {
            world.sleep(world.dice.duration(Duration::ZERO..spread)).await;
            Fault::draw(self).inflict(self, draw_duration()).await;
        });
        self.episode(self.nodes().collect(), true, join_all(faults)).await;
    }

    /// Returns with the farm whole. Only `suspects` may be fenced meanwhile.
    pub async fn episode(&self, suspects: Vec<Host>, excuses_errors: bool, trouble: impl Future) {
        let (world, alibis) = (world(), &self.alibis);
        let excuses_errors = excuses_errors || alibis.has_agent.get();
        alibis.suspects.replace(suspects.into_iter().collect());
        alibis.excuses_errors.set(excuses_errors);
        alibis.is_fault_active.set(true);
        alibis.episode_began.set(world.now());
        trouble.await;
        alibis.is_fault_active.set(false);
        for round in 1.. {
            assert!(
                round <= MOST_SETTLINGS,
                "nodes are still being fenced, with no fault to blame"
            );
            self.until_whole().await;
            let mut before = self.lives.unfinished();
            before.retain(|life| life.is_working());
            world.sleep(SETTLING).await;
            if before.iter().all(|life| !life.is_lost()) && self.is_whole() {
                break;
            }
        }
        for host in self.nodes().filter(|&host| excuses_errors || alibis.may_be_fenced(host)) {
            alibis.excused_until.borrow_mut().insert(host, world.now());
        }
        alibis.suspects.take();
        alibis.excuses_errors.set(false);
        fault(format_args!("the farm is whole"));
    }
}

/// Too short to be noticed, about as long as it takes to be noticed, or past every deadline.
fn draw_duration() -> Duration {
    let world = world();
    let longest = Duration::from_secs(world.dice.pick(&[1, 4, 4, 10, 10, 40]));
    match longest.as_secs() {
        1 => world.dice.delay(longest),
        _ => world.dice.duration(Duration::ZERO..longest),
    }
}
