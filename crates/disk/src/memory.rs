//! A disk in memory, for tests and the simulator. Every request takes effect as it is submitted.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::ready;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::interface::check_range;
use crate::{Disk, DiskError, DiskFuture, Headroom, Key};

/// As at the store, the last of the reserve is kept for short writes.
const ALWAYS_FITTING_BYTES: usize = 128 << 10;

/// The platter that handles share. Clones refer to the same one.
#[derive(Clone)]
pub struct MemoryMedium {
    sector_bytes: usize,
    state: Rc<RefCell<State>>,
}

#[derive(Clone, Default)]
struct State {
    size_bytes: u64,
    /// If set, only so many bytes can be stored, and the disk then has a reserve of so many more.
    capacity: Option<(u64, u64)>,
    /// By offset. An absent sector is zeros.
    durable: BTreeMap<u64, Bytes>,
    /// For each sector, the versions that a power cut may lose, oldest first.
    volatile: BTreeMap<u64, Vec<Version>>,
    registered: BTreeSet<Key>,
    preempted: BTreeSet<Key>,
    handles_opened: u64,
}

#[derive(Clone)]
struct Version {
    /// `None` for a discard.
    data: Option<Bytes>,
    handle: u64,
    key: Option<Key>,
}

impl MemoryMedium {
    pub fn new(size_bytes: u64, sector_bytes: usize) -> Self {
        Self { sector_bytes, state: Rc::new(State { size_bytes, ..State::default() }.into()) }
    }

    pub fn grow(&self, size_bytes: u64) {
        let mut state = self.state.borrow_mut();
        state.size_bytes = state.size_bytes.max(size_bytes);
    }

    /// A new handle, without a key.
    pub fn open(&self) -> Rc<MemoryDisk> {
        let mut state = self.state.borrow_mut();
        state.handles_opened += 1;
        let (id, size_bytes) = (state.handles_opened, state.size_bytes);
        Rc::new(MemoryDisk { medium: self.clone(), size_bytes, id, key: Cell::new(None) })
    }

    /// An independent copy, unflushed writes included: cut its power and leave this one running.
    pub fn fork(&self) -> Self {
        Self { state: Rc::new(RefCell::new(self.state.borrow().clone())), ..*self }
    }

    /// Cuts the power of the disk and of all its clients, so that nobody resends anything. Each
    /// sector is left with any one of the values that it has had since it was last durable.
    pub fn power_cut(&self, seed: u64) {
        self.state.borrow_mut().lose(seed, |_| true);
    }

    /// A power cut of the disk that the client with `key` does not survive. The other clients
    /// resend what they kept, so only this key's unflushed writes are at risk.
    pub fn power_cut_for(&self, key: Key, seed: u64) {
        self.state.borrow_mut().lose(seed, |version| version.key == Some(key));
    }

    /// The bytes that have been written and not discarded.
    pub fn stored_bytes(&self) -> u64 {
        self.state.borrow().stored_sectors() * self.sector_bytes as u64
    }

    /// Leaves `free_bytes` of headroom. Past `reserve_bytes` more, long writes of new sectors fail.
    pub fn run_short(&self, free_bytes: u64, reserve_bytes: u64) {
        let capacity = self.stored_bytes() + free_bytes;
        self.state.borrow_mut().capacity = Some((capacity, reserve_bytes));
    }

    pub fn end_shortage(&self) {
        self.state.borrow_mut().capacity = None;
    }

    /// Changes whole sectors behind every client's back, as a faulty disk would.
    pub fn decay(&self, offset: u64, data: &[u8]) {
        let mut state = self.state.borrow_mut();
        for (at, sector) in
            (offset..).step_by(self.sector_bytes).zip(data.chunks(self.sector_bytes))
        {
            state.volatile.remove(&at);
            state.durable.insert(at, Bytes::copy_from_slice(sector));
        }
    }

    /// The offsets of the sectors that read differently in the two.
    pub fn differences(&self, other: &Self) -> BTreeSet<u64> {
        let both = [self.state.borrow(), other.state.borrow()];
        let written =
            both.iter().flat_map(|state| state.durable.keys().chain(state.volatile.keys()));
        written
            .copied()
            .filter(|&offset| both[0].latest(offset) != both[1].latest(offset))
            .collect()
    }

    /// Sectors that a power cut could change.
    pub fn unflushed_sectors(&self) -> usize {
        self.state.borrow().volatile.len()
    }
}

impl State {
    fn has(&self, offset: u64) -> bool {
        self.durable.contains_key(&offset) || self.volatile.contains_key(&offset)
    }

    fn latest(&self, offset: u64) -> Option<&Bytes> {
        match self.volatile.get(&offset).and_then(|versions| versions.last()) {
            Some(version) => version.data.as_ref(),
            None => self.durable.get(&offset),
        }
    }

    fn stored_sectors(&self) -> u64 {
        let new = self.volatile.keys().filter(|offset| !self.durable.contains_key(offset));
        (self.durable.len() + new.count()) as u64
    }

    fn lose(&mut self, seed: u64, at_risk: impl Fn(&Version) -> bool) {
        let mut random = StdRng::seed_from_u64(seed);
        // A fair coin per sector would almost never keep or lose the whole of a long write.
        let survival = [0.0, 0.1, 0.5, 0.5, 0.9, 1.0][random.random_range(0..6)];
        for versions in self.volatile.values_mut() {
            versions.retain(|version| !at_risk(version) || random.random_bool(survival));
        }
        self.make_durable(at_risk);
    }

    /// Each sector's newest chosen version becomes durable, and supersedes the older ones.
    fn make_durable(&mut self, chosen: impl Fn(&Version) -> bool) {
        self.volatile.retain(|&offset, versions| {
            if let Some(newest) = versions.iter().rposition(&chosen) {
                match versions.drain(..=newest).next_back().and_then(|version| version.data) {
                    Some(data) => self.durable.insert(offset, data),
                    None => self.durable.remove(&offset),
                };
            }
            !versions.is_empty()
        });
    }
}

/// One client's handle on a [`MemoryMedium`]. Its flush covers its own writes and no others.
pub struct MemoryDisk {
    medium: MemoryMedium,
    size_bytes: u64,
    id: u64,
    key: Cell<Option<Key>>,
}

impl MemoryDisk {
    /// A handle on a new medium with 512-byte sectors.
    pub fn new(size_bytes: u64) -> Rc<Self> {
        MemoryMedium::new(size_bytes, 512).open()
    }

    pub fn medium(&self) -> &MemoryMedium {
        &self.medium
    }

    fn perform<T: 'static>(
        &self,
        request: impl FnOnce(&mut State) -> Result<T, DiskError>,
    ) -> DiskFuture<T> {
        let mut state = self.medium.state.borrow_mut();
        let fenced = self.key.get().is_some_and(|key| state.preempted.contains(&key));
        Box::pin(ready(if fenced { Err(DiskError::Fenced) } else { request(&mut state) }))
    }

    fn check_change(&self, state: &State, offset: u64, length: u64) -> Result<(), DiskError> {
        check_range(offset, length, state.size_bytes, self.sector_bytes())?;
        if self.key.get().is_none() && !state.registered.is_empty() {
            return Err(DiskError::Reserved);
        }
        Ok(())
    }

    fn version(&self, data: Option<Bytes>) -> Version {
        Version { data, handle: self.id, key: self.key.get() }
    }

    fn put(&self, offset: u64, data: &Bytes, forced: bool) -> DiskFuture<()> {
        self.perform(|state| {
            self.check_change(state, offset, data.len() as u64)?;
            if let Some((capacity, reserve)) = state.capacity
                && data.len() > ALWAYS_FITTING_BYTES
                && state.stored_sectors() * self.sector_bytes() as u64 >= capacity + reserve
                && !(offset..offset + data.len() as u64)
                    .step_by(self.sector_bytes())
                    .all(|at| state.has(at))
            {
                return Err(DiskError::NoSpace);
            }
            for start in (0..data.len()).step_by(self.sector_bytes()) {
                let offset = offset + start as u64;
                let sector = data.slice(start..start + self.sector_bytes());
                if forced {
                    state.volatile.remove(&offset);
                    state.durable.insert(offset, sector);
                } else {
                    state.volatile.entry(offset).or_default().push(self.version(Some(sector)));
                }
            }
            Ok(())
        })
    }
}

impl Disk for MemoryDisk {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        self.medium.sector_bytes
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.perform(|state| {
            check_range(offset, length as u64, state.size_bytes, self.sector_bytes())?;
            let range = offset..offset + length as u64;
            let durable = state.durable.range(range.clone()).map(|(at, data)| (at, Some(data)));
            let volatile = state.volatile.range(range).map(|(at, versions)| {
                (at, versions.last().and_then(|version| version.data.as_ref()))
            });
            let mut buffer = vec![0; length];
            for (at, data) in durable.chain(volatile) {
                let sector = &mut buffer[(at - offset) as usize..][..self.sector_bytes()];
                match data {
                    Some(data) => sector.copy_from_slice(data),
                    None => sector.fill(0),
                }
            }
            Ok(buffer.into())
        })
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.put(offset, &data, false)
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.put(offset, &data, true)
    }

    fn flush(&self) -> DiskFuture<()> {
        self.perform(|state| {
            state.make_durable(|version| version.handle == self.id);
            Ok(())
        })
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.perform(|state| {
            self.check_change(state, offset, length)?;
            let range = offset..offset + length;
            for (&at, _) in state.durable.range(range.clone()) {
                state.volatile.entry(at).or_default();
            }
            for (_, versions) in state.volatile.range_mut(range) {
                versions.push(self.version(None));
            }
            Ok(())
        })
    }

    fn headroom(&self, _taken_bytes: u64) -> DiskFuture<Option<Headroom>> {
        self.perform(|state| {
            let total_bytes = state.size_bytes;
            let stored_bytes = state.stored_sectors() * self.sector_bytes() as u64;
            let free = |(capacity, _): (u64, u64)| capacity.saturating_sub(stored_bytes);
            let free_bytes = state.capacity.map_or(total_bytes, free);
            Ok(Some(Headroom::new(free_bytes, stored_bytes, total_bytes)))
        })
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        self.perform(|state| {
            assert_eq!(self.key.replace(Some(key)).unwrap_or(key), key, "a handle has one key");
            if state.preempted.contains(&key) {
                return Err(DiskError::Fenced);
            }
            state.registered.insert(key);
            Ok(())
        })
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.perform(|state| {
            state.registered.remove(&key);
            state.preempted.insert(key);
            state.make_durable(|version| version.key == Some(key));
            Ok(())
        })
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.perform(|state| Ok(state.registered.iter().copied().collect()))
    }

    fn silent_for(&self) -> Duration {
        Duration::ZERO
    }
}
