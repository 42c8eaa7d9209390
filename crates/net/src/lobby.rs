//! Limiting the connections that have not yet shown who they are.
//!
//! Anybody can open one, and each costs a descriptor. A process that has none left cannot reach its
//! disk, its peers or `/proc`. To stop accepting would let a stranger keep members out instead, so
//! a newcomer is always let in, at the cost of the address that has the most.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::NetError;

/// For one port. It has room for a thousand nodes that all call one new master.
pub const MOST_HANDSHAKES: usize = 1024;

pub struct Lobby {
    room: Arc<Semaphore>,
    /// Oldest first. Dropping a sender ends its handshake.
    waiting: VecDeque<(IpAddr, oneshot::Sender<()>)>,
}

/// The right to one handshake, which may take place on another thread.
pub struct Admission {
    withdrawn: oneshot::Receiver<()>,
    _place: OwnedSemaphorePermit,
}

impl Default for Lobby {
    fn default() -> Self {
        Self { room: Arc::new(Semaphore::new(MOST_HANDSHAKES)), waiting: VecDeque::new() }
    }
}

impl Lobby {
    /// If the lobby is full, this ends another handshake, and waits until that has closed its socket.
    pub async fn admit(&mut self, peer: IpAddr) -> Admission {
        self.waiting.retain(|(_, handshake)| !handshake.is_closed());
        if self.room.available_permits() == 0 {
            self.turn_one_out();
        }
        let place = Arc::clone(&self.room).acquire_owned().await.expect("it is never closed");
        let (stands, withdrawn) = oneshot::channel();
        self.waiting.push_back((peer, stands));
        Admission { withdrawn, _place: place }
    }

    /// The oldest of those from the addresses that have the most.
    fn turn_one_out(&mut self) {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.waiting.iter().for_each(|(peer, _)| *counts.entry(*peer).or_default() += 1);
        let most = counts.values().max();
        if let Some(oldest) = self.waiting.iter().position(|(peer, _)| counts.get(peer) == most) {
            self.waiting.remove(oldest);
        }
    }
}

impl Admission {
    /// The `handshake` must own its socket, so that the two are dropped together.
    pub async fn shake_hands<T>(
        mut self,
        handshake: impl Future<Output = Result<T, NetError>>,
    ) -> Result<T, NetError> {
        tokio::select! {
            biased;
            outcome = handshake => outcome,
            _ = &mut self.withdrawn => Err(NetError::Crowded),
        }
    }
}
