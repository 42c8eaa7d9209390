//! A model of a SAN volume, for machines that have none. Its rules are those of SCSI's persistent
//! reservations, with two paths from each machine.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use glockworks_disk::device::{Attachment, Claim, Fault, Holders, Reservation, Reservations};
use glockworks_disk::{DeviceClient, Disk, Fencing, Key};
use parking_lot::{Mutex, MutexGuard};

use crate::promises::{MIB, Site};

/// A machine, and which of its two.
pub type Path = (usize, usize);

#[derive(Default)]
pub struct State {
    pub bytes: Vec<u8>,
    pub registrations: BTreeMap<Path, Key>,
    /// The path that made the reservation.
    pub holder: Option<Path>,
    pub is_held_by_all: bool,
    pub down: BTreeSet<Path>,
    /// Whether it lacks both persistence and the abort.
    pub is_weak: bool,
    /// The victim of each preempt that it has been sent.
    pub preempted: Vec<Key>,
    claimed: BTreeSet<usize>,
}

pub struct Array {
    state: Arc<Mutex<State>>,
    fencing: Fencing,
    clients: Vec<DeviceClient>,
}

impl Array {
    pub fn new(fencing: Fencing) -> Self {
        let is_weak = fencing == Fencing::WeakReservations;
        let state = State { bytes: vec![0; 64 * MIB as usize], is_weak, ..State::default() };
        let mut array = Self { state: Arc::new(state.into()), fencing, clients: Vec::new() };
        array.clients = (0..3).map(|machine| array.another_process(machine)).collect();
        array
    }

    pub fn another_process(&self, machine: usize) -> DeviceClient {
        let state = Arc::clone(&self.state);
        let attach = move || Ok(Box::new(Adapter { state: Arc::clone(&state), machine }) as _);
        DeviceClient::attached_by(attach, self.fencing)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }
}

impl Site for Array {
    async fn open(&self, machine: usize) -> Rc<dyn Disk> {
        self.clients[machine].open().await.unwrap()
    }
}

impl State {
    /// As the array does when a machine's access to the volume is taken away.
    pub fn retire(&mut self, machine: usize) {
        self.registrations.retain(|path, _| path.0 != machine);
        let was_the_holder = self.holder.is_some_and(|path| path.0 == machine);
        if self.registrations.is_empty() || was_the_holder && !self.is_held_by_all {
            self.holder = None;
        }
    }

    fn reservation(&self) -> Reservation {
        match self.holder {
            None => Reservation::None,
            Some(_) if self.is_held_by_all => Reservation::HeldByAll,
            Some(path) => Reservation::HeldBy(self.registrations[&path]),
        }
    }

    pub fn may_write(&self, path: Path) -> bool {
        self.holder.is_none() || self.registrations.contains_key(&path)
    }
}

struct Adapter {
    state: Arc<Mutex<State>>,
    machine: usize,
}

struct Claimed(Arc<Mutex<State>>, usize);

impl Drop for Claimed {
    fn drop(&mut self) {
        self.0.lock().claimed.remove(&self.1);
    }
}

impl Adapter {
    /// With this machine's paths that are up, of which there is at least one.
    fn reach(&self) -> Result<(MutexGuard<'_, State>, Vec<Path>), Fault> {
        let state = self.state.lock();
        let paths = (0..2).map(|path| (self.machine, path));
        let up: Vec<_> = paths.filter(|path| !state.down.contains(path)).collect();
        if up.is_empty() { Err(Fault::Away("no path".to_owned())) } else { Ok((state, up)) }
    }

    fn reach_as(&self, key: Key) -> Result<(MutexGuard<'_, State>, Vec<Path>), Fault> {
        let (state, mut paths) = self.reach()?;
        paths.retain(|path| state.registrations.get(path) == Some(&key));
        if paths.is_empty() { Err(Fault::Conflict) } else { Ok((state, paths)) }
    }
}

impl Attachment for Adapter {
    fn size_bytes(&self) -> u64 {
        self.state.lock().bytes.len() as u64
    }

    fn sector_bytes(&self) -> usize {
        4096
    }

    fn identity(&self) -> Option<String> {
        None
    }

    fn read(&self, offset: u64, length: usize) -> Result<Bytes, Fault> {
        Ok(Bytes::copy_from_slice(&self.reach()?.0.bytes[offset as usize..][..length]))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), Fault> {
        let (mut state, paths) = self.reach()?;
        if !state.may_write(paths[0]) {
            return Err(Fault::Conflict);
        }
        state.bytes[offset as usize..][..data.len()].copy_from_slice(data);
        Ok(())
    }

    fn flush(&self) -> Result<(), Fault> {
        self.write(0, &[])
    }

    fn claim(&self) -> Result<Option<Claim>, Fault> {
        let is_free = self.state.lock().claimed.insert(self.machine);
        Ok(is_free.then(|| Box::new(Claimed(Arc::clone(&self.state), self.machine)) as _))
    }

    fn reservations(&self) -> Result<&dyn Reservations, Fault> {
        Ok(self)
    }
}

impl Reservations for Adapter {
    fn can_persist(&self) -> Result<bool, Fault> {
        Ok(!self.reach()?.0.is_weak)
    }

    fn can_share(&self) -> Result<bool, Fault> {
        self.reach().map(|_| true)
    }

    fn keys(&self) -> Result<Vec<Key>, Fault> {
        Ok(self.reach()?.0.registrations.values().copied().collect())
    }

    fn reservation(&self) -> Result<Reservation, Fault> {
        Ok(self.reach()?.0.reservation())
    }

    fn register(&self, key: Key, persist: bool) -> Result<(), Fault> {
        let (mut state, paths) = self.reach()?;
        assert_eq!(persist, !state.is_weak);
        state.registrations.extend(paths.into_iter().map(|path| (path, key)));
        Ok(())
    }

    fn replace(&self, old: Key, new: Key, persist: bool) -> Result<(), Fault> {
        let (mut state, paths) = self.reach_as(old)?;
        assert_eq!(persist, !state.is_weak);
        state.registrations.extend(paths.into_iter().map(|path| (path, new)));
        Ok(())
    }

    fn reserve(&self, own: Key, holders: Holders) -> Result<(), Fault> {
        let (mut state, paths) = self.reach_as(own)?;
        let by_all = holders == Holders::All;
        let Some(holder) = state.holder else {
            (state.holder, state.is_held_by_all) = (Some(paths[0]), by_all);
            return Ok(());
        };
        if state.is_held_by_all == by_all && (by_all || paths.contains(&holder)) {
            Ok(())
        } else {
            Err(Fault::Conflict)
        }
    }

    fn preempt(&self, own: Key, victim: Key, abort: bool, holders: Holders) -> Result<(), Fault> {
        if abort && self.reach()?.0.is_weak {
            return Err(Fault::Unsupported("no such command".to_owned()));
        }
        let (mut state, paths) = self.reach_as(own)?;
        state.preempted.push(victim);
        if !state.registrations.values().any(|&key| key == victim) {
            return Err(Fault::Conflict);
        }
        let takes_over = state.reservation() == Reservation::HeldBy(victim);
        if takes_over {
            (state.holder, state.is_held_by_all) = (Some(paths[0]), holders == Holders::All);
        }
        state.registrations.retain(|path, key| *key != victim || takes_over && *path == paths[0]);
        Ok(())
    }
}
