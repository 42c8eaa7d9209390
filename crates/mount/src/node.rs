//! A node's life: one mount, and as many incarnations as it takes.

use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use glockworks_cluster::{
    AgentRefusal, Environment, JoinError, Member, MemberSettings, RecordLocks, SHUNNED_SLOTS_MAX,
    Silences,
};
use glockworks_fs::interface::{Error, Operations};
use glockworks_fs::{Filesystem, StartError};
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::linux::starvation::{self, Reliever, Report};
use glockworks_runtime::{Tasks, now, sleep, timeout};
use rustc_hash::FxHashSet;
use tokio::signal::unix::{SignalKind, signal};

use crate::cache::KernelCache;
use crate::{Ended, FileServer, Membership, Mount, MountError, MountSettings, publishing};

/// Of the node's memory: once for data read ahead, once for the backlog, and once for the kernel's
/// dirty pages, which it may hand us all at once.
const BUFFER_SHARE: u64 = 16;
/// A recall that stands still for this long may be waiting for a program that gets no processor.
const SUSPICIOUS_STALL: Duration = Duration::from_millis(400);
/// A stall that a starved program causes is no hang, and must be excused well before it is blamed.
const EXCUSED_STALL: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// In an unmount, the kernel lets go of the mount just after it has ended the connection.
const UNMOUNT_PATIENCE: Duration = Duration::from_secs(1);
/// For a node that is stopped while it joins, to finish that and then leave. A member that just
/// vanishes, or was fenced and has not come back, costs its machine the power, or keeps its locks.
const JOINING_PATIENCE: Duration = Duration::from_secs(5);
const TRIAL_PAUSE: Duration = Duration::from_secs(3);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct NodeSettings {
    pub cluster_id: u128,
    pub member: MemberSettings,
    pub filesystem: glockworks_fs::Settings,
    pub mount: MountSettings,
    /// Whether to wait for good, in place of failing, while the fence agent cannot give a status.
    pub awaits_controller: bool,
    /// Makes it a gateway's mount.
    pub file_server: Option<Rc<FileServer>>,
    /// The device that resets this machine if it has no lease and its kernel is not clean.
    pub watchdog: Option<PathBuf>,
}

/// Joins, mounts and serves, and rejoins whenever the node is fenced. Stops cleanly on `SIGTERM`,
/// `SIGINT`, `SIGHUP` or an unmount. Call on the main thread.
// A future's code is generated in the crate that polls it. Boxed here, the node is compiled once.
#[inline(never)]
pub fn run(
    environment: &Environment,
    settings: NodeSettings,
) -> LocalBoxFuture<'_, Result<(), MountError>> {
    Box::pin(live(environment, settings))
}

async fn live(environment: &Environment, mut settings: NodeSettings) -> Result<(), MountError> {
    settings.member.locks.max_cached_locks = settings.filesystem.cached_locks();
    let mut terminate = signal(SignalKind::terminate()).map_err(MountError::Signals)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(MountError::Signals)?;
    // At a shutdown, systemd sends this to a login's processes just after `SIGTERM`.
    let mut hangup = signal(SignalKind::hangup()).map_err(MountError::Signals)?;
    let buffer_bytes = settings.filesystem.memory_bytes / BUFFER_SHARE;
    let mut mount = Mount::prepare(
        settings.mount.clone(),
        settings.member.ip,
        settings.member.origin.map(|it| (settings.cluster_id, it)),
        buffer_bytes,
    )
    .await?;
    let succession = Rc::clone(&mount.succession);
    let stop = async move {
        tokio::select! {
            biased;
            _ = hangup.recv() => {}
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
            () = succession.withdrawn() => {}
        }
    };
    let (stop, ip) = (stop.shared(), settings.member.ip);
    let stop_joining = async {
        stop.clone().await;
        // On one machine, its neighbours can see for themselves.
        if environment.fence_agent.is_some() || !ip.is_loopback() {
            sleep(JOINING_PATIENCE).await;
        }
    };
    let stop_joining = stop_joining.shared();

    settings.member.sentry = mount.cache().gateway.link.sentry();
    if let Some(server) = settings.file_server.clone() {
        mount.cache().gateway.callers.file_server.get_or_init(|| server);
    }
    mount.report_to(&environment.observer);
    let leftovers = Rc::clone(&mount.leftovers);
    let has_unreachable_cache = Rc::new(move || leftovers.has_unreachable_cache());
    let watchdog = match &settings.watchdog {
        Some(device) => mount.start_watchdog(device, &environment.observer).await?,
        None => None,
    };
    let environment = &Environment { has_unreachable_cache, watchdog, ..environment.clone() };
    let has_power_switch = environment.fence_agent.as_ref().is_some_and(|it| it.cuts_power());
    let serve = async {
        settings.member.origin = mount.leftovers.origin();
        if !is_fit_to_mount(environment, &settings, stop.clone(), stop_joining.clone()).await? {
            return Ok(());
        }
        loop {
            settings.member.origin = mount.leftovers.origin();
            let node = Incarnation::begin(environment, &settings, &mount, stop_joining.clone());
            let Some(node) = node.await? else { return Ok(()) };
            if let Some(server) = &settings.file_server
                && let Err(refusal) = publishing::take_side(&node, server, stop.clone()).await
            {
                let _has_served_nothing = node.leave().await;
                return Err(refusal);
            }
            let (relief, filesystem) = (Tasks::default(), node.filesystem.clone());
            relief.spawn(relieve_the_starved(filesystem.clone(), mount.cache()));
            relief.spawn(show_life(Rc::clone(&node.member), mount.cache()));
            let can_be_asked = mount
                .leftovers
                .note_member(
                    settings.cluster_id,
                    &settings.member.name,
                    node.member.incarnation(),
                    has_power_switch,
                )
                .map_err(|source| MountError::Mount {
                    path: settings.mount.mount_point.clone(),
                    source,
                })?;
            mount.cache().is_proof_awaited.set(can_be_asked);
            match mount.serve(filesystem, &node, stop.clone()).await? {
                Ended::Stopped => return Ok(()),
                Ended::Fenced if node.was_aborted().await => return Err(MountError::Aborted),
                Ended::Fenced => {
                    let reason = node.member.end_reason();
                    tracing::warn!(reason, "fenced; dropped every cache, and joining again");
                    if node.member.was_fenced_for_keeping_a_lock()
                        || node.filesystem.gave_up_as_hung()
                    {
                        tokio::select! {
                            biased;
                            () = stop.clone() => return Ok(()),
                            () = outwait_stuck_recalls(&mount) => {}
                        }
                    }
                }
            }
        }
    };
    let outcome = serve.await;
    mount.cache().gateway.callers.file_server.get().inspect(|it| it.group.end());
    match outcome {
        Ok(()) => mount.close().await,
        Err(_) => mount.fail().await,
    }
    outcome
}

/// Fails if this machine could not be fenced. False if the node was stopped first.
async fn is_fit_to_mount(
    environment: &Environment,
    settings: &NodeSettings,
    stop: impl Future<Output = ()>,
    stop_joining: impl Future<Output = ()>,
) -> Result<bool, MountError> {
    let Some(agent) = &environment.fence_agent else { return Ok(true) };
    match Member::answer_for_predecessors(environment, &settings.member, stop_joining).await {
        Err(JoinError::Stopped) => return Ok(false),
        outcome => outcome?,
    }
    let trial = async {
        loop {
            match agent.try_out(&settings.member.name).await {
                Err(error @ AgentRefusal::NoStatus { .. }) if settings.awaits_controller => {
                    tracing::error!(%error, "cannot mount yet");
                    sleep(TRIAL_PAUSE).await;
                }
                verdict => return verdict,
            }
        }
    };
    tokio::select! {
        biased;
        () = stop => Ok(false),
        verdict = trial => Ok(verdict.map(|()| true)?),
    }
}

/// Lets the sentry say whether the member lives.
async fn show_life(member: Rc<Member>, cache: Rc<KernelCache>) {
    cache.gateway.link.publish_member(Some(member.incarnation()));
    member.fenced().await;
    cache.gateway.link.publish_member(None);
}

/// Runs for as long as its incarnation.
async fn relieve_the_starved(filesystem: Filesystem, cache: Rc<KernelCache>) {
    let (reliever, mut earlier) = (Reliever::start(), FxHashSet::default());
    loop {
        let (answered, stall) = (cache.gateway.callers.take_answered(), filesystem.longest_stall());
        if stall >= EXCUSED_STALL && reliever.has_found_a_cause() {
            tracing::warn!(
                "a starved program holds up other nodes; does its cgroup allow real time?"
            );
            cache.pages.excuse_recalls();
        }
        let report = Report {
            silent: earlier.difference(&answered).copied().collect(),
            late: cache.take_late_threads(),
            is_held_up: stall >= SUSPICIOUS_STALL || cache.metadata.names.has_stragglers(),
            is_idle: answered.is_empty() && stall.is_zero(),
        };
        reliever.tell(report).await;
        earlier = answered;
        sleep(starvation::ROUND).await;
    }
}

/// They would hang the next incarnation too, and each time cost the others a fencing.
async fn outwait_stuck_recalls(mount: &Mount) {
    let (stuck, mut complain_at) = (Lane::Recall.backlog(), now() + RETRY_PAUSE);
    while stuck() > 0 {
        if now() >= complain_at {
            // A recall may by now be waiting only for a page or a directory that a call has locked,
            // while that call waits for this node to join again.
            mount.refuse_calls();
            tracing::error!(
                calls = stuck(),
                "staying out until the kernel answers; reboot if it lasts"
            );
            complain_at = now() + COMPLAINT_INTERVAL;
        }
        sleep(RETRY_PAUSE / 10).await;
    }
}

pub struct Incarnation {
    pub member: Rc<Member>,
    pub filesystem: Filesystem,
}

impl Incarnation {
    /// `None` if it was stopped first.
    async fn begin(
        environment: &Environment,
        settings: &NodeSettings,
        mount: &Mount,
        stop: impl Future<Output = ()> + Clone,
    ) -> Result<Option<Self>, MountError> {
        let mut member_settings = settings.member.clone();
        loop {
            let joining = Member::join_unless(environment, member_settings.clone(), stop.clone());
            let member = match joining.await {
                Err(JoinError::Stopped) => return Ok(None),
                joined => joined?,
            };
            let start = async {
                Filesystem::fence_tools(&member).await?;
                let filesystem =
                    Filesystem::start(Rc::clone(&member), mount.upper_cache(), settings.filesystem)
                        .await?;
                // Only now, so that it answers other nodes meanwhile.
                member.outwait_own_fencing().await;
                Ok(filesystem)
            };
            let started = tokio::select! {
                biased;
                started = start => Some(started),
                () = stop.clone() => None,
            };
            let error = match started {
                Some(Ok(filesystem)) => return Ok(Some(Self { member, filesystem })),
                Some(Err(error)) => error,
                None => {
                    member.abandon().await;
                    return Ok(None);
                }
            };
            if let StartError::DamagedSlot { slot, .. } = error
                && member_settings.shunned_slots.len() < SHUNNED_SLOTS_MAX
            {
                tracing::error!(%error, "joining again, for another slot");
                member_settings.shunned_slots.push(slot);
                member.leave().await;
                continue;
            }
            let may_pass = matches!(
                error,
                StartError::Failed(Error::Unavailable(_) | Error::Unreadable { .. })
            );
            if !may_pass && member.end_reason().is_none() {
                member.leave().await;
                return Err(error.into());
            }
            member.give_up(&format!("cannot start the file system: {error}"));
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn was_aborted(&self) -> bool {
        timeout(UNMOUNT_PATIENCE, self.member.outwait_unreachable_cache()).await.is_err()
    }
}

impl Membership for Incarnation {
    fn lease_left(&self) -> Duration {
        self.member.lease_left()
    }

    async fn lease_extended(&self) {
        self.member.lease_extended().await;
    }

    fn silences(&self) -> Silences {
        self.member.silences()
    }

    fn is_hard(&self) -> bool {
        self.member.is_hard()
    }

    fn records(&self) -> RecordLocks {
        self.member.records()
    }

    async fn fenced(&self) {
        self.member.fenced().await;
    }

    async fn leave(&self) -> Result<(), MountError> {
        if self.was_aborted().await {
            // A stop would give the locks back. They must stay until the machine has no power.
            let synced = self.filesystem.sync_all().await;
            self.member.give_up("its mount was aborted");
            return Err(synced.map_or_else(MountError::Stop, |()| MountError::Aborted));
        }
        self.filesystem.stop().await.map_err(MountError::Stop)
    }

    fn abandon(&self) {
        self.filesystem.abandon();
    }
}
