//! `snapshot serve`: shows the scheduled snapshots to this machine's users.
//!
//! Each is mounted as by `snapshot mount`, when somebody first goes into it. Until then, and once all
//! have been left alone for a while, this process does nothing and has no connection.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use glockworks_machine::linux::automount::{self, Catalogue};
use glockworks_runtime::{Instant, block_on, now, sleep, spawn};
use nix::errno::Errno;
use nix::mount::{MntFlags, umount2};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Mutex;

use super::aside;
use super::schedule::{Scheduled, name_of, stamp};
use crate::config::{Config, ConfigArgument};
use crate::local::mounts;
use crate::{ownership, roles};

/// How long a list is believed, and so how often one is read while any snapshot is mounted.
const FRESHNESS: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// An empty folder on this machine's own disk
    #[arg(value_name = "FOLDER")]
    folder: PathBuf,
    /// Unmount a snapshot that nobody has used for this long
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = humantime::parse_duration)]
    idle: Duration,
}

/// Those of the whole scheduled snapshots.
type Times = Result<BTreeSet<u64>, Errno>;

struct Server {
    config: Config,
    /// Has the mounts. It lies beside the served folder.
    depot: PathBuf,
    latest_list: Mutex<Option<(Instant, Times)>>,
    /// By the snapshot's time. Whoever mounts or unmounts it has the lock.
    places: RefCell<BTreeMap<u64, Rc<Mutex<Option<Mounted>>>>>,
}

struct Mounted {
    daemon: Child,
    path: PathBuf,
    last_use: Instant,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    // Every user must be able to pass through the folders that this makes.
    nix::sys::stat::umask(nix::sys::stat::Mode::from_bits_truncate(0o022));
    let (folder, depot, _lock) = take_over(&arguments.folder)?;
    crate::logging::start("warn");
    let (latest_list, places) = Default::default();
    let server = Rc::new(Server { config, depot, latest_list, places });
    block_on(async {
        // A machine that cannot have them is told so now.
        Scheduled::list(&server.config).await?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        // A signal must not cut an unmounting short.
        spawn(Rc::clone(&server).tidy(arguments.idle));
        let served = tokio::select! {
            served = automount::serve(&folder, Rc::clone(&server)) => served,
            _ = terminate.recv() => Ok(()),
            _ = interrupt.recv() => Ok(()),
        };
        unmount_index(&folder)?;
        for place in server.places.take().into_values() {
            end(&mut *place.lock().await).await;
        }
        served.with_context(|| format!("cannot serve {}", folder.display()))
    })
}

/// Clears away what a killed predecessor has left. Returns the folder, the depot and a lock on that.
fn take_over(folder: &Path) -> Result<(PathBuf, PathBuf, File)> {
    let name = folder.display();
    // A slash at the end would have a dead predecessor's mount asked if it is a folder.
    let folder = folder.components().as_path();
    let served = mounts::of_type(automount::TYPE)?;
    let is_served = glockworks_mount::resolve(folder).is_ok_and(|it| served.contains(&it));
    if !is_served {
        roles::node::check_mount_point(folder)?;
    }
    let folder = glockworks_mount::resolve(folder)?;
    if !is_served {
        ensure!(
            !mounts::all()?.iter().any(|mount| folder.starts_with(mount))
                && fs::read_dir(&folder)?.next().is_none(),
            "{name} will not do; name an empty folder on this machine's own disk, such as /mnt/snapshots"
        );
    }
    let last = folder.file_name().context("name a folder")?;
    let depot = folder.with_file_name(format!(".{}-mounted", last.display()));
    ownership::require_trusted_ancestors(&depot)?;
    // Whoever can read it can take its lock. Earlier releases let everybody.
    ownership::create_folder(&depot, 0o711)?;
    fs::set_permissions(&depot, Permissions::from_mode(0o711))?;
    let lock = File::open(&depot)?;
    ensure!(lock.try_lock().is_ok(), "{name} is being served already");
    unmount_index(&folder)?;
    for entry in fs::read_dir(&depot)? {
        clear(&entry?.path())?;
    }
    Ok((folder, depot, lock))
}

fn unmount_index(folder: &Path) -> Result<()> {
    if mounts::of_type(automount::TYPE)?.iter().any(|mount| mount == folder) {
        umount2(folder, MntFlags::MNT_FORCE | MntFlags::MNT_DETACH)?;
    }
    Ok(())
}

/// Whoever is still in the mount gets errors. The bare folder would look like a snapshot of nothing.
fn clear(path: &Path) -> Result<()> {
    mounts::force_off(&[path.to_owned()])?;
    glockworks_mount::forget_mount_point(path);
    fs::remove_dir(path).with_context(|| format!("cannot remove {}", path.display()))
}

async fn end(place: &mut Option<Mounted>) {
    let Some(Mounted { mut daemon, path, .. }) = place.take() else { return };
    let ending = aside(move || {
        let cleared = clear(&path);
        // It has nothing to write.
        daemon.kill().and_then(|()| daemon.wait()).map_err(anyhow::Error::from).and(cleared)
    });
    let _is_logged = ending.await.map_err(log);
}

fn log(error: anyhow::Error) -> Errno {
    tracing::warn!("{error:#}");
    Errno::EIO
}

impl Mounted {
    fn has_died(&mut self) -> bool {
        !matches!(self.daemon.try_wait(), Ok(None))
    }
}

impl Server {
    async fn times(&self) -> Times {
        let mut latest = self.latest_list.lock().await;
        if let Some((_, times)) = latest.as_ref().filter(|(read, _)| read.elapsed() < FRESHNESS) {
            return times.clone();
        }
        let times = Scheduled::list(&self.config).await.map(|it| it.whole).map_err(log);
        *latest = Some((now(), times.clone()));
        times
    }

    async fn mount(&self, time: u64) -> Result<Mounted> {
        let (config, name) = (self.config.clone(), name_of(time));
        let path = self.depot.join(stamp(time));
        aside(move || {
            fs::create_dir_all(&path)?;
            let started = super::mount::start_daemon(&config, &name, &path, Stdio::inherit());
            match started.and_then(|it| it.with_context(|| format!("cannot mount {name}"))) {
                Ok(daemon) => Ok((daemon, path)),
                Err(error) => clear(&path).and(Err(error)),
            }
        })
        .await
        .map(|(daemon, path)| Mounted { daemon, path, last_use: now() })
    }

    /// A withdrawn snapshot is taken from its readers: one forgotten shell must not fill the disk.
    async fn tidy(self: Rc<Self>, idle: Duration) {
        loop {
            sleep(FRESHNESS).await;
            let places = self.places.borrow().clone();
            for (time, place) in places {
                let is_withdrawn = self.times().await.is_ok_and(|times| !times.contains(&time));
                let Ok(mut place) = place.try_lock() else { continue };
                let Some(mounted) = &mut *place else { continue };
                let path = mounted.path.clone();
                // The kernel refuses while anybody has a file open there, or works in a folder.
                let unmount = || aside(move || umount2(&path, MntFlags::empty()).is_ok());
                if is_withdrawn
                    || mounted.has_died()
                    || mounted.last_use.elapsed() >= idle && unmount().await
                {
                    end(&mut place).await;
                }
            }
            self.places.borrow_mut().retain(|_, place| {
                Rc::strong_count(place) > 1 || place.try_lock().is_ok_and(|it| it.is_some())
            });
        }
    }
}

impl Catalogue for Server {
    async fn list(&self) -> Result<Vec<(u64, String)>, Errno> {
        Ok(self.times().await?.into_iter().map(|time| (time, stamp(time))).collect())
    }

    async fn reach(&self, time: u64) -> Result<PathBuf, Errno> {
        let place = Rc::clone(self.places.borrow_mut().entry(time).or_default());
        let mut place = place.lock().await;
        if place.as_mut().is_some_and(Mounted::has_died) {
            end(&mut place).await;
        }
        let mounted = match &mut *place {
            Some(mounted) => mounted,
            None => place.insert(self.mount(time).await.map_err(log)?),
        };
        mounted.last_use = now();
        Ok(mounted.path.clone())
    }
}
