//! The certificates that are no longer good, and the end of the connections made with them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use glockworks_runtime::sleep;
use parking_lot::Mutex;

use crate::Serial;
use crate::certificates::Identity;

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// It only grows. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Revoked(Arc<Mutex<Flags>>);

#[derive(Debug, Default)]
struct Flags {
    of_each_peer: BTreeMap<Serial, Arc<AtomicBool>>,
    raised: Vec<Serial>,
    lacks_list: bool,
}

impl Revoked {
    /// For a process that keeps no list of its own. Until [`Self::note_whole_list`], it accepts no
    /// certificate that can be revoked.
    pub fn expect_list(&self) {
        self.0.lock().lacks_list = true;
    }

    pub fn note_whole_list(&self) {
        self.0.lock().lacks_list = false;
    }

    pub fn lacks_list(&self) -> bool {
        self.0.lock().lacks_list
    }

    pub async fn await_list(&self) {
        while self.lacks_list() {
            sleep(LOOK_INTERVAL).await;
        }
    }

    pub fn add(&self, serials: impl IntoIterator<Item = Serial>) {
        for serial in serials {
            if !self.flag(serial).swap(true, Relaxed) {
                tracing::info!(%serial, "this certificate is revoked");
                self.0.lock().raised.push(serial);
            }
        }
    }

    /// In the order in which this process learnt of them.
    pub fn all(&self) -> Vec<Serial> {
        self.0.lock().raised.clone()
    }

    pub(crate) fn has(&self, serial: Serial) -> bool {
        self.flag(serial).load(Relaxed)
    }

    pub(crate) fn watch(&self, peer: Identity) -> Peer {
        Peer { is_only_a_node: peer.is_only_a_node, is_revoked: self.flag(peer.serial) }
    }

    fn flag(&self, serial: Serial) -> Arc<AtomicBool> {
        Arc::clone(self.0.lock().of_each_peer.entry(serial).or_default())
    }
}

/// The other end of a connection. Nothing more is read from it once its certificate is revoked.
pub(crate) struct Peer {
    pub is_only_a_node: bool,
    is_revoked: Arc<AtomicBool>,
}

impl Peer {
    pub fn check(&self) -> io::Result<()> {
        match self.is_revoked.load(Relaxed) {
            true => Err(io::Error::other("the peer's certificate has been revoked")),
            false => Ok(()),
        }
    }
}
