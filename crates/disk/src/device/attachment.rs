//! What one machine can ask of a shared device. Every call blocks until the device has answered.

use std::any::Any;

use bytes::Bytes;

use crate::Key;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The device's reservations do not allow this machine to do that.
    #[error("reservation conflict")]
    Conflict,
    /// It may pass, so the request is worth repeating.
    #[error("{0}")]
    Away(String),
    #[error("{0}")]
    Unsupported(String),
    #[error("no space")]
    NoSpace,
    #[error("{0}")]
    Failed(String),
}

/// While it exists, nothing else on this machine can have one for the same device.
pub type Claim = Box<dyn Any + Send>;

/// One machine's connection to the device.
pub trait Attachment: Send + Sync {
    /// As the machine now knows it, without asking the device. It may grow.
    fn size_bytes(&self) -> u64;
    fn sector_bytes(&self) -> usize;
    /// The device's world-wide name, if it has one.
    fn identity(&self) -> Option<String>;

    fn read(&self, offset: u64, length: usize) -> Result<Bytes, Fault>;
    /// Durable on return. It needs the claim.
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), Fault>;
    /// Empties the device's write cache, whichever machine filled it.
    fn flush(&self) -> Result<(), Fault>;

    /// `None` if something else on this machine has it.
    fn claim(&self) -> Result<Option<Claim>, Fault>;
    /// [`Fault::Unsupported`] says why there are none.
    fn reservations(&self) -> Result<&dyn Reservations, Fault>;
}

/// Persistent reservations, in the terms that SCSI and NVMe share.
///
/// A key is registered for a machine's path to the device, and a write does not carry one. While a
/// reservation stands, a path with no registration can read but not write. It ends when its last
/// holder unregisters, so nothing here does.
pub trait Reservations: Send + Sync {
    /// Whether the device can keep them through a loss of power.
    fn can_persist(&self) -> Result<bool, Fault>;
    /// Whether the device has reservations with [`Holders::All`].
    fn can_share(&self) -> Result<bool, Fault>;
    /// One for each registered path, so a key may be there several times.
    fn keys(&self) -> Result<Vec<Key>, Fault>;
    fn reservation(&self) -> Result<Reservation, Fault>;

    /// Gives `key` to each of this machine's paths that works, whatever key it had.
    fn register(&self, key: Key, persist: bool) -> Result<(), Fault>;
    /// The same, for only those paths that have `old`.
    fn replace(&self, old: Key, new: Key, persist: bool) -> Result<(), Fault>;
    /// Conflicts if another path holds the reservation alone.
    fn reserve(&self, own: Key, holders: Holders) -> Result<(), Fault>;
    /// Removes every registration of `victim`, except that of the path which takes over from it. If
    /// it held the reservation alone, that passes to `holders`. With `abort`, the device also ends
    /// the commands that it had accepted from those paths. Conflicts if either key is not registered.
    fn preempt(&self, own: Key, victim: Key, abort: bool, holders: Holders) -> Result<(), Fault>;
}

/// The two types of "write exclusive" reservation that let every registered path write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holders {
    /// "Registrants only". It ends if the array drops that one path, as when its machine is retired.
    One,
    /// "All registrants".
    All,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reservation {
    None,
    HeldBy(Key),
    HeldByAll,
    /// Of a type that Glockworks never makes.
    Foreign,
}
