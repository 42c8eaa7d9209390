//! One mount, from before the node's first incarnation until after its last.

use std::cell::RefCell;
use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Child;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use glockworks_cluster::RecordLocks;
use glockworks_cluster::observer::Observer;
use glockworks_fs::interface::{Error, Operations, UpperCache};
use glockworks_runtime::{now, sleep, timeout, when_woken};
use nix::errno::Errno;

use crate::cache::KernelCache;
use crate::kernel::{Device, handshake, mount_table, tuning};
use crate::machine::{Linux, Machine, Requests, blocking};
use crate::session::{Deadlines, Handles, Session};
use crate::supervisor::{self, LEASE_MARGIN, Link};
use crate::{MountError, Restrictions, identify};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// How often to look at a lease that is short or has lapsed.
const ANXIOUS_INTERVAL: Duration = Duration::from_millis(20);
/// Time for the supervisor of a daemon that has just died to free its mount.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(3);
const WIND_DOWN_LIMIT: Duration = Duration::from_secs(60);

/// What the mount needs of one incarnation of a node, besides its file system.
#[expect(async_fn_in_trait, reason = "a node is one thread, so no future needs to be Send")]
pub trait Membership {
    fn lease_left(&self) -> Duration;

    fn records(&self) -> RecordLocks;

    /// Ends when this incarnation is over.
    async fn fenced(&self);

    /// Writes everything back and leaves the cluster.
    async fn leave(&self) -> Result<(), MountError>;

    /// Drops everything, after fencing.
    fn abandon(&self);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ended {
    /// The kernel's caches are empty, and its calls are held for the next incarnation.
    Fenced,
    /// The incarnation has left cleanly, and the file system is unmounted.
    Stopped,
}

#[derive(Clone, Debug)]
pub struct MountSettings {
    pub mount_point: PathBuf,
    /// What the mount table shows as the device.
    pub source: String,
    pub restrictions: Restrictions,
    /// Called once, when programs can use the mount.
    pub on_mounted: fn(),
    /// The arguments with which this program calls [`crate::supervise`].
    pub supervisor_arguments: Vec<OsString>,
}

pub struct Mount {
    mount_point: PathBuf,
    source: String,
    restrictions: Restrictions,
    on_mounted: fn(),
    device: Device,
    supervisor: Child,
    cache: Rc<KernelCache>,
    handles: Rc<RefCell<Handles>>,
    deadlines: Rc<Deadlines>,
    observer: Rc<Observer>,
    dirty_bytes: u64,
    /// The connection of a dead mount, which stays until this one is ready to take its place.
    predecessor: Option<u64>,
    mounted: Option<Mounted>,
}

struct Mounted {
    served: mount_table::Served,
    reader: Requests,
}

impl Mount {
    /// Starts the supervisor, but mounts nothing yet. Call on a thread that lives as long as the
    /// process: the supervisor takes that thread's end for the daemon's.
    ///
    /// The kernel's dirty pages are limited to `buffer_bytes`, and so is the data read ahead.
    pub async fn prepare(settings: MountSettings, buffer_bytes: u64) -> Result<Self, MountError> {
        let MountSettings { mount_point, source, restrictions, on_mounted, supervisor_arguments } =
            settings;
        let mount_point = mount_point.as_path();
        let failed = |source| MountError::Mount { path: mount_point.into(), source };
        let mount_point = resolve(mount_point).map_err(failed)?;
        let predecessor = dead_predecessor(&mount_point).await.map_err(failed)?;
        tuning::join_the_writeback_path();
        let device = Device::open().map_err(MountError::Device)?;
        let (supervisor, socket) =
            supervisor::start(&supervisor_arguments).map_err(MountError::Supervisor)?;
        let machine: Rc<dyn Machine> = Rc::new(Linux::new(device.clone(), &mount_point));
        let link =
            Link::new(Rc::clone(&machine), &device, socket).map_err(MountError::Supervisor)?;
        let cache = KernelCache::new(machine, link, buffer_bytes);
        Ok(Self {
            mount_point,
            source,
            restrictions,
            on_mounted,
            device,
            supervisor,
            cache,
            handles: Rc::default(),
            deadlines: Rc::default(),
            observer: Rc::default(),
            dirty_bytes: buffer_bytes,
            predecessor,
            mounted: None,
        })
    }

    pub fn report_to(&mut self, observer: &Rc<Observer>) {
        observer.identify_with(identify::identifier(self.mount_point.clone(), self.cache.clone()));
        self.observer = Rc::clone(observer);
    }

    pub fn upper_cache(&self) -> Rc<dyn UpperCache> {
        self.cache.clone()
    }

    /// Serves one incarnation, until it is fenced, or `stop` ends, or somebody unmounts.
    pub async fn serve(
        &mut self,
        filesystem: impl Operations,
        membership: &impl Membership,
        stop: impl Future<Output = ()>,
    ) -> Result<Ended, MountError> {
        let session = Session::new(
            filesystem,
            membership.records(),
            Rc::clone(&self.cache),
            Rc::clone(&self.handles),
            Rc::clone(&self.deadlines),
            Rc::clone(&self.observer),
        );
        let link = self.cache.link.clone();
        if self.mounted.is_none() {
            link.publish_lease(|| membership.lease_left());
            let mounted = self.mount().await;
            let path = self.mount_point.clone();
            self.mounted = Some(mounted.map_err(|source| MountError::Mount { path, source })?);
        }
        let outcome = tokio::select! {
            biased;
            never = when_woken(keep_house(&session, &link, membership)) => match never {},
            never = when_woken(session.keep_deadlines()) => match never {},
            outcome = self.serve_until(&session, membership, stop) => outcome,
        };
        session.abandon();
        if let Ok(Ended::Fenced) = outcome {
            membership.abandon();
            session.collect_losses();
            self.cache.guard_against_all_awaited();
            self.cache.let_all_absences_lapse();
            tokio::select! {
                biased;
                () = link.purge() => self.cache.all_pages_gone(),
                () = link.gone() => return Err(MountError::SupervisorGone),
            }
        }
        outcome
    }

    /// Frees whatever is left of the mount. Calls on files that are still open fail from now on.
    pub async fn close(self) {
        self.end(mount_table::abort).await;
    }

    /// As [`Self::close`], for a node that has failed: its paths give errors until the next mount.
    pub async fn fail(self) {
        self.end(mount_table::sever).await;
    }

    async fn end(mut self, end_mount: fn(&Path, u64) -> io::Result<()>) {
        self.cache.link.dismiss();
        let _abort_regardless = timeout(PREDECESSOR_PATIENCE, self.cache.link.gone()).await;
        if let Some(Mounted { served, .. }) = self.mounted.take() {
            let _already_gone = end_mount(&self.mount_point, served.connection);
        }
        let _stuck_or_reaped =
            timeout(PREDECESSOR_PATIENCE, blocking::start(move || self.supervisor.wait())).await;
    }

    async fn mount(&self) -> io::Result<Mounted> {
        let device = &self.device;
        if let Some(dead) = self.predecessor {
            mount_table::abort(&self.mount_point, dead)?;
        }
        let served =
            mount_table::mount(device, &self.source, &self.mount_point, self.restrictions)?;
        let connection = served.connection;
        let mut reader = self.cache.machine.requests();
        let kernel =
            handshake::answer(&*self.cache.machine, reader.next().await.ok_or(Errno::ENODEV)??)?;
        if !kernel.maps_direct_handles {
            tracing::warn!(
                "shared writable mappings will be refused; they need Linux 6.6 or newer"
            );
        }
        tuning::limit_dirty_bytes(connection, self.dirty_bytes);
        self.cache.kernel.set(kernel);
        self.cache.link.watch(&self.mount_point, connection).await;
        (self.on_mounted)();
        Ok(Mounted { served, reader })
    }

    async fn serve_until<F: Operations>(
        &mut self,
        session: &Rc<Session<F>>,
        membership: &impl Membership,
        stop: impl Future<Output = ()>,
    ) -> Result<Ended, MountError> {
        let Mounted { served, reader } = self.mounted.as_mut().expect("`serve` has mounted");
        let link = &self.cache.link;
        let mut serving = pin!(serve_requests(reader, session, link, membership));
        let (mut unmounted, mut outcome) = (false, Ok(Ended::Stopped));
        tokio::select! {
            biased;
            () = when_woken(membership.fenced()) => return Ok(Ended::Fenced),
            () = when_woken(stop) => {}
            () = when_woken(link.gone()) => outcome = Err(MountError::SupervisorGone),
            () = &mut serving => unmounted = true,
        }

        tracing::info!("unmounting");
        let (mount_point, connection) = (self.mount_point.clone(), served.connection);
        let was_asked = outcome.is_ok();
        let leave = async {
            let detach = move || was_asked.then(|| mount_table::detach(&mount_point, connection));
            served.anchor = blocking::start(detach).await.and_then(|anchor| anchor.ok()?);
            tokio::select! {
                biased;
                () = membership.fenced() => return Err(MountError::Stop(Error::Fenced)),
                () = session.wind_down() => {}
            }
            membership.leave().await
        };
        let mut leave = pin!(timeout(WIND_DOWN_LIMIT, leave));
        loop {
            tokio::select! {
                biased;
                left = &mut leave => return left.or(Err(MountError::StopTimedOut))?.and(outcome),
                () = &mut serving, if !unmounted => unmounted = true,
            }
        }
    }
}

/// Ends when the file system has been unmounted.
async fn serve_requests<F: Operations>(
    reader: &mut Requests,
    session: &Rc<Session<F>>,
    link: &Link,
    membership: &impl Membership,
) {
    session.reopen_files().await;
    loop {
        tokio::select! {
            biased;
            () = when_woken(link.covering()) => {}
            outcome = dispatch_requests(reader, session, link) => if outcome.is_err() { return },
        }
        while membership.lease_left() < 2 * LEASE_MARGIN {
            sleep(ANXIOUS_INTERVAL).await;
        }
        link.publish_lease(|| membership.lease_left());
        link.take_back().await;
        session.store_kept_pages().await;
        if link.take_refusal() {
            session.end_lock_calls().await;
        }
        link.resume().into_iter().for_each(|request| session.dispatch(request));
        tracing::info!("serving calls again");
    }
}

/// Ends well when the supervisor has taken over.
async fn dispatch_requests<F: Operations>(
    reader: &mut Requests,
    session: &Rc<Session<F>>,
    link: &Link,
) -> Result<(), Errno> {
    loop {
        let request = reader.next().await.ok_or(Errno::ENODEV)??;
        // The supervisor may have taken earlier requests, which this one must not overtake.
        if link.is_covering() {
            link.pass_on(&request);
            return Ok(());
        }
        session.dispatch(request);
    }
}

async fn keep_house<F: Operations>(
    session: &Session<F>,
    link: &Link,
    membership: &impl Membership,
) -> Infallible {
    let mut swept = now();
    loop {
        let calm = membership.lease_left().saturating_sub(LEASE_MARGIN);
        if !calm.is_zero() {
            link.publish_lease(|| membership.lease_left());
        }
        if !calm.is_zero() && swept.elapsed() >= SWEEP_INTERVAL {
            swept = now();
            session.sweep();
        }
        sleep((calm / 4).clamp(ANXIOUS_INTERVAL, SWEEP_INTERVAL)).await;
    }
}

/// The path as the mount table spells it, found without touching what may be mounted there.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    if let (Some(parent), Some(name)) = (path.parent(), path.file_name()) {
        let path = parent.canonicalize()?.join(name);
        if mount_table::connection_at(&path)?.is_some() {
            return Ok(path);
        }
    }
    path.canonicalize()
}

/// Finds the mount that a dead node has left, and refuses a live one.
async fn dead_predecessor(mount_point: &Path) -> io::Result<Option<u64>> {
    let started = now();
    while let Some(connection) = mount_table::connection_at(mount_point)? {
        if started.elapsed() > PREDECESSOR_PATIENCE {
            return Err(io::Error::other("a node is already mounted there; stop it first"));
        }
        let path = mount_point.to_owned();
        let probe = blocking::start(move || nix::sys::statvfs::statvfs(&path));
        match timeout(PREDECESSOR_PATIENCE, probe).await {
            Ok(Err(Errno::ENOTCONN)) => return Ok(Some(connection)),
            _ => sleep(ANXIOUS_INTERVAL).await,
        }
    }
    Ok(None)
}
