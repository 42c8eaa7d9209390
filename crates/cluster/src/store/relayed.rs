//! The view store as a node's certificate may use it: only to read, and only through a master.

use std::future::ready;
use std::net::SocketAddr;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::select_ok;
use futures::{FutureExt, TryFutureExt};
use glockworks_net::{Network, Service};

use super::{StoreError, StoreFuture, ViewStore};
use crate::protocol::Opening;
use crate::status::ask;

pub struct RelayedStore {
    pub network: Rc<dyn Network>,
    /// At least one.
    pub masters: Vec<SocketAddr>,
}

impl ViewStore for RelayedStore {
    fn read(&self) -> StoreFuture<Option<Bytes>> {
        let through = |&master| {
            let network = Rc::clone(&self.network);
            async move {
                let answer = ask(&*network, master, Service::Locks, &Opening::ReadStore).await;
                answer.unwrap_or_else(|error| Err(format!("no master reads it for us: {error}")))
            }
            .boxed_local()
        };
        let first = select_ok(self.masters.iter().map(through));
        Box::pin(first.map_ok(|(value, _others)| value).map_err(StoreError::Unavailable))
    }

    fn swap(&self, _: Option<Bytes>, _: Bytes) -> StoreFuture<bool> {
        let refusal = "a node's certificate cannot change it".to_owned();
        Box::pin(ready(Err(StoreError::Unavailable(refusal))))
    }
}
