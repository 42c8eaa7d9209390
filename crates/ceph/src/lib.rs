//! The [`Disk`] that an image of Ceph RBD provides.
//!
//! From the top: `handle` orders and runs a handle's requests; `keys` and `barrier` fence; `space`
//! tells the headroom; `readers` guards snapshots; `fitness` judges the image and the pool; and
//! `objects`, `image`, `watch` and `pool` are safe forms of the C functions in `library`.

mod barrier;
mod closing;
mod fitness;
mod handle;
mod image;
mod keys;
mod library;
mod objects;
mod pool;
mod readers;
mod space;
mod watch;

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;

use futures::{FutureExt, TryFutureExt};
use glockworks_disk::{Disk, DiskError, DiskFuture};
use serde::Serialize;
use tokio::sync::oneshot;

pub use self::fitness::PROMPT_SETTINGS;
use self::handle::CephDisk;
pub use self::image::Snapshot;
use self::image::{Access, Image};
use self::pool::Pool;
use self::readers::Reader;
pub use self::readers::snapshot_in_use;

const OPTIONS: [(&str, &str); 10] = [
    ("ms_async_op_threads", "1"),
    // Writes that wait for room, or for one OSD, would use these limits up and hold the lease back.
    ("objecter_inflight_ops", "0"),
    ("objecter_inflight_op_bytes", "0"),
    // By default a client stays with a frozen monitor for 30 s, and can fence nobody meanwhile.
    ("mon_client_ping_interval", "1"),
    ("mon_client_ping_timeout", "3"),
    ("mon_client_hunt_interval", "1"),
    ("mon_client_hunt_interval_max_multiple", "2"),
    // Otherwise every node writes to the image's one header each minute, and a request waits for that.
    ("rbd_atime_update_interval", "0"),
    ("rbd_mtime_update_interval", "0"),
    ("rbd_default_data_pool", ""),
];

#[derive(Clone, Debug)]
pub struct CephSettings {
    /// Ceph's own file, which names the monitors and the keyring.
    pub configuration: PathBuf,
    /// Without "client." in front.
    pub user: String,
    /// In place of the one that Ceph's own file names.
    pub keyring: Option<PathBuf>,
    pub pool: String,
    pub image: String,
    pub encrypts: bool,
    /// So much at the start of the image holds the leases, and is written however full the pool is.
    pub vital_bytes: u64,
}

impl CephSettings {
    fn path(&self) -> String {
        format!("{}/{}", self.pool, self.image)
    }

    /// `None` if the monitors have not answered in the time that Ceph gives them.
    fn connect(&self) -> Result<Option<Arc<Pool>>, DiskError> {
        let (Self { user, pool, .. }, file) = (self, self.configuration.display());
        let encryption = self.encrypts.then_some(("ms_client_mode", "secure"));
        let keyring = self.keyring.as_deref().and_then(|path| Some(("keyring", path.to_str()?)));
        let options =
            [&fitness::NEEDED_OPTIONS[..], &OPTIONS, encryption.as_slice(), keyring.as_slice()]
                .concat();
        let library = library::load()?;
        if let Err(error) = std::fs::File::open(&self.configuration) {
            return Err(DiskError::Unfit(format!(
                "cannot read {file}: {error}; put there what `ceph config generate-minimal-conf` prints"
            )));
        }
        let connected = match Pool::connect(library, self, &options) {
            Err(error) if error.kind() == ErrorKind::TimedOut => return Ok(None),
            connected => connected.map_err(|error| {
                DiskError::Unfit(format!(
                    "Ceph does not let client.{user} in: {error}; check the monitors in {file}, and \
                     put in the keyring what `ceph auth get-or-create {}` prints",
                    self.rights()
                ))
            })?,
        };
        let absent = || {
            format!(
                "Ceph has no pool {pool}; run `ceph osd pool create {pool}` and `rbd pool init {pool}`"
            )
        };
        connected.enter().map(|pool| Some(Arc::new(pool))).map_err(|it| self.explain(it, absent))
    }

    fn rights(&self) -> String {
        format!("client.{} mon 'profile rbd' osd 'profile rbd pool={}'", self.user, self.pool)
    }

    fn open(&self, pool: &Arc<Pool>, access: Access) -> Result<Image, DiskError> {
        let absent = || match access {
            Access::Snapshot(name) => self.lacks_snapshot(name),
            _ => format!("Ceph has no image {}; `glockworks format` makes one", self.path()),
        };
        Image::open(pool, &self.image, access).map_err(|error| self.explain(error, absent))
    }

    fn snapshots(&self, pool: &Arc<Pool>) -> Result<Vec<Snapshot>, DiskError> {
        self.open(pool, Access::Read)?.snapshots().map_err(failure)
    }

    fn snapshot(&self, pool: &Arc<Pool>, name: &str) -> Result<Snapshot, DiskError> {
        let found = self.snapshots(pool)?.into_iter().find(|snapshot| snapshot.name == name);
        found.ok_or_else(|| DiskError::Unfit(self.lacks_snapshot(name)))
    }

    fn lacks_snapshot(&self, name: &str) -> String {
        format!("{} has no snapshot {name}", self.path())
    }

    fn explain(&self, error: io::Error, absent: impl FnOnce() -> String) -> DiskError {
        DiskError::Unfit(match error.kind() {
            ErrorKind::NotFound => absent(),
            ErrorKind::PermissionDenied => {
                format!(
                    "Ceph refuses this user {}; run `ceph auth caps {}`",
                    self.path(),
                    self.rights()
                )
            }
            ErrorKind::Unsupported => format!(
                "the pool {} cannot hold this image, and may be erasure-coded; run `ceph osd pool \
                 create NAME replicated`, and use that",
                self.pool
            ),
            _ => return failure(error),
        })
    }
}

/// What `status` should say of Ceph.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Review {
    /// No node joins while there is any. Like the advice, each names the command that mends it.
    pub dangers: Vec<String>,
    pub advice: Vec<String>,
    /// OSDs and monitors that are down.
    pub absentees: Vec<String>,
}

/// Opens handles on one image. Each call is a new client of Ceph, since Ceph fences a whole client.
/// Calls wait while Ceph is away.
#[derive(Clone)]
pub struct CephClient(Arc<CephSettings>);

impl CephClient {
    pub fn new(settings: CephSettings) -> Self {
        Self(Arc::new(settings))
    }

    /// A new handle, without a key. An unsafe image or pool is refused when the handle first writes
    /// or registers. Dropping the handle abandons its open requests.
    pub fn open(&self) -> DiskFuture<Rc<dyn Disk>> {
        as_disk(self.connected(|settings, pool| {
            CephDisk::new(Arc::clone(settings), settings.open(pool, Access::Write)?, None)
        }))
    }

    /// It has no keys, and every write, registration or preempt fails with [`DiskError::Reserved`].
    pub fn open_snapshot(&self, name: &str) -> DiskFuture<Rc<dyn Disk>> {
        let name = name.to_owned();
        as_disk(self.connected(move |settings, pool| {
            let snapshot = settings.snapshot(pool, &name)?;
            let reader =
                Reader::enrol(&settings.open(pool, Access::Write)?, &snapshot, &settings.user);
            let image = settings.open(pool, Access::Snapshot(&name))?;
            CephDisk::new(Arc::clone(settings), image, Some(reader.map_err(failure)?))
        }))
    }

    /// Leaves an image that exists as it is.
    pub fn create(&self, size_bytes: u64) -> DiskFuture<()> {
        self.connected(move |settings, pool| {
            refuse_any(fitness::dangers_of_pool(pool, settings).map_err(failure)?)?;
            let created = match Image::create(pool, &settings.image, size_bytes) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                created => created,
            };
            // Now, so that the first fencing need not.
            let prepared = created.and_then(|()| barrier::name_in_each_group(pool));
            prepared.map(drop).map_err(|it| settings.explain(it, || "the pool has gone".into()))
        })
    }

    pub fn grow(&self, size_bytes: u64) -> DiskFuture<()> {
        self.connected(move |settings, pool| {
            settings.open(pool, Access::Write)?.grow(size_bytes).map_err(failure)
        })
    }

    pub fn review(&self) -> DiskFuture<Review> {
        self.connected(|settings, pool| {
            let image = settings.open(pool, Access::Read)?;
            Ok(Review {
                dangers: fitness::dangers(&image, settings).map_err(failure)?,
                advice: fitness::advice(pool).map_err(failure)?,
                absentees: fitness::absentees(pool).map_err(failure)?,
            })
        })
    }

    /// It pauses no writer, and waits up to 5 s for each handle to hear of it. One that has not
    /// heard changes the snapshot with its writes: see [`Disk::learn_of_snapshots`].
    pub fn create_snapshot(&self, name: &str) -> DiskFuture<Snapshot> {
        let name = name.to_owned();
        self.connected(move |settings, pool| {
            let image = settings.open(pool, Access::Write)?;
            image.create_snapshot(&name).map_err(|error| failure_to_name(error, &name))?;
            let snapshot = settings.snapshot(pool, &name)?;
            let undo = |error| image.delete_snapshot(&name).and(Err(error));
            readers::prepare(pool, &snapshot).or_else(undo).map_err(failure).map(|()| snapshot)
        })
    }

    pub fn rename_snapshot(&self, from: &str, to: &str) -> DiskFuture<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.connected(move |settings, pool| {
            settings.snapshot(pool, &from)?;
            let renamed = settings.open(pool, Access::Write)?.rename_snapshot(&from, &to);
            renamed.map_err(|error| failure_to_name(error, &to))
        })
    }

    /// The oldest first.
    pub fn snapshots(&self) -> DiskFuture<Vec<Snapshot>> {
        self.connected(|settings, pool| settings.snapshots(pool))
    }

    /// The addresses of that user's clients that may have a snapshot open, as the blocklist names them.
    pub fn readers_of(&self, user: &str) -> DiskFuture<Vec<String>> {
        let user = user.to_owned();
        self.connected(move |settings, pool| {
            // Without an image there is no snapshot.
            let snapshots = match Image::open(pool, &settings.image, Access::Read) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
                image => image.and_then(|it| it.undated_snapshots()),
            };
            let snapshots = snapshots.map_err(failure)?;
            let each = snapshots.iter().map(|it| readers::addresses_of(pool, it, &user));
            Ok(each.collect::<io::Result<Vec<_>>>().map_err(failure)?.concat())
        })
    }

    /// Gives [`snapshot_in_use`] while a live process has it open.
    pub fn delete_snapshot(&self, name: &str) -> DiskFuture<()> {
        let name = name.to_owned();
        self.connected(move |settings, pool| {
            let snapshot = settings.snapshot(pool, &name)?;
            readers::delete_unread(&settings.open(pool, Access::Write)?, &snapshot)
        })
    }

    fn connected<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Arc<CephSettings>, &Arc<Pool>) -> Result<T, DiskError> + Send + 'static,
    ) -> DiskFuture<T> {
        let settings = Arc::clone(&self.0);
        Box::pin(async move {
            loop {
                let own = Arc::clone(&settings);
                match aside(move || own.connect()).await? {
                    Some(pool) => return aside(move || work(&settings, &pool)).await,
                    None => tracing::warn!("waiting for Ceph's monitors"),
                }
            }
        })
    }
}

fn as_disk(opening: DiskFuture<CephDisk>) -> DiskFuture<Rc<dyn Disk>> {
    Box::pin(opening.map_ok(|disk| Rc::new(disk) as Rc<dyn Disk>))
}

/// Starts `work` at once, on a thread of its own.
fn aside<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, DiskError> + Send + 'static,
) -> DiskFuture<T> {
    let (answer, answered) = oneshot::channel();
    let thread = std::thread::Builder::new().name("ceph".to_owned());
    thread.spawn(move || _ = answer.send(work())).expect("cannot start a thread");
    Box::pin(answered.map(|outcome| outcome.expect("the thread answers")))
}

fn failure_to_name(error: io::Error, name: &str) -> DiskError {
    match error.kind() {
        ErrorKind::AlreadyExists => DiskError::Unfit(format!(
            "there is a snapshot {name} already; delete it, or choose another name"
        )),
        _ => failure(error),
    }
}

fn refuse_any(dangers: Vec<String>) -> Result<(), DiskError> {
    match dangers.is_empty() {
        true => Ok(()),
        false => Err(DiskError::Unfit(format!("refusing Ceph: {}", dangers.join(". Also, ")))),
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn failure(error: io::Error) -> DiskError {
    match error.raw_os_error() {
        // Ceph's code for a client that is on the blocklist.
        Some(libc::ESHUTDOWN) => DiskError::Fenced,
        _ if is_full(&error) => DiskError::NoSpace,
        _ => DiskError::Failed(format!("Ceph: {error}")),
    }
}
