//! The [`Disk`] that a shared block device provides, such as a SAN volume.
//!
//! From the top: `workers` runs a handle's requests on threads, in an order that respects
//! overlaps; `guard` turns the device's registrations into fencing; and an `attachment` is the
//! device itself: `linux`, with `scsi` or `nvme` for its reservations, and `returning` to open it again.
//!
//! Every write is forced. A device that restarts loses its write cache and then flushes as if all
//! were well, and the kernel hides the restart, so there would be no knowing when to write again.

mod attachment;
mod forced;
mod guard;
mod image;
mod linux;
mod nvme;
mod returning;
mod scsi;
mod workers;

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::TryFutureExt;
use futures::future::ready;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

pub use self::attachment::{Attachment, Claim, Fault, Holders, Reservation, Reservations};
use self::guard::Guard;
use self::linux::BlockDevice;
use self::returning::Returning;
use self::workers::{Operation, Workers};
use crate::interface::check_range;
use crate::{Disk, DiskError, DiskFuture, Key};

/// What stops a dead node's writes. Every machine must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fencing {
    /// Persistent reservations that abort the victim's commands and outlast a power cut.
    Reservations,
    /// Reservations that may lack either. Commands that cannot be aborted are given time to end.
    WeakReservations,
    /// The device stops nobody and lists no keys. A preempt only settles the writes of a machine
    /// that the caller has already powered off.
    Agent,
}

type Attach = dyn Fn() -> Result<Box<dyn Attachment>, DiskError> + Send + Sync;

/// Opens handles on one device. A machine has one key at a time, so a handle that registers ends
/// the one before it; keep one client (or its clones) for the life of the process.
#[derive(Clone)]
pub struct DeviceClient {
    attach: Arc<Attach>,
    fencing: Fencing,
    identity: Rc<OnceCell<String>>,
    registered: Rc<RefCell<Weak<Workers>>>,
}

impl DeviceClient {
    /// `place_of_id` is where the first sector names the volume.
    pub fn new(path: PathBuf, fencing: Fencing, place_of_id: Range<usize>) -> Self {
        let open: Arc<Attach> = Arc::new(move || Ok(Box::new(BlockDevice::open(&path)?)));
        Self::attached_by(
            move || Ok(Box::new(Returning::new(open()?, Arc::clone(&open), place_of_id.clone()))),
            fencing,
        )
    }

    /// Reads a copy of a disk, which may be a plain file.
    pub fn for_image(path: PathBuf) -> Self {
        let attach = move || match image::Image::open(&path) {
            Ok(image) => Ok(Box::new(image) as Box<dyn Attachment>),
            Err(error) => Err(DiskError::Unreachable(format!("{}: {error}", path.display()))),
        };
        Self::attached_by(attach, Fencing::Agent)
    }

    /// For something other than a Linux block device, such as a model of one.
    pub fn attached_by(
        attach: impl Fn() -> Result<Box<dyn Attachment>, DiskError> + Send + Sync + 'static,
        fencing: Fencing,
    ) -> Self {
        let (identity, registered) = Default::default();
        Self { attach: Arc::new(attach), fencing, identity, registered }
    }

    /// A new handle, without a key. A device that cannot fence is refused when the handle first
    /// writes or deals with keys. Dropping the handle abandons its open requests.
    pub fn open(&self) -> DiskFuture<Rc<dyn Disk>> {
        let (client, attach) = (self.clone(), Arc::clone(&self.attach));
        let (answer, answered) = oneshot::channel();
        std::thread::spawn(move || {
            _ = answer.send(attach().map(|attachment| (attachment.identity(), attachment)));
        });
        Box::pin(async move {
            let (identity, attachment) = answered.await.expect("the thread answers")?;
            // Names such as /dev/sdb are handed out afresh when devices come back.
            if let Some(found) = identity
                && let known = client.identity.get_or_init(|| found.clone())
                && *known != found
            {
                let why = format!("its path led to {known}, but now leads to {found}");
                return Err(DiskError::Unreachable(why));
            }
            Ok(Rc::new(DeviceDisk {
                size_bytes: attachment.size_bytes(),
                sector_bytes: attachment.sector_bytes(),
                workers: Workers::new(Guard::new(attachment, client.fencing)),
                client,
            }) as Rc<dyn Disk>)
        })
    }
}

struct DeviceDisk {
    client: DeviceClient,
    workers: Arc<Workers>,
    size_bytes: u64,
    sector_bytes: usize,
}

impl DeviceDisk {
    fn transfer(&self, offset: u64, length: u64, operation: Operation) -> DiskFuture<Bytes> {
        let check = |size_bytes| check_range(offset, length, size_bytes, self.sector_bytes);
        // The device may have grown since it was opened.
        match check(self.size_bytes).or_else(|_| check(self.workers.guard.size_bytes())) {
            Ok(()) => self.workers.submit(operation),
            Err(error) => Box::pin(ready(Err(error))),
        }
    }
}

fn without_answer(request: DiskFuture<Bytes>) -> DiskFuture<()> {
    Box::pin(request.map_ok(drop))
}

impl Disk for DeviceDisk {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        self.sector_bytes
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.transfer(offset, length as u64, Operation::Read { offset, length })
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        without_answer(self.transfer(offset, data.len() as u64, Operation::Write { offset, data }))
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.write(offset, data)
    }

    fn flush(&self) -> DiskFuture<()> {
        Box::pin(ready(if self.workers.has_ended() { Err(DiskError::Fenced) } else { Ok(()) }))
    }

    /// Writes zeros, since a device need not return them from a range that it has unmapped.
    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        without_answer(self.transfer(offset, length, Operation::Zero { offset, length }))
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        let earlier = self.client.registered.replace(Arc::downgrade(&self.workers)).upgrade();
        if let Some(earlier) = earlier.filter(|earlier| !Arc::ptr_eq(earlier, &self.workers)) {
            earlier.end();
        }
        without_answer(self.workers.submit(Operation::Register(key)))
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        without_answer(self.workers.submit(Operation::Preempt(key)))
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        let decode = |list: Bytes| list.chunks_exact(8).map(|mut key| Key(key.get_u64())).collect();
        Box::pin(self.workers.submit(Operation::ListKeys).map_ok(decode))
    }

    fn bytes_moved(&self) -> u64 {
        self.workers.bytes_moved()
    }

    fn silent_for(&self) -> Duration {
        self.workers.silent_for()
    }
}

impl Drop for DeviceDisk {
    fn drop(&mut self) {
        self.workers.end();
    }
}
