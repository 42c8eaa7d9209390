//! Who may read and write: reservations, and the gate that each connection's changes go through.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, RwLock, RwLockReadGuard};

use super::error::StoreError;
use super::host::{self, blocking};
use super::reserve::{Need, Reserve};
use glockworks_disk::Key;
use glockworks_disk::nbd::{self, Attach, Refusal};

const RESERVATIONS_FILE: &str = "reservations";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Reservations {
    registered: BTreeSet<Key>,
    preempted: BTreeSet<Key>,
}

/// One connection's standing. To take a right away: first change what [`Access::enter`] checks,
/// then [drain](Gate::drain) the gate of the changes that had already passed the check.
pub struct Gate {
    pub id: u64,
    /// The session, and this connection's number in it. Standard NBD clients have none.
    session: Option<(u64, u64)>,
    key: OnceLock<Key>,
    /// Fenced, or replaced by a newer connection.
    barred: AtomicBool,
    hang_up: Notify,
    changes: RwLock<()>,
    /// How often its changes have begun or ended.
    steps: AtomicU64,
    /// The same for everybody's, when it was opened.
    pub steps_before: u64,
    has_been_warned: AtomicBool,
}

impl Gate {
    pub fn is_attached(&self) -> bool {
        self.session.is_some()
    }

    pub fn check(&self) -> Result<(), u32> {
        if self.barred.load(SeqCst) { Err(nbd::error::FENCED) } else { Ok(()) }
    }

    pub fn has_been_refused(&self) -> bool {
        self.has_been_warned.load(SeqCst)
    }

    pub async fn hung_up(&self) {
        self.hang_up.notified().await;
    }

    async fn drain(&self) {
        drop(self.changes.write().await);
    }
}

pub struct Access {
    path: PathBuf,
    spare_room: Arc<Reserve>,
    /// Held through each change of rights, so that of two nodes that preempt each other one loses.
    reservations: tokio::sync::Mutex<Reservations>,
    reserved: AtomicBool,
    /// A gate lives until its connection's last request has ended, which may be after the socket.
    gates: Mutex<Vec<Weak<Gate>>>,
    gates_opened: AtomicU64,
    /// The sum of the steps of every gate that there has been.
    steps: AtomicU64,
}

impl Access {
    pub fn create(directory: &Path) -> Result<(), StoreError> {
        host::save(&directory.join(RESERVATIONS_FILE), &Reservations::default())
    }

    pub fn open(directory: &Path, spare_room: Arc<Reserve>) -> Result<Self, StoreError> {
        let path = directory.join(RESERVATIONS_FILE);
        let reservations: Reservations = host::load(&path)?;
        Ok(Self {
            path,
            spare_room,
            reserved: AtomicBool::new(!reservations.registered.is_empty()),
            reservations: reservations.into(),
            gates: Mutex::default(),
            gates_opened: AtomicU64::new(0),
            steps: AtomicU64::new(0),
        })
    }

    pub fn is_reserved(&self) -> bool {
        self.reserved.load(SeqCst)
    }

    pub fn open_gate(&self, attach: Option<&Attach>) -> Arc<Gate> {
        let gate = Arc::new(Gate {
            id: self.gates_opened.fetch_add(1, SeqCst) + 1,
            session: attach.map(|attach| (attach.session, attach.connection_number)),
            key: OnceLock::new(),
            barred: AtomicBool::new(false),
            hang_up: Notify::new(),
            changes: RwLock::new(()),
            steps: AtomicU64::new(0),
            steps_before: self.steps.load(SeqCst),
            has_been_warned: AtomicBool::new(false),
        });
        let mut gates = self.gates.lock();
        gates.retain(|gate| gate.strong_count() > 0);
        gates.push(Arc::downgrade(&gate));
        gate
    }

    /// Hold the result until the change has been applied.
    pub async fn enter<'a>(&self, gate: &'a Gate) -> Result<RwLockReadGuard<'a, ()>, u32> {
        let inside = gate.changes.read().await;
        gate.check()?;
        if gate.key.get().is_none() && self.is_reserved() {
            return Err(nbd::error::RESERVED);
        }
        Ok(inside)
    }

    /// Call it both before a change and after, so that no reader misses one that it overlaps.
    pub fn note_step(&self, gate: &Gate) {
        gate.steps.fetch_add(1, SeqCst);
        self.steps.fetch_add(1, SeqCst);
    }

    /// A standard client takes no locks, so all that it reads must be of one instant. Call it after
    /// the read, on the connection's own thread.
    ///
    /// A tool may read through many connections, each too brief to see a change. So it is refused
    /// too while a client that has written under a key is connected, as a mounted node is.
    pub fn check_unchanged(&self, gate: &Gate) -> Result<(), u32> {
        let is_writer = |other: &Gate| {
            other.key.get().is_some() && other.check().is_ok() && other.steps.load(SeqCst) > 0
        };
        if self.steps.load(SeqCst) == gate.steps_before + gate.steps.load(SeqCst)
            && self.gates_where(is_writer).is_empty()
        {
            return Ok(());
        }
        if !gate.has_been_warned.swap(true, SeqCst) {
            tracing::warn!(
                "refusing an NBD client's reads, since the disk is changing under it and a copy \
                 would be damaged; unmount every node, and start the copy again"
            );
        }
        Err(nbd::error::RESERVED)
    }

    /// Once this succeeds, no write from an earlier connection of the session can land.
    pub async fn supersede(&self, attach: &Attach) -> Result<(), Refusal> {
        let number =
            |gate: &Gate| gate.session.filter(|(id, _)| *id == attach.session).map(|(_, n)| n);
        for gate in self.gates_where(|gate| number(gate).is_some()) {
            if number(&gate) > Some(attach.connection_number) {
                return Err(Refusal::Superseded);
            } else if number(&gate) < Some(attach.connection_number) {
                gate.hang_up.notify_one();
                gate.barred.store(true, SeqCst);
                gate.drain().await;
            }
        }
        Ok(())
    }

    pub fn hang_up_on_everyone(&self) {
        for gate in self.gates_where(|_| true) {
            gate.hang_up.notify_one();
        }
    }

    pub async fn register(&self, gate: &Gate, key: Key) -> Result<(), u32> {
        let mut reservations = self.reservations.lock().await;
        gate.check()?;
        if gate.key.get().is_some_and(|own| *own != key) {
            return Err(nbd::error::INVALID);
        } else if reservations.preempted.contains(&key) {
            gate.barred.store(true, SeqCst);
            return Err(nbd::error::FENCED);
        } else if !reservations.registered.contains(&key) {
            self.update(&mut reservations, |next| next.registered.insert(key)).await?;
        }
        gate.key.get_or_init(|| key);
        for keyless in self.gates_where(|gate| gate.key.get().is_none()) {
            keyless.drain().await;
        }
        Ok(())
    }

    pub async fn preempt(&self, gate: &Gate, key: Key) -> Result<(), u32> {
        let mut reservations = self.reservations.lock().await;
        gate.check()?;
        if !reservations.preempted.contains(&key) {
            let ban =
                |next: &mut Reservations| next.registered.remove(&key) | next.preempted.insert(key);
            self.update(&mut reservations, ban).await?;
        }
        for victim in self.gates_where(|gate| gate.key.get() == Some(&key)) {
            victim.barred.store(true, SeqCst);
            victim.drain().await;
        }
        Ok(())
    }

    pub async fn keys(&self) -> Vec<Key> {
        self.reservations.lock().await.registered.iter().copied().collect()
    }

    async fn update<T>(
        &self,
        reservations: &mut Reservations,
        change: impl FnOnce(&mut Reservations) -> T,
    ) -> Result<(), u32> {
        let (mut next, path) = (reservations.clone(), self.path.clone());
        change(&mut next);
        let room = Arc::clone(&self.spare_room);
        let save = move || room.cover(Need::Vital, || host::save(&path, &next)).map(|()| next);
        let saved = blocking(save).await;
        *reservations = saved.map_err(|error| {
            tracing::error!(%error, "cannot record a reservation");
            nbd::error::IO
        })?;
        self.reserved.store(!reservations.registered.is_empty(), SeqCst);
        Ok(())
    }

    fn gates_where(&self, wanted: impl Fn(&Gate) -> bool) -> Vec<Arc<Gate>> {
        self.gates.lock().iter().filter_map(Weak::upgrade).filter(|gate| wanted(gate)).collect()
    }
}
