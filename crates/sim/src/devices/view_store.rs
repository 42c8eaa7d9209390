//! What etcd is to the farm: one value, which can be out of reach, forgotten, or restored.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use glockworks_cluster::{StoreError, StoreFuture, View, ViewStore};
use glockworks_runtime::timeout;

use super::links::{Host, Links};
use crate::world::{ProcessId, world};

const LONGEST_COMMIT: Duration = Duration::from_millis(20);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct SharedViewStore {
    links: Rc<Links>,
    value: RefCell<Option<Bytes>>,
    backups: RefCell<Vec<Bytes>>,
    outages: Cell<u32>,
    /// If set, the first view gets this level of the protocol, as if an earlier release had made it.
    pub first_level: Cell<Option<u16>>,
}

impl SharedViewStore {
    pub fn new(links: Rc<Links>) -> Rc<Self> {
        let (value, backups, outages, first_level) = Default::default();
        Rc::new(Self { links, value, backups, outages, first_level })
    }

    pub fn connect(self: &Rc<Self>, host: Host, process: ProcessId) -> Rc<dyn ViewStore> {
        Rc::new(Client { store: Rc::clone(self), host, process })
    }

    pub fn lose_quorum(&self) {
        self.outages.set(self.outages.get() + 1);
    }

    pub fn regain_quorum(&self) {
        self.outages.set(self.outages.get() - 1);
    }

    pub fn erase(&self) {
        self.value.take();
    }

    /// Goes back to some value that it once had, most likely a recent one.
    pub fn restore_backup(&self) {
        let backups = self.backups.borrow();
        let age = world().dice.magnitude(0..backups.len() as u64 + 1);
        self.value.replace(backups.iter().rev().nth(age as usize).cloned());
    }
}

struct Client {
    store: Rc<SharedViewStore>,
    host: Host,
    process: ProcessId,
}

impl Client {
    /// A call that times out may still take effect, even long afterwards.
    fn call<T: 'static>(
        &self,
        perform: impl FnOnce(&SharedViewStore) -> T + 'static,
    ) -> StoreFuture<T> {
        let (answer, answered) = oneshot::channel();
        let (store, own, theirs) =
            (Rc::clone(&self.store), self.host.address(), Host::ViewStore.address());
        let commit = move || {
            let has_quorum = store.outages.get() == 0;
            if has_quorum || world().dice.one_in(16) {
                let result = perform(&store);
                if has_quorum {
                    store.links.carry((theirs, own), move || drop(answer.send(result)));
                }
            }
        };
        if world().is_alive(self.process) {
            self.store.links.carry((own, theirs), || {
                let world = world();
                world.after(world.dice.delay(LONGEST_COMMIT), commit);
            });
        }
        Box::pin(async {
            let answer = timeout(CALL_TIMEOUT, answered).await;
            answer
                .ok()
                .and_then(Result::ok)
                .ok_or_else(|| StoreError::Unavailable("no answer".into()))
        })
    }
}

fn at_level(value: &[u8], level: u16) -> Bytes {
    let (encoding, mut view): (u8, View) = postcard::from_bytes(value).expect("it is a view");
    view.level = level;
    postcard::to_stdvec(&(encoding, view)).expect("a view can always be encoded").into()
}

fn length(value: &Option<Bytes>) -> u64 {
    value.as_ref().map_or(0, |bytes| bytes.len() as u64)
}

impl ViewStore for Client {
    fn read(&self) -> StoreFuture<Option<Bytes>> {
        self.call(|store| {
            let value = store.value.borrow().clone();
            store.links.traffic.borrow_mut().store_bytes += length(&value);
            value
        })
    }

    fn swap(&self, expected: Option<Bytes>, value: Bytes) -> StoreFuture<bool> {
        self.call(move |store| {
            if let Some(level) = store.first_level.take() {
                store.value.replace(Some(at_level(&value, level)));
            }
            let matches = *store.value.borrow() == expected;
            let mut traffic = store.links.traffic.borrow_mut();
            traffic.views += u64::from(matches);
            traffic.store_bytes += length(&expected) + value.len() as u64;
            if matches {
                store.backups.borrow_mut().extend(store.value.replace(Some(value)));
            }
            matches
        })
    }
}
