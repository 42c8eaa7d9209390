//! How an incarnation begins, and how it ends by choice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::pending;
use std::net::{IpAddr, SocketAddr};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::{Disk, DiskError, DiskFuture, HoldableDisk, Key};
use glockworks_lock::{Client, ClientSettings};
use glockworks_net::{Build, LEVEL_OF_0_8, NetError, Network, Service, WrongLevel};
use glockworks_runtime::{Instant, Tasks, now, random, sleep, timeout};
use tokio::sync::Notify;

use super::notaries::NEEDS_MOST_MASTERS;
use super::power::PowerCut;
use super::reach::outwait_silence;
use super::{
    Anchor, Calling, Calls, Core, Duties, Fencer, Flushes, Health, Hindsight, Lease, Life, Locking,
    Locks, Masters, Member, Neighbours, Notaries, Notices, Reach, Recovery, Register, Standing,
};
use crate::gauge::Grade;
use crate::ledger::{self, Ledger, Use};
use crate::observer::Observer;
use crate::protocol::{ToMaster, Wish};
use crate::timing::{ATTEMPT, Backoff, NODE_SILENCE, PULSE};
use crate::view::Candidate;
use crate::{
    FenceAgent, ModeTrace, Origin, StoreError, Timing, TraceEvent, View, ViewStore, read_view,
};

/// Long enough for members that are gone to be found out, and their slots freed.
const SLOT_PATIENCE: Duration = Duration::from_secs(25);
/// For giving back every lock and the slot.
const LEAVE_PATIENCE: Duration = Duration::from_secs(20);
/// For masters that are still reading its releases. When a thousand leave at once, that has taken 26 s.
const FAREWELL_PATIENCE: Duration = Duration::from_secs(60);

const UNPROVEN_COPY: &str = "its folder was copied while the volume was mounted, and may be an old \
    copy; start the store on the current one, or if this is that, remove the file `provenance` from it";

/// Opens a handle that has no key yet.
pub type OpenDisk = Rc<dyn Fn() -> DiskFuture<Rc<dyn Disk>>>;

/// What all the incarnations of one process share.
#[derive(Clone)]
pub struct Environment {
    pub network: Rc<dyn Network>,
    pub store: Rc<dyn ViewStore>,
    pub open_disk: OpenDisk,
    pub recovery: Rc<dyn Recovery>,
    /// How many masters the cluster is meant to have.
    pub masters: usize,
    /// `None` on a farm that has chosen to do without one.
    pub fence_agent: Option<Rc<dyn FenceAgent>>,
    pub neighbours: Option<Rc<dyn Neighbours>>,
    /// This long after a lease has ended, the kernel is clean or a watchdog has reset the machine.
    pub watchdog: Option<Duration>,
    // This notices a device that has gone back to an old copy, whose data nodes would otherwise
    // believe. The gain was not measured. It is off because it makes a renewal two round trips, and
    // the block store's client has a check of its own. It is on for a `[device]` and for Ceph. See
    // journal/bugs/san-reverts-under-nodes.md.
    /// For a disk whose every write is durable, and that can go back without a sign.
    pub hindsight: Option<Rc<Hindsight>>,
    // `trace` under `[nodes]` sets this, so that an audit can check who held each lock
    // (journal/planting-bugs-for-the-audit.md). It is off because it costs a `write` for each
    // change of mode, which was not measured. Set it for an audit, or to see why a lock moves
    // slowly.
    pub trace: Option<Rc<dyn ModeTrace>>,
    pub observer: Rc<Observer>,
    /// When the last incarnation ended. If so, the next is not admitted until they have proved
    /// themselves, or a bad link would cost the farm one fencing after another.
    pub had_troubled_links: Rc<Cell<bool>>,
    /// Likewise, a place on the disk that was silent to it.
    pub silent_place: Rc<Cell<Option<u64>>>,
    /// The first incarnation finds this out, and later ones may be given the fencings.
    pub power_cut: Rc<Cell<Option<PowerCut>>>,
    /// Machines that were switched on with this one may be booting until then. A new era has no other
    /// sign of a power cut.
    pub end_of_boots: Option<Instant>,
    /// While this is true, the machine's kernel may have pages that nothing can take back. The member
    /// then gives up no lock and answers no call.
    pub has_unreachable_cache: Rc<dyn Fn() -> bool>,
}

impl Environment {
    pub fn new(
        network: Rc<dyn Network>,
        store: Rc<dyn ViewStore>,
        open_disk: OpenDisk,
        recovery: Rc<dyn Recovery>,
    ) -> Self {
        let (observer, had_troubled_links, power_cut) = Default::default();
        Self {
            network,
            store,
            open_disk,
            recovery,
            masters: 1,
            fence_agent: None,
            neighbours: None,
            watchdog: None,
            hindsight: None,
            trace: None,
            observer,
            had_troubled_links,
            silent_place: Rc::default(),
            power_cut,
            end_of_boots: None,
            has_unreachable_cache: Rc::new(|| false),
        }
    }

    /// An incarnation that has ended may have been running the fence agent.
    pub(super) async fn outwait_agents(&self) {
        if let Some(agent) = &self.fence_agent {
            agent.outwait_runs(None).await;
        }
    }
}

#[derive(Clone, Debug)]
pub struct MemberSettings {
    /// For people to read. It need not be unique.
    pub name: String,
    /// Where it takes calls, on a port of its own choosing.
    pub ip: IpAddr,
    /// How many journal slots the volume has. Every member takes one, and all must agree on this.
    pub slots: u32,
    /// Slots that it cannot use, and at most [`SHUNNED_SLOTS_MAX`](crate::SHUNNED_SLOTS_MAX).
    pub shunned_slots: Vec<u32>,
    /// False for a command, which has no pages in a kernel that only a fence agent could stop.
    pub has_mount: bool,
    /// Says how far its kernel has got with dropping those pages.
    pub sentry: Option<crate::Sentry>,
    /// Its proof that earlier members have left nothing on its machine. Without one, it spares nobody.
    pub origin: Option<Origin>,
    pub timing: Timing,
    pub locks: ClientSettings,
}

impl MemberSettings {
    pub fn new(name: impl Into<String>, ip: IpAddr, slots: u32) -> Self {
        Self {
            name: name.into(),
            ip,
            slots,
            shunned_slots: Vec::new(),
            has_mount: true,
            sentry: None,
            origin: None,
            timing: Timing::default(),
            locks: ClientSettings::default(),
        }
    }
}

/// What trying again cannot mend.
#[derive(Debug, thiserror::Error)]
pub enum JoinError {
    #[error(
        "refusing an old or empty disk: its ledger is at {found}, but the cluster has seen \
         {expected}; attach the right disk, or, to go back to this one on purpose, stop every node \
         and master, empty etcd and run fsck"
    )]
    StaleDisk { found: u64, expected: u64 },
    #[error(
        "refusing an old or empty disk: it has lost writes that it had confirmed to a running \
         node; attach the right disk, or, to go back to this one on purpose, stop every node and \
         master, empty etcd and run fsck"
    )]
    DiskWentBack,
    #[error(
        "refusing an old or empty disk: it has a node in slot {slot}, which the cluster has seen \
         leave; attach the right disk, or, to go back to this one on purpose, stop every node and \
         master, empty etcd and run fsck"
    )]
    MissedLeave { slot: u32 },
    #[error("all {0} journal slots are taken; stop another node, or format with more slots")]
    NoSlot(u32),
    #[error("{0} journal slots are more than the ledger can hold")]
    TooManySlots(u32),
    #[error("it stopped waiting to join")]
    Stopped,
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Listen(#[from] NetError),
    #[error(transparent)]
    WrongLevel(#[from] WrongLevel),
}

impl Member {
    /// Ends an incarnation that is being stopped before its owner is ready for a clean
    /// [`leave`](Self::leave). The others replay its slot, but its key does not outlast it.
    /// The owner must have served nothing under it, so its machine keeps its power.
    pub async fn abandon(&self) {
        self.core.life.masters.broadcast(&ToMaster::ServedNothing);
        self.give_up("it was stopped while it was starting");
        withdraw_key(&*self.core.life.disk, Key(self.incarnation().0)).await;
    }

    /// Waits for as long as the view store, the masters or the disk are away, and for whatever must
    /// be fenced and replayed first.
    pub async fn join(
        environment: &Environment,
        settings: MemberSettings,
    ) -> Result<Rc<Self>, JoinError> {
        Self::join_unless(environment, settings, pending()).await
    }

    /// As [`Self::join`], but it gives up at `stop`. Dropping the future instead would leave its key
    /// on the disk, as a crash does, and the volume would seem to be in use.
    pub async fn join_unless(
        environment: &Environment,
        settings: MemberSettings,
        stop: impl Future<Output = ()>,
    ) -> Result<Rc<Self>, JoinError> {
        let (mut stop, mut backoff) = (pin!(stop), Backoff::new());
        loop {
            let registered = Cell::new(None);
            let outcome = tokio::select! {
                biased;
                () = &mut stop => Err(JoinError::Stopped),
                outcome = Self::try_to_join(environment, &settings, &registered) => outcome,
            };
            if !matches!(outcome, Ok(Some(_)))
                && let Some((disk, key)) = registered.take()
            {
                withdraw_key(&*disk, key).await;
            }
            match outcome {
                Ok(Some(member)) => return Ok(Rc::new(member)),
                Ok(None) | Err(JoinError::Disk(DiskError::Fenced)) => {}
                Err(JoinError::Disk(error @ DiskError::Unreachable(_))) => {
                    tracing::warn!(node = settings.name, %error, "cannot join yet");
                }
                Err(error) => return Err(error),
            }
            backoff.wait().await;
        }
    }

    /// If the machine has members that are being fenced, or an era is beginning, joins for as long as
    /// that takes, to offer its proof.
    ///
    /// Call before the agent is tried: a machine whose power controller has failed may not
    /// mount, but its return must still free its locks.
    pub async fn answer_for_predecessors(
        environment: &Environment,
        settings: &MemberSettings,
        stop: impl Future<Output = ()>,
    ) -> Result<(), JoinError> {
        let mut stop = pin!(stop);
        loop {
            let view = tokio::select! {
                biased;
                () = &mut stop => return Err(JoinError::Stopped),
                view = first_view(&*environment.store, &settings.name) => view?,
            };
            if view.swept && !view.has_to_fence(&settings.name, &view.predecessors_of(settings)) {
                return Ok(());
            }
            let member = Self::join_unless(environment, settings.clone(), &mut stop).await?;
            member.answer_calls_with_nothing();
            let outcome = tokio::select! {
                biased;
                () = &mut stop => Err(JoinError::Stopped),
                () = member.outwait_own_fencing() => Ok(()),
            };
            if member.end_reason().is_none() || outcome.is_err() {
                member.leave().await;
                return outcome;
            }
        }
    }

    /// `None` if the incarnation ended before it had begun.
    async fn try_to_join(
        environment: &Environment,
        settings: &MemberSettings,
        registered: &Cell<Option<(Rc<dyn Disk>, Key)>>,
    ) -> Result<Option<Self>, JoinError> {
        let began = now();
        environment.outwait_agents().await;
        let view = first_view(&*environment.store, &settings.name).await?;

        let disk = (environment.open_disk)().await?;
        if settings.slots > ledger::capacity(&*disk) {
            return Err(JoinError::TooManySlots(settings.slots));
        }
        if let Some(place) = environment.silent_place.get() {
            outwait_silence(&*disk, place, &settings.name).await?;
        }
        refuse_old_disk(environment, &*disk, &view, settings.slots).await?;
        // A new era spares a whole machine on the word of one member there.
        let mut origin = settings.origin;
        if let Some((origin, neighbours)) = origin.as_mut().zip(environment.neighbours.as_ref())
            && !view.swept
            && environment.fence_agent.is_some()
        {
            origin.has_leftovers |= neighbours.has_stranger(&settings.name, view.era).await;
        }
        let incarnation = view.era.incarnation(random());
        registered.set(Some((Rc::clone(&disk), Key(incarnation.0))));
        disk.register(Key(incarnation.0)).await?;
        // A node that was fenced because its flushes stalled stays out until they end.
        if environment.had_troubled_links.get() {
            disk.flush().await?;
        }

        let lease_disk = open_for_lease(environment, &disk, Key(incarnation.0)).await?;

        let listener =
            environment.network.listen(SocketAddr::new(settings.ip, 0), Service::Calls)?;
        let trace_modes = environment.trace.is_some();
        let life = Rc::new(Life {
            incarnation,
            candidate: Candidate {
                name: settings.name.clone(),
                build: Build::this(),
                address: listener.address(),
                lease: settings.timing.lease,
                volume_slots: settings.slots,
                shunned_slots: settings.shunned_slots.clone(),
                has_mount: settings.has_mount,
                sentry: settings.sentry,
                origin,
                predecessors: view.predecessors_of(settings),
            },
            timing: settings.timing,
            environment: environment.clone(),
            owners_disk: Rc::new(HoldableDisk::new(Rc::clone(&disk))),
            disk,
            view: RefCell::new(Rc::new(view)),
            is_anyone_dead: Cell::new(false),
            is_elder: Cell::new(false),
            end_reason: RefCell::new(None),
            changed: Notify::new(),
            news: Notify::new(),
            masters: Masters::new(),
            lease: Lease::new(lease_disk, settings.timing),
            flushes: Flushes::default(),
            notaries: Notaries::default(),
            reach: Reach::default(),
            tasks: Tasks::default(),
        });
        let core = Core::build_on(life, ClientSettings { trace_modes, ..settings.locks });
        // From here on, dropping this future drops the member and so stops its tasks.
        let mut member = Self { core: Rc::clone(&core), slot: 0 };
        core.life.trace(TraceEvent::Join);
        core.follow_masters(&core.life.view());
        core.life.tasks.spawn(Rc::clone(&core).send_pulses());
        core.life.tasks.spawn(Rc::clone(&core).search_for_masters());
        core.life.tasks.spawn(Rc::clone(&core.standing).watch_links());
        if core.life.disk.has_many_servers() {
            core.life.tasks.spawn(Rc::<Life>::clone(&core.life).watch_reach());
        }
        core.life.tasks.spawn(Rc::clone(&core.standing).renew_lease());
        core.life.tasks.spawn(Rc::clone(&core.standing).keep_anchored());
        core.life.tasks.spawn(Rc::clone(&core.standing).keep_syncs_recorded());
        core.life.tasks.spawn(Rc::clone(&core.standing).run_demotes());
        core.life.tasks.spawn(Rc::clone(&core.locking).ring_lock_alarms());
        core.life.tasks.spawn(Rc::clone(&core).accept_peers(listener));

        // Masters that cannot admit this member cannot free its predecessor's slot either.
        let fit = || Build::this().require(core.life.view.borrow().level);
        let is_answered = || {
            core.life.is_over() || fit().is_err() || core.life.view.borrow().is_live(incarnation)
        };
        while timeout(SLOT_PATIENCE, core.life.until(is_answered)).await.is_err() {
            if core.standing.has_troubled_links() || core.life.pace_of_renewals() != Grade::Good {
                tracing::warn!(
                    node = settings.name,
                    "staying out until this node's network is mended"
                );
            } else if core.life.awaits_notaries(&core.life.view()) {
                tracing::warn!(node = settings.name, "{NEEDS_MOST_MASTERS}");
            } else {
                tracing::warn!(node = settings.name, "no master has admitted this node yet");
            }
        }
        fit()?;
        let ready = || core.standing.anchor.epoch().is_some() && !core.life.lease.left().is_zero();
        while timeout(SLOT_PATIENCE, core.life.until(|| core.life.is_over() || ready()))
            .await
            .is_err()
        {
            let view = core.life.view();
            let taken = view.live().filter_map(|(_, entry)| entry.slot);
            let barred: BTreeSet<_> = taken.chain(settings.shunned_slots.clone()).collect();
            if core.life.slot().is_none() && barred.len() >= settings.slots as usize {
                core.standing.give_up("there is no slot for it");
                return Err(JoinError::NoSlot(settings.slots));
            }
            tracing::warn!(node = settings.name, "still joining; `glockworks status` may show why");
        }
        // No hold has asked it to, and it may have been cut off while a snapshot was taken.
        if !core.life.is_over() {
            core.life.disk.learn_of_snapshots().await?;
        }
        let Some(slot) = core.life.slot().filter(|_| !core.life.is_over()) else { return Ok(None) };
        member.slot = slot;
        environment.had_troubled_links.set(false);
        core.locking.become_observed();
        let took_ms = began.elapsed().as_millis();
        tracing::info!(node = settings.name, member = incarnation.0, slot, took_ms, "joined");
        Ok(Some(member))
    }
}

/// A second handle with the same key, or else the first again.
async fn open_for_lease(
    environment: &Environment,
    disk: &Rc<dyn Disk>,
    key: Key,
) -> Result<Rc<dyn Disk>, DiskError> {
    if !disk.can_share_key() {
        return Ok(Rc::clone(disk));
    }
    let second = (environment.open_disk)().await?;
    second.register(key).await?;
    Ok(second)
}

/// Comes before the key is registered, which would already be a change to the wrong disk.
async fn refuse_old_disk(
    environment: &Environment,
    disk: &dyn Disk,
    view: &View,
    slots: u32,
) -> Result<(), JoinError> {
    // The elder keeps the serial up to date, so its record is usually proof enough.
    let found = Ledger::read_only(disk, &[view.elders_slot().unwrap_or(0)]).await?.serial();
    // But the serial does not date the last of a crowd that has left together.
    if found < view.disk_serial || view.members.is_empty() {
        let ledger = Ledger::read(disk, slots).await?;
        let found = ledger.serial_or_copy(disk, view.disk_serial).await?;
        if found < view.disk_serial {
            return Err(JoinError::StaleDisk { found, expected: view.disk_serial });
        }
        if let Some(slot) = ledger.slot_from_the_past(view) {
            return Err(JoinError::MissedLeave { slot });
        }
    }
    if let Some(hindsight) = &environment.hindsight
        && hindsight.has_gone_back(disk, view.era, slots).await?
    {
        return Err(JoinError::DiskWentBack);
    }
    // It only waits, since a member that has outlived the store may yet vouch for the copy. From
    // level 17 the masters' notes tell whether it lacks a sync.
    let is_in_doubt = disk.is_unproven_copy() && view.level < LEVEL_OF_0_8;
    if is_in_doubt && view.swept && !view.members.is_empty() {
        return Err(DiskError::Unreachable(UNPROVEN_COPY.to_owned()).into());
    }
    Ok(())
}

/// A key that has no member is never fenced by anyone else. If the disk is away, it has to stay.
async fn withdraw_key(disk: &dyn Disk, key: Key) {
    // The preemption could overtake a registration that is still on its way.
    let withdrawal = async {
        disk.register(key).await?;
        disk.preempt(key).await
    };
    if timeout(ATTEMPT, withdrawal).await.is_err() {
        tracing::warn!(%key, "the disk does not answer, so a key that was never used stays on it");
    }
}

async fn first_view(store: &dyn ViewStore, node: &str) -> Result<View, WrongLevel> {
    let (mut backoff, mut quiet_until) = (Backoff::new(), now() + ATTEMPT);
    loop {
        let problem = match read_view(store).await {
            Ok(Some(view)) => return Ok(view),
            Err(StoreError::WrongLevel(refusal)) => return Err(refusal),
            Ok(None) => "no master has started".to_owned(),
            Err(error) => error.to_string(),
        };
        if now() >= quiet_until {
            tracing::warn!(node, problem, "cannot join yet");
            quiet_until = now() + SLOT_PATIENCE;
        }
        backoff.wait().await;
    }
}

impl Core {
    fn build_on(life: Rc<Life>, locks: ClientSettings) -> Rc<Self> {
        let health = Health::new(life.environment.had_troubled_links.get());
        let calling = Rc::new(Calling { life: Rc::clone(&life), calls: Calls::default() });
        let locks = Locks::new(Client::new(locks));
        let locking = Rc::new(Locking {
            life: Rc::clone(&life),
            calling: Rc::clone(&calling),
            locks,
            register: Register::default(),
        });
        let (anchor, duties) = (Anchor::default(), Duties::new());
        let standing = Rc::new(Standing {
            life: Rc::clone(&life),
            calling: Rc::clone(&calling),
            locking: Rc::clone(&locking),
            health,
            anchor,
            duties,
        });
        let fencer = Rc::new(Fencer {
            life: Rc::clone(&life),
            locking: Rc::clone(&locking),
            standing: Rc::clone(&standing),
            notices: Notices::default(),
        });
        Rc::new(Self { life, calling, locking, standing, fencer })
    }

    pub(super) async fn leave(self: &Rc<Self>, slot: u32) {
        let vacated = tokio::select! {
            biased;
            () = self.life.until(|| self.life.is_over()) => return,
            vacated = self.vacate(slot) => vacated,
            () = sleep(LEAVE_PATIENCE) => Err("its locks or the disk kept it from leaving".into()),
        };
        match vacated {
            Ok(anchored_epoch) => self.life.masters.wish.set(Wish::Leave { anchored_epoch }),
            Err(reason) => return self.standing.give_up(&reason),
        }
        self.standing.send_pulse();
        let seen = self.await_removal().await;
        if !self.life.is_over() {
            tracing::info!(
                node = self.life.candidate.name,
                member = self.life.incarnation.0,
                seen,
                "left"
            );
            self.standing.stop("it left");
        }
    }

    /// Masters remember the wish, so it need not outwait a store that has no quorum. But they must
    /// have read it: it comes after every release, and what a process leaves unsent is lost.
    async fn await_removal(&self) -> bool {
        let is_gone =
            || self.life.is_over() || !self.life.view.borrow().is_live(self.life.incarnation);
        let (deadline, mut patience) = (now() + FAREWELL_PATIENCE, NODE_SILENCE / 2);
        while timeout(patience, self.life.until(is_gone)).await.is_err() {
            if !self.life.masters.awaits_farewell() || now() >= deadline {
                // They may have read it only just now, and gather leaves for a moment.
                return timeout(PULSE, self.life.until(is_gone)).await.is_ok();
            }
            patience = PULSE;
        }
        true
    }

    /// Returns the epoch that it wrote in the ledger.
    async fn vacate(self: &Rc<Self>, slot: u32) -> Result<u64, String> {
        self.locking.release_all().await;
        // While this stalls, only the renewals show that it has not lost the disk.
        self.life.disk.flush().await.map_err(|error| error.to_string())?;
        self.life.lease.revoke();
        let record =
            self.standing.write_own_record(slot, Use::Free).await.map_err(|it| it.to_string())?;
        self.life.trace(TraceEvent::Leave);
        // This also stops any replay that it had in hand, which then goes to another.
        self.fencer.abandon_duties().await;
        self.life
            .disk
            .preempt(Key(self.life.incarnation.0))
            .await
            .map_err(|error| error.to_string())?;
        self.fencer.sign_off(slot).await;
        Ok(record.view.epoch)
    }
}
