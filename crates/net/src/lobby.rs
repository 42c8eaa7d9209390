//! Limiting the connections that have not yet shown who they are.
//!
//! Anybody can open one, and each costs a descriptor. A process that has none left cannot reach its
//! disk, its peers or `/proc`. To stop accepting would let a stranger keep members out instead, so
//! a newcomer is always let in, at the cost of the address that has the most. An address that a member
//! has called from gets a few handshakes uncounted, so no number of other addresses can displace them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{NetError, Refusals};

/// For one port. It has room for a thousand nodes that all call one new master.
pub const MOST_HANDSHAKES: usize = 1024;
/// More than the processes of one machine need at one port.
const UNCOUNTED_HANDSHAKES: usize = 8;

pub struct Lobby {
    room: Arc<Semaphore>,
    known: Known,
    /// Of strangers, and of known addresses, so that a flood hides no trouble of a member's.
    refusals: [Refusals; 2],
    /// Oldest first. Dropping a sender ends its handshake.
    waiting: VecDeque<(IpAddr, oneshot::Sender<()>)>,
}

/// The addresses from which a handshake has succeeded.
#[derive(Clone, Default)]
struct Known(Arc<Mutex<BTreeSet<IpAddr>>>);

impl Known {
    fn addresses(&self) -> MutexGuard<'_, BTreeSet<IpAddr>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// The right to one handshake, which may take place on another thread.
pub struct Admission {
    pub refusals: Refusals,
    peer: IpAddr,
    known: Known,
    withdrawn: oneshot::Receiver<()>,
    _place: OwnedSemaphorePermit,
}

impl Default for Lobby {
    fn default() -> Self {
        let room = Arc::new(Semaphore::new(MOST_HANDSHAKES));
        Self {
            room,
            known: Known::default(),
            refusals: Default::default(),
            waiting: VecDeque::new(),
        }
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
        let known = self.known.clone();
        let refusals = self.refusals[usize::from(known.addresses().contains(&peer))].clone();
        Admission { refusals, peer, known, withdrawn, _place: place }
    }

    /// The oldest of those from the addresses that have the most.
    fn turn_one_out(&mut self) {
        let mut counts = BTreeMap::<IpAddr, usize>::new();
        self.waiting.iter().for_each(|(peer, _)| *counts.entry(*peer).or_default() += 1);
        let known = self.known.addresses();
        for (_, count) in counts.iter_mut().filter(|(peer, _)| known.contains(peer)) {
            *count = count.saturating_sub(UNCOUNTED_HANDSHAKES);
        }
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
            outcome = handshake => outcome.inspect(|_| _ = self.known.addresses().insert(self.peer)),
            _ = &mut self.withdrawn => Err(NetError::Crowded),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn strangers_do_not_displace_a_handshake_from_a_members_address() {
        let (mut lobby, member) = (Lobby::default(), IpAddr::from([10, 0, 0, 1]));
        let admit = |lobby: &mut Lobby, peer| {
            tokio::task::unconstrained(lobby.admit(peer)).now_or_never().unwrap()
        };
        admit(&mut lobby, member).shake_hands(async { Ok(()) }).now_or_never().unwrap().unwrap();
        let strangers =
            (2..MOST_HANDSHAKES as u32).map(|number| IpAddr::from(number.to_be_bytes()));
        let callers = [member; 2].into_iter().chain(strangers);
        let _held: Vec<_> = callers.map(|peer| admit(&mut lobby, peer)).collect();
        lobby.turn_one_out();
        assert_eq!(lobby.waiting.iter().filter(|(peer, _)| *peer == member).count(), 2);
    }
}
