//! Where the view is kept: one value that can be read and swapped, and nothing more.

mod etcd;
mod memory;
mod patch;
mod relayed;

use bytes::Bytes;
pub use etcd::{EtcdSettings, EtcdStore, EtcdTls};
use futures::future::LocalBoxFuture;
use glockworks_net::{Build, WrongLevel};
use glockworks_runtime::{random, timeout};
pub use memory::MemoryStore;
pub use relayed::RelayedStore;

use crate::timing::ATTEMPT;
use crate::{Era, View};

pub type StoreFuture<T> = LocalBoxFuture<'static, Result<T, StoreError>>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the view store is unavailable: {0}")]
    Unavailable(String),
    #[error(
        "etcd holds the view of an earlier version of Glockworks; stop that version's nodes and \
         masters, and run `glockworks upgrade`, or `glockworks up` for a cluster on one machine"
    )]
    EarlierView,
    #[error(
        "etcd holds no view that this version of Glockworks knows; if a later version wrote it, \
         install that, or else stop every node and master, and empty etcd"
    )]
    UnknownView,
    #[error(transparent)]
    WrongLevel(#[from] WrongLevel),
}

impl StoreError {
    /// Whether [`replace_earlier_view`] is the remedy, once the cluster has stopped.
    pub fn is_of_an_earlier_release(&self) -> bool {
        match self {
            Self::EarlierView => true,
            Self::WrongLevel(refusal) => refusal.is_too_old(),
            Self::Unavailable(_) | Self::UnknownView => false,
        }
    }

    pub(crate) fn late() -> Self {
        Self::Unavailable("no answer in time; does etcd have a quorum?".into())
    }
}

/// A linearizable register. A call may hang, or fail after it took effect. The store may even come
/// back empty or old; the disk's ledger keeps that from doing harm.
pub trait ViewStore {
    fn read(&self) -> StoreFuture<Option<Bytes>>;

    /// Writes `value` if the store holds exactly `expected`. It compares values, since revision
    /// numbers repeat after a restore. Only `true` is certain: after anything else, read again.
    fn swap(&self, expected: Option<Bytes>, value: Bytes) -> StoreFuture<bool>;
}

/// Leads the stored value, and is followed by the view's level, which decides the rest of the encoding.
const ENCODING: u8 = 5;

/// Ends within [`ATTEMPT`].
pub async fn read_view(store: &dyn ViewStore) -> Result<Option<View>, StoreError> {
    bounded(store.read()).await?.map(|bytes| decode(&bytes)).transpose()
}

/// Begins a new era in place of an earlier version's view, as a master would in an empty store. That
/// fences whatever members are left, so their masters must have stopped. Says whether it did.
pub async fn replace_earlier_view(store: &dyn ViewStore) -> Result<bool, StoreError> {
    let mut has_tried = false;
    while let Some(stored) = bounded(store.read()).await? {
        match decode(&stored) {
            Ok(_) => break,
            Err(error) if error.is_of_an_earlier_release() => has_tried = true,
            Err(error) => return Err(error),
        }
        bounded(store.swap(Some(stored), encode(&dawn(0)))).await?;
    }
    Ok(has_tried)
}

/// The first view of a new era.
pub(crate) fn dawn(disk_serial: u64) -> View {
    View::dawn(Era(random() >> 1), disk_serial)
}

pub(crate) async fn swap_view(
    store: &dyn ViewStore,
    expected: Option<&View>,
    view: &View,
) -> Result<bool, StoreError> {
    bounded(store.swap(expected.map(encode), encode(view))).await
}

pub(crate) async fn bounded<T>(request: StoreFuture<T>) -> Result<T, StoreError> {
    timeout(ATTEMPT, request).await.map_err(|_| StoreError::late())?
}

fn encode(view: &View) -> Bytes {
    postcard::to_stdvec(&(ENCODING, view)).expect("a view can always be encoded").into()
}

fn decode(bytes: &[u8]) -> Result<View, StoreError> {
    if let Ok((ENCODING, level)) = postcard::from_bytes(bytes) {
        Build::this().require(level)?;
    }
    match postcard::from_bytes(bytes) {
        Ok((ENCODING, view)) => Ok(view),
        _ if matches!(bytes, [1..ENCODING, ..]) => Err(StoreError::EarlierView),
        _ => Err(StoreError::UnknownView),
    }
}
