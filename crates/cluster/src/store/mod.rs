//! Where the view is kept: one value that can be read and swapped, and nothing more.

mod etcd;
mod memory;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use glockworks_runtime::timeout;

pub use etcd::{EtcdSettings, EtcdStore, EtcdTls};
pub use memory::MemoryStore;

use crate::View;
use crate::timing::ATTEMPT;

pub type StoreFuture<T> = LocalBoxFuture<'static, Result<T, StoreError>>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the view store is unavailable: {0}")]
pub struct StoreError(pub String);

impl StoreError {
    pub(crate) fn late() -> Self {
        Self("no answer in time; does etcd have a quorum?".into())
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

/// Leads the stored value, and changes with the view's encoding.
const ENCODING: u8 = 3;

/// Ends within [`ATTEMPT`].
pub async fn read_view(store: &dyn ViewStore) -> Result<Option<View>, StoreError> {
    bounded(store.read()).await?.map(|bytes| decode(&bytes)).transpose()
}

pub(crate) async fn swap_view(
    store: &dyn ViewStore,
    expected: Option<&View>,
    view: &View,
) -> Result<bool, StoreError> {
    bounded(store.swap(expected.map(encode), encode(view))).await
}

async fn bounded<T>(request: StoreFuture<T>) -> Result<T, StoreError> {
    timeout(ATTEMPT, request).await.map_err(|_| StoreError::late())?
}

fn encode(view: &View) -> Bytes {
    postcard::to_stdvec(&(ENCODING, view)).expect("a view can always be encoded").into()
}

fn decode(bytes: &[u8]) -> Result<View, StoreError> {
    match postcard::from_bytes(bytes) {
        Ok((ENCODING, view)) => Ok(view),
        _ => Err(StoreError(
            "its value is not a view of this version; check the key. If another version of \
             Glockworks wrote it, stop every node and master, and empty etcd"
                .into(),
        )),
    }
}
