//! Snapshots that a configured command takes, each in a folder of its own.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use glockworks_disk::{DeviceClient, StoreClient};
use glockworks_runtime::{now, sleep};
use glockworks_store::StoreSettings;

use super::hold::while_held;
use super::{Listed, Opened, Refusal, aside};
use crate::config::Config;
use crate::{ownership, roles};

/// The copy, or a link to it.
const DISK: &str = "disk";
/// Made once the copy is known to be of one instant, and durable.
const WHOLE: &str = "whole";
const COPY_FOLDER: &str = r#"cp --archive --dereference --reflink=auto "$SOURCE" "$TARGET""#;
/// A mount's process ends a moment after `umount` has returned.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);
const LOCK_POLL: Duration = Duration::from_millis(20);

fn root(config: &Config) -> Result<PathBuf> {
    if let Some(store) = &config.store {
        let ip = store.address.ip();
        ensure!(roles::is_here(store.address), "run this on the store's machine, {ip}");
    }
    Ok(config.folder.join(&config.snapshots.folder))
}

pub async fn create(config: &Config, name: &str) -> Result<Duration> {
    let script = match (config.snapshots.create.as_str(), &config.store) {
        ("", Some(_)) => COPY_FOLDER,
        (script, _) => script,
    };
    ensure!(
        !script.is_empty(),
        "only the array can copy a device; give its command as `create` under [snapshots]"
    );
    let root = root(config)?;
    ownership::create_folder(&root, 0o700)?;
    crate::system::keep_new_files_private();
    fs::create_dir(root.join(name)).map_err(|error| match error.kind() {
        ErrorKind::AlreadyExists => Refusal::Taken(name.to_owned()).into(),
        _ => anyhow!("cannot create a folder in {}: {error}", root.display()),
    })?;
    let snapshot = Folder::lock(config, name).await?;
    let taken = snapshot.take(script).await;
    if taken.is_err()
        && let Err(error) = snapshot.remove().await
    {
        eprintln!("The unfinished snapshot {name} is left: {error:#}.");
    }
    taken.context("no snapshot was taken")
}

pub fn list(config: &Config) -> Result<Vec<Listed>> {
    let root = root(config)?;
    let entries = match fs::read_dir(&root) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.with_context(|| format!("cannot read {}", root.display()))?,
    };
    let listed = |entry: fs::DirEntry| {
        let name =
            super::name(entry.file_name().to_str()?).ok().filter(|_| is_ours(&entry.path()))?;
        let mark = entry.path().join(WHOLE).metadata();
        let is_whole = mark.is_ok();
        Some(Listed { name, is_whole, time: mark.or(entry.metadata()).ok()?.modified().ok()? })
    };
    Ok(entries.flatten().filter_map(listed).collect())
}

/// The operator's folder may hold other things, which no slip of a name may delete.
fn is_ours(folder: &Path) -> bool {
    let is_known = |entry: fs::DirEntry| entry.file_name() == DISK || entry.file_name() == WHOLE;
    !folder.ends_with("lost+found")
        && fs::read_dir(folder).is_ok_and(|mut entries| entries.all(|it| it.is_ok_and(is_known)))
}

pub async fn delete(config: &Config, name: &str) -> Result<()> {
    Folder::lock(config, name).await?.remove().await
}

pub fn withdraw(config: &Config, name: &str) -> Result<()> {
    let path = root(config)?.join(name);
    if path.join(WHOLE).exists() {
        fs::remove_file(path.join(WHOLE))?;
        File::open(path)?.sync_all()?;
    }
    Ok(())
}

pub async fn open(config: &Config, name: &str) -> Result<Opened> {
    let Folder { path, lock, .. } = Folder::lock(config, name).await?;
    ensure!(path.join(WHOLE).exists(), Refusal::Unfinished(name.to_owned()));
    let time = path.join(WHOLE).metadata()?.modified()?;
    if config.store.is_none() {
        let disk = DeviceClient::for_image(path.join(DISK)).open().await?;
        return Ok(Opened { disk, time, _keepers: Box::new(lock) });
    }
    let mut settings = StoreSettings {
        directory: path.join(DISK),
        address: (Ipv4Addr::LOCALHOST, 0).into(),
        ..roles::store::settings(config)?
    };
    // So that no node can take it for the cluster's store.
    settings.transport.cluster_id = rand::random();
    let transport = settings.transport.clone();
    let store = roles::store::start(settings)?;
    let disk = StoreClient::new(transport, store.address()).open().await?;
    Ok(Opened { disk, time, _keepers: Box::new((store, lock)) })
}

struct Folder<'a> {
    config: &'a Config,
    name: &'a str,
    path: PathBuf,
    lock: File,
}

impl<'a> Folder<'a> {
    async fn lock(config: &'a Config, name: &'a str) -> Result<Self> {
        let path = root(config)?.join(name);
        let lock = match File::open(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("cannot open {}", path.display()));
            }
            opened => {
                opened.ok().filter(|_| is_ours(&path)).ok_or(Refusal::Missing(name.into()))?
            }
        };
        let began = now();
        while lock.try_lock().is_err() {
            ensure!(began.elapsed() < LOCK_PATIENCE, Refusal::InUse(name.to_owned()));
            sleep(LOCK_POLL).await;
        }
        Ok(Self { config, name, path, lock })
    }

    async fn take(&self, script: &str) -> Result<Duration> {
        let limit = self.config.snapshots.hold()?;
        let copy = async {
            let began = now();
            let outcome = self.run(script, limit).await;
            ensure!(
                began.elapsed() < limit,
                "the copy takes longer than the hold of {limit:?}; {}, or raise hold_seconds under \
                 [snapshots]",
                match self.config.store {
                    Some(_) =>
                        "keep the store and its snapshots on one file system with reflinks, such as XFS",
                    None => "use a quicker command",
                }
            );
            outcome
        };
        let held = while_held(self.config, copy).await?;
        let disk = self.path.join(DISK);
        ensure!(disk.symlink_metadata().is_ok(), "`{script}` did not make $TARGET");
        // It only takes room. If it is shared and stays, the store makes itself another.
        let _may_be_read_only = fs::remove_file(disk.join(glockworks_store::RESERVE_FILE));
        sync_tree(&self.path)?;
        File::create(self.path.join(WHOLE))?.sync_all()?;
        self.lock.sync_all()?;
        Ok(held)
    }

    async fn remove(&self) -> Result<()> {
        withdraw(self.config, self.name)?;
        self.run(&self.config.snapshots.delete, Duration::ZERO).await?;
        fs::remove_dir_all(&self.path)
            .with_context(|| format!("cannot remove {}", self.path.display()))
    }

    /// A `limit` of zero is none. It holds even if this process is killed.
    async fn run(&self, script: &str, limit: Duration) -> Result<()> {
        let source = match &self.config.device {
            Some(device) => device.path.clone(),
            None => self.config.store_folder()?,
        };
        let mut command = Command::new("timeout");
        command.args(["--signal=KILL", &limit.as_secs_f64().to_string(), "sh", "-ec", script]);
        command.env("NAME", self.name).env("SOURCE", source).env("TARGET", self.path.join(DISK));
        command.current_dir(&self.config.folder).stdin(Stdio::null());
        let status = aside(move || command.status()).await.context("cannot run `timeout`")?;
        ensure!(status.success(), "`{script}` failed ({status})");
        Ok(())
    }
}

/// What a link leads to is the array's to keep.
fn sync_tree(path: &Path) -> io::Result<()> {
    let kind = path.symlink_metadata()?.file_type();
    if kind.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| sync_tree(&entry?.path()))?;
    }
    if kind.is_symlink() { Ok(()) } else { File::open(path)?.sync_all() }
}
