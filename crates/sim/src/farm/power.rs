//! A power switch for every node's machine, and the truth about what each machine still has of its
//! members. A farm has one only if a test installs it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::{LocalBoxFuture, ready};
use glockworks_cluster::{AgentRefusal, FenceAgent, Incarnation, Member, MemberEntry, Origin};

use super::{Farm, Life};
use crate::devices::Host;
use crate::world::{fault, world};

const LONGEST_RUN: Duration = Duration::from_secs(8);
const LONGEST_BOOT: Duration = Duration::from_secs(5);
const WATCHDOGS_TICK: Duration = Duration::from_millis(100);

struct Machine {
    origin: Origin,
    /// The members whose pages or lock holders it may have.
    uncleaned: BTreeSet<Incarnation>,
    /// The last member to serve, and since when.
    serving: Option<(Rc<Life>, Duration)>,
}

impl Machine {
    fn booted() -> Self {
        let dice = &world().dice;
        let origin = Origin { boot: dice.roll(), lineage: dice.roll(), has_leftovers: false };
        Self { origin, uncleaned: BTreeSet::new(), serving: None }
    }
}

pub struct Power {
    farm: Weak<Farm>,
    machines: RefCell<BTreeMap<Host, Machine>>,
    /// Against these, every run of the agent fails.
    dead_controllers: RefCell<BTreeSet<Host>>,
    pub(super) watchdog: Cell<Option<Duration>>,
}

impl Farm {
    /// Call before it boots.
    pub fn install_power_switch(self: &Rc<Self>) {
        let machines = RefCell::new(self.nodes().map(|host| (host, Machine::booted())).collect());
        let (farm, (dead_controllers, watchdog)) = (Rc::downgrade(self), Default::default());
        self.power.get_or_init(|| Rc::new(Power { farm, machines, dead_controllers, watchdog }));
        self.alibis.excuse_waits_for_the_agent();
    }

    /// Call before it boots. A machine is then reset when it has lacked a lease for nearly that long.
    pub fn install_watchdogs(&self, time: Duration) {
        self.power.get().expect("it has a power switch").watchdog.set(Some(time));
    }

    pub fn set_controller(&self, host: Host, works: bool) {
        let mut dead =
            self.power.get().expect("it has a power switch").dead_controllers.borrow_mut();
        _ = if works { dead.remove(&host) } else { dead.insert(host) };
    }
}

impl Power {
    fn with<T>(&self, host: Host, work: impl FnOnce(&mut Machine) -> T) -> T {
        work(self.machines.borrow_mut().get_mut(&host).expect("every node has a machine"))
    }

    /// For a new daemon. If the last one was killed, its supervisor may have cleaned up or not.
    pub(super) fn start_daemon(&self, host: Host) -> Origin {
        let dice = &world().dice;
        self.with(host, |machine| {
            match machine.serving.take().map(|(life, _)| (life.incarnation, dice.below(3))) {
                Some((last, 0)) => _ = machine.uncleaned.remove(&last),
                Some((_, 1)) => *machine = Machine::booted(),
                Some(_) => {
                    world().count("restarts without proof", 1);
                    (machine.origin.lineage, machine.origin.has_leftovers) = (dice.roll(), true);
                }
                None => {}
            }
            machine.origin
        })
    }

    pub(super) fn begin_serving(self: &Rc<Self>, life: &Rc<Life>) {
        self.with(life.host, |machine| {
            machine.uncleaned.insert(life.incarnation);
            machine.serving = Some((Rc::clone(life), world().now()));
        });
        if let Some(time) = self.watchdog.get() {
            Rc::clone(self).watch(Rc::clone(life), time, world().now());
        }
    }

    /// As late as it may be, which is the hard case.
    fn watch(self: Rc<Self>, life: Rc<Life>, time: Duration, fed_at: Duration) {
        let world = world();
        let fed_at = if life.has_lease() { world.now() } else { fed_at };
        if !self.may_show_old_data(&life) {
            return;
        }
        if world.now() + WATCHDOGS_TICK < fed_at + time {
            return world.after(WATCHDOGS_TICK, move || self.watch(life, time, fed_at));
        }
        let Some(farm) = self.farm.upgrade() else { return };
        fault(format_args!("the watchdog resets {}", life.host));
        world.count("resets by a watchdog", 1);
        self.reboot(&farm, life.host);
    }

    /// A member that is out of a working member's view has lost all its locks.
    pub(super) async fn check_removals(&self, member: &Member, own: &Life) -> Infallible {
        loop {
            let (view, lives) = (member.view(), &self.farm.upgrade().expect("it is running").lives);
            let uncleaned = self
                .machines
                .borrow()
                .values()
                .flat_map(|it| it.uncleaned.clone())
                .collect::<Vec<_>>();
            for life in uncleaned.into_iter().filter_map(|it| lives.get(it)) {
                let (era, epoch) = life.joined;
                let is_later = if era == view.era {
                    epoch <= view.epoch
                } else {
                    !own.is_preempted() && life.is_preempted()
                };
                assert!(
                    !is_later
                        || view.members.contains_key(&life.incarnation)
                        || !self.may_show_old_data(&life),
                    "{} lost all its locks while its machine could show old data",
                    life.host
                );
            }
            world().count("members seen between the two stages", view.replayed().count() as u64);
            member.next_recovery().await;
        }
    }

    pub(super) fn clean_up_after(&self, life: &Life) {
        self.with(life.host, |machine| {
            machine.uncleaned.remove(&life.incarnation);
            machine.serving = None;
        });
    }

    pub(super) fn may_show_old_data(&self, life: &Life) -> bool {
        !life.has_wound_down.get()
            && self.with(life.host, |machine| machine.uncleaned.contains(&life.incarnation))
    }

    fn cut(&self, host: Host, victim: Option<Incarnation>, asked_at: Duration) {
        let (world, Some(farm)) = (world(), self.farm.upgrade()) else { return };
        let serving = self.with(host, |machine| machine.serving.clone());
        if let Some((life, since)) = serving.filter(|(life, _)| life.is_working()) {
            let is_meant = victim.map_or(since < asked_at, |it| it == life.incarnation);
            assert!(is_meant, "a late agent cut the power of {host}, which was back at work");
        }
        fault(format_args!("the fence agent cuts the power of {host}"));
        world.count("power cuts by the agent", 1);
        self.reboot(&farm, host);
    }

    fn reboot(&self, farm: &Rc<Farm>, host: Host) {
        let (world, farm) = (world(), Rc::clone(farm));
        self.with(host, |machine| *machine = Machine::booted());
        farm.kill(host);
        world.after(world.dice.duration(Duration::ZERO..LONGEST_BOOT), move || farm.start(host));
    }
}

/// As a real agent, it goes on while its daemon is paused, and ends when that drops it or dies.
pub(super) struct Agent(pub Rc<Power>);

impl FenceAgent for Agent {
    fn fence(
        &self,
        machine: &str,
        member: Option<(Incarnation, &MemberEntry)>,
        _: Option<glockworks_cluster::Leash>,
    ) -> LocalBoxFuture<'static, Result<(), String>> {
        let (world, power, victim) = (world(), Rc::clone(&self.0), member.map(|(id, _)| id));
        let host = *power.machines.borrow().keys().find(|it| it.to_string() == machine).unwrap();
        let ((done, outcome), asked_at) = (oneshot::channel(), world.now());
        let (daemon, works) = (world.current_process(), world.dice.percent(80));
        world.after(world.dice.duration(Duration::ZERO..LONGEST_RUN), move || {
            let world = crate::world::world();
            if done.is_canceled() || !world.is_alive(daemon) {
                world.count("runs of the agent ended early", 1);
            } else if works && !power.dead_controllers.borrow().contains(&host) {
                power.cut(host, victim, asked_at);
                _ = done.send(());
            }
        });
        Box::pin(async { outcome.await.or(Err("the power controller did not answer".into())) })
    }

    fn outwait_runs(&self, _machine: Option<&str>) -> LocalBoxFuture<'static, ()> {
        // Time enough for the task that has the run to drop it.
        Box::pin(world().sleep(Duration::from_millis(1)))
    }

    fn try_out<'a>(&'a self, _machine: &'a str) -> LocalBoxFuture<'a, Result<(), AgentRefusal>> {
        Box::pin(ready(Ok(())))
    }

    fn stops_writes(&self) -> bool {
        false
    }

    fn cuts_power(&self) -> bool {
        true
    }

    fn machines(&self) -> Vec<String> {
        self.0.machines.borrow().keys().map(Host::to_string).collect()
    }
}
