//! One incarnation's mount, as the workloads outside its process see it.

use std::cell::{Cell, OnceCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_cluster::{Incarnation, Member};
use glockworks_fs::interface::{Error, Operations};
use glockworks_fs::{Filesystem, Settings, StartError};
use glockworks_runtime::timeout;

use super::call::{Answer, Call, Name};
use super::daemon::Daemon;
use super::kernel::{Kernel, cut_short};
use super::translator::{Translator, error_of};
use super::ventures::Ventures;
use super::{Simulation, Upper};
use crate::farm::{Farm, Life};
use crate::world::{detail, note, world};

const LONGEST_WAIT_FOR_SPACE: Duration = Duration::from_secs(3);

/// Why a call has no answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// It had no effect.
    Refused(Error),
    /// Its node died, or a fault made it fail. It may or may not have taken effect.
    Interrupted,
}

pub type Outcome<T = Answer> = Result<T, Failure>;

enum Above {
    Linux(Rc<Translator>),
    StandIn(Rc<Kernel>),
}

pub struct Mount {
    pub life: Rc<Life>,
    farm: Rc<Farm>,
    ventures: Rc<Ventures>,
    above: Above,
    /// Under a real mount. It must not outlive its process.
    filesystem: OnceCell<Weak<Filesystem>>,
    calls_under_way: Cell<usize>,
    is_up: Cell<bool>,
    /// How long a call may wait for room, with no fault.
    wait_for_space: Duration,
    expects_damage: bool,
    has_damaged_data: Rc<Cell<bool>>,
}

impl Mount {
    /// Serves until the incarnation is fenced, or has left.
    pub(super) async fn run(simulation: Rc<Simulation>, member: Rc<Member>, life: Rc<Life>) {
        // The quickest of many simulated delays is always short, so half the nodes are told.
        let mut settings = simulation.settings;
        if member.slot().is_multiple_of(2) {
            settings.far_round_trip = Duration::ZERO;
        }
        let served = match simulation.upper {
            Upper::RealMount | Upper::OldMount => {
                Self::run_daemon(&simulation, &member, life, settings).await
            }
            Upper::StandIn => Self::run_stand_in(&simulation, &member, life, settings).await,
        };
        match served {
            Ok(()) => {}
            Err(
                StartError::Failed(Error::Damaged(damage)) | StartError::DamagedSlot { damage, .. },
            ) => panic!("cannot mount: {damage}"),
            Err(error) => member.give_up(&format!("cannot mount: {error}")),
        }
    }

    async fn run_daemon(
        simulation: &Simulation,
        member: &Rc<Member>,
        life: Rc<Life>,
        settings: Settings,
    ) -> Result<(), StartError> {
        let daemons = &simulation.daemons;
        let start =
            || Daemon::start(&life, settings.memory_bytes, simulation.upper == Upper::OldMount);
        let cache = daemons.borrow_mut().entry(life.process).or_insert_with(start).upper_cache();
        let filesystem = Filesystem::start(Rc::clone(member), cache, settings).await?;
        let daemon =
            daemons.borrow_mut().remove(&life.process).expect("it has just been put there");
        simulation.supervisors.borrow_mut().insert(life.process, daemon.supervisor);
        let (kernel, places) = (Rc::clone(&daemon.kernel), Rc::clone(&simulation.places));
        let exposure = Rc::clone(&daemon.exposure);
        let translator = Translator::new(kernel, filesystem.root(), places, Rc::clone(&exposure));
        let mount =
            Self::announce(simulation, life, Above::Linux(Rc::clone(&translator)), &filesystem);
        let beneath = Rc::new(filesystem.clone());
        mount.filesystem.get_or_init(|| Rc::downgrade(&beneath));
        let stores_lost = daemon.stores_lost();
        let end_programs = async {
            tokio::select! {
                biased;
                () = member.fenced() => {}
                () = stores_lost => {
                    // No model can allow for that in a node that lives on.
                    member.give_up("a dirty page could not be written back");
                }
            }
            mount.is_up.set(false);
            translator.end();
            std::future::pending().await
        };
        let daemon = tokio::select! {
            biased;
            never = end_programs => never,
            daemon = daemon.serve(Rc::clone(member), filesystem, mount.until_idle_and_asked_to_leave()) => daemon,
        };
        mount.is_up.set(false);
        translator.end();
        exposure.note_fencing(simulation.farm.alibis.episode_began());
        daemons.borrow_mut().extend(daemon.map(|daemon| (mount.life.process, daemon)));
        Ok(())
    }

    async fn run_stand_in(
        simulation: &Simulation,
        member: &Rc<Member>,
        life: Rc<Life>,
        settings: Settings,
    ) -> Result<(), StartError> {
        let odds = Rc::clone(&simulation.odds_of_timeout);
        let kernel = Kernel::mount(Rc::clone(member), Rc::clone(&life), settings, odds).await?;
        let mount = Self::announce(
            simulation,
            life,
            Above::StandIn(Rc::clone(&kernel)),
            kernel.filesystem(),
        );
        let unmount = async {
            mount.until_idle_and_asked_to_leave().await;
            kernel.empty().await;
            if let Err(error) = kernel.filesystem().stop().await {
                note(format_args!("did not stop cleanly: {error}"));
            }
        };
        tokio::select! {
            biased;
            () = unmount => {}
            () = member.fenced() => {
                mount.is_up.set(false);
                kernel.filesystem().abandon();
            }
        }
        Ok(())
    }

    fn announce(
        simulation: &Simulation,
        life: Rc<Life>,
        above: Above,
        filesystem: &Filesystem,
    ) -> Rc<Self> {
        simulation.root.set(filesystem.root());
        simulation.custody.watch(&life, filesystem);
        let (farm, calls_under_way) = (Rc::clone(&simulation.farm), Cell::new(0));
        let (is_up, can_fill) = (Cell::new(true), simulation.shape.volume.is_tiny());
        let wait_for_space = if can_fill { LONGEST_WAIT_FOR_SPACE } else { Duration::ZERO };
        let expects_damage = simulation.is_damaged.get();
        let mount = Rc::new(Self {
            life,
            farm,
            ventures: Rc::clone(&simulation.ventures),
            above,
            filesystem: OnceCell::new(),
            calls_under_way,
            is_up,
            wait_for_space,
            expects_damage,
            has_damaged_data: Rc::clone(&simulation.has_damaged_data),
        });
        simulation.mounts.borrow_mut().insert(mount.life.host, Rc::clone(&mount));
        mount
    }

    async fn until_idle_and_asked_to_leave(&self) {
        self.life.until_asked_to_leave().await;
        self.is_up.set(false);
        while self.calls_under_way.get() > 0 {
            world().sleep(Duration::from_millis(1)).await;
        }
        self.life.has_wound_down.set(true);
    }

    pub(super) fn kernel(&self) -> &Rc<crate::kernel::Kernel> {
        let Above::Linux(translator) = &self.above else { panic!("this needs the real mount") };
        &translator.kernel
    }

    fn stand_in(&self) -> &Rc<Kernel> {
        let Above::StandIn(kernel) = &self.above else { panic!("this needs the stand-in") };
        kernel
    }

    pub fn who(&self) -> Incarnation {
        self.life.incarnation
    }

    /// Whether it takes calls. One that has been fenced and does not know it yet still does.
    pub fn is_up(&self) -> bool {
        self.is_up.get() && world().is_alive(self.life.process)
    }

    /// Whether the kernel would answer a lookup by itself.
    pub async fn has_cached(&self, name: Name) -> bool {
        let kernel = Rc::clone(self.stand_in());
        let look = async move { kernel.cached_name(&name).is_some() };
        world().run_in(self.life.process, look).await == Some(true)
    }

    pub async fn call(self: &Rc<Self>, call: Call) -> Outcome {
        self.call_and_watch(call, |_| {}).await
    }

    /// `watch` sees a successful answer at once, before anything else can happen on any node.
    pub async fn call_and_watch(
        self: &Rc<Self>,
        call: Call,
        watch: impl FnOnce(&Answer) + 'static,
    ) -> Outcome {
        let world = world();
        if !self.is_up() {
            world.sleep(Duration::from_micros(10)).await;
            return Err(Failure::Interrupted);
        }
        let (mount, start) = (Rc::clone(self), world.now());
        self.calls_under_way.update(|calls| calls + 1);
        self.ventures.note(&self.life, &call);
        world.count("calls", 1);
        detail(format_args!("{} -> {call:x?}", self.life.host));
        let conclude = move |call: &Call, result: Result<Answer, Error>| {
            detail(format_args!("<- {call:x?}: {result:x?}"));
            mount.calls_under_way.update(|calls| calls - 1);
            mount.farm.alibis.check_wait(mount.life.host, start, mount.wait_for_space, call);
            result.inspect(watch).map_err(|error| mount.judge(call, error, start))
        };
        match &self.above {
            Above::StandIn(kernel) => {
                let kernel = Rc::clone(kernel);
                let perform = async move { conclude(&call, kernel.perform(&call).await) };
                world.run_in(self.life.process, perform).await.unwrap_or(Err(Failure::Interrupted))
            }
            Above::Linux(translator) => {
                let (thread, translator) = (translator.new_thread(), Rc::clone(translator));
                let perform = async move |thread: &_| {
                    conclude(&call, translator.perform(thread, &call).await.map_err(error_of))
                };
                thread.enter(perform).await
            }
        }
    }

    /// Runs `work` in the node's process, beneath its kernel, which must have no pages that it changes.
    pub async fn beneath_kernel<T: 'static>(
        &self,
        work: impl AsyncFnOnce(&Filesystem) -> T + 'static,
    ) -> T {
        let filesystem = match &self.above {
            Above::StandIn(kernel) => kernel.filesystem().clone(),
            Above::Linux(_) => {
                let beneath = self.filesystem.get().and_then(Weak::upgrade);
                Filesystem::clone(&beneath.expect("the node has died"))
            }
        };
        let work = async move { work(&filesystem).await };
        world().run_in(self.life.process, work).await.expect("the node has died")
    }

    /// Drops `call` after `patience`, as its deadline would, at whatever it is waiting for.
    pub async fn cut_short(self: &Rc<Self>, call: Call, patience: Duration) {
        let mount = Rc::clone(self);
        let cut = async move { _ = timeout(patience, mount.stand_in().perform(&call)).await };
        world().run_in(self.life.process, cut).await;
    }

    fn judge(&self, call: &Call, error: Error, start: Duration) -> Failure {
        match error {
            Error::DamagedData { .. } if self.expects_damage || self.has_damaged_data.get() => {
                world().count("calls refused because of damaged data", 1);
                Failure::Refused(error)
            }
            Error::Damaged(_) if self.expects_damage => {
                world().count("calls refused because of damage", 1);
                Failure::Refused(error)
            }
            Error::Damaged(_) | Error::DamagedData { .. } | Error::OnePageAtATime => {
                panic!("{call:x?}: {error}")
            }
            _ if error == cut_short() => {
                world().count("calls cut short", 1);
                Failure::Interrupted
            }
            Error::Unavailable(_) if matches!(&self.above, Above::Linux(it) if it.may_report_loss(call)) =>
            {
                world().count("syncs that may have reported a loss", 1);
                Failure::Interrupted
            }
            Error::Unavailable(_) | Error::Fenced => {
                let is_excused = self.farm.alibis.may_fail(self.life.host, start)
                    || matches!(self.above, Above::Linux(_))
                        && self.ventures.excuses(self.who(), call, start);
                assert!(is_excused, "{call:x?} failed with no fault to excuse it: {error}");
                note(format_args!("{call:x?}: {error}"));
                world().count("calls that failed because of a fault", 1);
                Failure::Interrupted
            }
            Error::NoSpace => {
                world().count("calls refused for lack of space", 1);
                Failure::Refused(error)
            }
            _ => Failure::Refused(error),
        }
    }

    /// For a call that has no good reason to be refused.
    pub async fn must(self: &Rc<Self>, call: Call) -> Outcome {
        match self.call(call.clone()).await {
            Err(Failure::Refused(error)) => panic!("{call:x?} on {}: {error}", self.life.host),
            outcome => outcome,
        }
    }
}
