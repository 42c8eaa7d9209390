//! The shared disk, as unkind as its contract allows.
//!
//! Requests overtake each other. A long write lands in pieces. What a paused process had in flight
//! may land when it wakes, and what a dead one had may land much later, or never.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{ready, try_join};
use glockworks_disk::hearsay::{RunEnds, Sighting};
use glockworks_disk::nbd::Witness;
use glockworks_disk::{
    Disk, DiskError, DiskFuture, Headroom, Key, MOST_OPEN_PROBES, MemoryDisk, MemoryMedium, Steps,
};
use glockworks_net::{FULL_SIZE_BYTES, Reading};
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::flaws::Meter;
use super::links::{Host, Links, Packet, Route};
use crate::world::{ProcessId, detail, world};

const LATEST_WRITE_OF_THE_DEAD: Duration = Duration::from_secs(20);
const LATEST_NEWS_OF_FENCING: Duration = Duration::from_secs(4);
const PACKET_BYTES: usize = 1500;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Told which process made the write that set it off.
type Tripwire = Box<dyn FnOnce(ProcessId)>;

pub struct SharedDisk {
    /// Every write is durable, and nodes that start from now on check it as they would a device.
    pub is_device: Cell<bool>,
    /// Where each of its earlier runs ended, if it tells nodes how far it has come, as the store does.
    pub run_ends: RefCell<Option<Vec<u64>>>,
    /// A node has shown it to lack something.
    pub is_old_copy: Cell<bool>,
    medium: MemoryMedium,
    links: Rc<Links>,
    longest_service: Duration,
    /// As the block store does, and a SAN does not. Any three seeds in a row have both.
    writes_in_steps: bool,
    stalls: Cell<u32>,
    /// For each stall of flushes, the longest forced write that still gets through.
    flush_stalls: RefCell<Vec<usize>>,
    /// These machines alone get nothing made durable.
    own_flush_stalls: RefCell<Vec<IpAddr>>,
    /// What each request of these machines takes longer, in a way that no link's reading shows.
    slow_paths: RefCell<Vec<(IpAddr, Duration)>>,
    /// These machines alone cannot read what begins at these offsets.
    blind_spots: RefCell<Vec<(IpAddr, u64)>>,
    /// While the disk's link is full, the bytes in a second that each connection gets of it.
    share_of_link: Cell<Option<u64>>,
    reads: Cell<u64>,
    writes: Cell<u64>,
    /// With the number of writes still to let by.
    tripwire: RefCell<Option<(u64, Tripwire)>>,
    /// Keys that were preempted by others, as opposed to given up on leaving.
    fenced: RefCell<FxHashSet<Key>>,
}

impl SharedDisk {
    pub fn witness(&self) -> Option<Witness> {
        let run = self.run_ends.borrow().as_ref()?.len() as u64;
        Some(Witness { store_id: 1, run_number: run, run_id: run, position: self.writes.get() })
    }

    pub fn new(medium: MemoryMedium, links: Rc<Links>, longest_service: Duration) -> Rc<Self> {
        let (stalls, flush_stalls, reads, writes, tripwire, fenced) = Default::default();
        Rc::new(Self {
            is_device: Cell::new(false),
            run_ends: RefCell::default(),
            is_old_copy: Cell::new(false),
            medium,
            links,
            longest_service,
            writes_in_steps: world().seed % 3 != 1,
            stalls,
            flush_stalls,
            own_flush_stalls: RefCell::default(),
            slow_paths: RefCell::default(),
            blind_spots: RefCell::default(),
            share_of_link: Cell::new(None),
            reads,
            writes,
            tripwire,
            fenced,
        })
    }

    pub fn medium(&self) -> &MemoryMedium {
        &self.medium
    }

    pub fn open(self: &Rc<Self>, host: Host, process: ProcessId) -> Rc<dyn Disk> {
        Rc::new(Handle(Rc::new(Client {
            disk: Rc::clone(self),
            session: self.medium.open(),
            address: host.address(),
            process,
            key: Cell::new(None),
            in_flight: RefCell::default(),
            queue_ends: Cell::default(),
            meter: self.links.new_meter(),
            stores_meter: self.links.new_meter(),
            reading_back: Cell::new(None),
            open_probes: Cell::new(0),
            bytes_moved: Cell::new(0),
            bytes_asked: Cell::new(0),
            needs_handshake: Cell::new(true),
        })))
    }

    /// Nothing is answered until the matching [`SharedDisk::resume`], as when the store restarts.
    pub fn stall(&self) {
        self.stalls.set(self.stalls.get() + 1);
    }

    pub fn resume(&self) {
        self.stalls.set(self.stalls.get() - 1);
    }

    /// Until `end`, nothing becomes durable but forced writes of up to `spared_bytes`. Reads and
    /// other writes are answered as usual.
    pub async fn stall_flushes(&self, spared_bytes: usize, end: impl Future) {
        self.flush_stalls.borrow_mut().push(spared_bytes);
        end.await;
        let mut stalls = self.flush_stalls.borrow_mut();
        let index = stalls.iter().position(|&it| it == spared_bytes).expect("it was pushed");
        stalls.remove(index);
    }

    /// As [`Self::stall_flushes`], for one host.
    pub async fn stall_flushes_of(&self, host: Host, end: impl Future) {
        self.own_flush_stalls.borrow_mut().push(host.address());
        end.await;
        self.own_flush_stalls.borrow_mut().retain(|&it| it != host.address());
    }

    /// Until `end`, each of the host's requests takes `delay` longer.
    pub async fn slow_path(&self, host: Host, delay: Duration, end: impl Future) {
        self.slow_paths.borrow_mut().push((host.address(), delay));
        end.await;
        self.slow_paths.borrow_mut().retain(|&it| it != (host.address(), delay));
    }

    /// Until `end`, the host's reads at `offset` fail.
    pub async fn fail_reads_of(&self, host: Host, offset: u64, end: impl Future) {
        self.blind_spots.borrow_mut().push((host.address(), offset));
        end.await;
        self.blind_spots.borrow_mut().retain(|&it| it != (host.address(), offset));
    }

    /// Until `end`, each connection's requests queue behind each other, and pass at this rate.
    pub async fn fill_link(&self, bytes_per_second: u64, end: impl Future) {
        self.share_of_link.set(Some(bytes_per_second));
        end.await;
        self.share_of_link.set(None);
    }

    /// Calls `tripwire` as soon as `writes` more writes have landed, before they are answered.
    pub fn after_writes(&self, writes: u64, tripwire: impl FnOnce(ProcessId) + 'static) {
        self.tripwire.replace(Some((writes, Box::new(tripwire))));
    }

    pub fn disarm(&self) {
        self.tripwire.take();
    }

    /// How many reads all clients together have asked for.
    pub fn reads(&self) -> u64 {
        self.reads.get()
    }

    /// How many writes have landed.
    pub fn writes(&self) -> u64 {
        self.writes.get()
    }

    pub fn is_fenced(&self, key: Key) -> bool {
        self.fenced.borrow().contains(&key)
    }

    fn count_write(&self, process: ProcessId) {
        self.writes.update(|writes| writes + 1);
        match self.tripwire.take() {
            Some((0, tripwire)) => tripwire(process),
            other => *self.tripwire.borrow_mut() = other.map(|(left, wire)| (left - 1, wire)),
        }
    }
}

struct Client {
    disk: Rc<SharedDisk>,
    session: Rc<MemoryDisk>,
    address: IpAddr,
    process: ProcessId,
    key: Cell<Option<Key>>,
    /// When each open request was made, oldest first.
    in_flight: RefCell<VecDeque<Duration>>,
    /// When the last request will have passed a full link.
    queue_ends: Cell<Duration>,
    meter: Rc<Meter>,
    stores_meter: Rc<Meter>,
    reading_back: Cell<Option<Reading>>,
    open_probes: Cell<u32>,
    bytes_moved: Cell<u64>,
    bytes_asked: Cell<u64>,
    /// It is new, or has had a large packet stuck, so nothing passes unless large packets do.
    needs_handshake: Cell<bool>,
}

impl Client {
    fn carry(self: &Rc<Self>, route: Route, bytes: usize, arrive: impl FnOnce() + 'static) {
        let bytes = if self.needs_handshake.get() { FULL_SIZE_BYTES } else { bytes };
        let is_lost = self.disk.links.loses(route, bytes);
        let (client, is_large) = (Rc::clone(self), bytes > self.session.sector_bytes());
        self.needs_handshake.update(|needs| needs || (is_lost && is_large));
        let is_request = route.0 == self.address;
        let meter = Rc::clone(if is_request { &self.meter } else { &self.stores_meter });
        self.disk.links.deliver(Packet { route, bytes, meter }, is_lost.into(), move || {
            // A small answer may have been on its way since before.
            client.needs_handshake.update(|needs| needs && (is_request || !is_large));
            arrive();
        });
    }

    fn submit<T: 'static>(
        self: &Rc<Self>,
        perform: impl FnOnce(&Self) -> DiskFuture<T> + 'static,
    ) -> DiskFuture<T> {
        self.transfer(0, 0, 0, perform)
    }

    fn transfer<T: 'static>(
        self: &Rc<Self>,
        request_bytes: usize,
        answer_bytes: usize,
        synced_bytes: usize,
        perform: impl FnOnce(&Self) -> DiskFuture<T> + 'static,
    ) -> DiskFuture<T> {
        let world = world();
        if !world.is_alive(self.process) {
            return Box::pin(futures::future::pending());
        }
        let made = world.now();
        self.in_flight.borrow_mut().push_back(made);
        self.bytes_asked.update(|bytes| bytes + (request_bytes + answer_bytes) as u64);
        let (answer, answered) = oneshot::channel();
        let serve = Box::new(move |client: Rc<Self>| {
            let result = perform(&client).now_or_never().expect("memory answers at once");
            let carrier = Rc::clone(&client);
            let route = (Host::Disk.address(), client.address);
            let is_fenced = matches!(result, Err(DiskError::Fenced));
            let deliver = move || {
                let place = client.in_flight.borrow().partition_point(|&other| other < made);
                client.in_flight.borrow_mut().remove(place);
                client.bytes_moved.update(|bytes| bytes + (request_bytes + answer_bytes) as u64);
                drop(answer.send(result));
            };
            if is_fenced {
                // Only the lease stops a node that is slow to learn of its fencing.
                let world = crate::world::world();
                let wait = world.dice.duration(Duration::ZERO..LATEST_NEWS_OF_FENCING);
                world.after(wait, move || carrier.carry(route, 0, deliver));
            } else {
                carrier.carry(route, answer_bytes, deliver);
            }
        });
        let client = Rc::clone(self);
        self.carry((self.address, Host::Disk.address()), request_bytes, move || {
            let service = crate::world::world().dice.delay(client.disk.longest_service);
            let held_up = client.hold_up(request_bytes + answer_bytes);
            client.serve_after(held_up + service, synced_bytes, serve);
        });
        Box::pin(answered.map(|answer| answer.unwrap_or(Err(DiskError::Fenced))))
    }

    /// What a slow path and a full link add to a request.
    fn hold_up(&self, bytes: usize) -> Duration {
        let queued = self.disk.share_of_link.get().map_or(Duration::ZERO, |bytes_per_second| {
            let passage = Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
            self.queue_ends.update(|ends| ends.max(world().now()) + passage);
            self.queue_ends.get() - world().now()
        });
        let paths = self.disk.slow_paths.borrow();
        queued + paths.iter().filter(|it| it.0 == self.address).map(|it| it.1).sum::<Duration>()
    }

    fn serve_after(
        self: Rc<Self>,
        wait: Duration,
        synced_bytes: usize,
        serve: Box<dyn FnOnce(Rc<Self>)>,
    ) {
        world().after(wait, move || {
            let world = world();
            let dice = &world.dice;
            if !world.is_alive(self.process) {
                match dice.below(4) {
                    0 => {}
                    1 => {
                        self.serve_after(dice.delay(LATEST_WRITE_OF_THE_DEAD), synced_bytes, serve)
                    }
                    _ => serve(self),
                }
            } else if self.disk.stalls.get() > 0
                || self.disk.flush_stalls.borrow().iter().any(|&spared| synced_bytes > spared)
                || synced_bytes > 0 && self.disk.own_flush_stalls.borrow().contains(&self.address)
                || world.is_paused(self.process)
            {
                self.serve_after(
                    dice.duration(Duration::ZERO..RETRY_INTERVAL),
                    synced_bytes,
                    serve,
                );
            } else {
                serve(self);
            }
        });
    }

    fn write(self: &Rc<Self>, offset: u64, data: Bytes, forced: bool) -> DiskFuture<()> {
        let (world, sector_bytes) = (world(), self.session.sector_bytes());
        let sectors = data.len() / sector_bytes;
        if sectors > 1 && world.dice.one_in(4) {
            let split = (1 + world.dice.index(sectors - 1)) * sector_bytes;
            let first = self.write(offset, data.slice(..split), forced);
            let second = self.write(offset + split as u64, data.slice(split..), forced);
            return Box::pin(try_join(first, second).map(|both| both.map(drop)));
        }
        self.note_write(offset, &data, if forced { "forced" } else { "not forced" });
        self.transfer(data.len(), 0, if forced { data.len() } else { 0 }, move |client| {
            let written = match forced {
                true => client.session.write_forced(offset, data),
                false => client.session.write(offset, data),
            };
            client.disk.count_write(client.process);
            written
        })
    }

    /// Once the writer is dead, the disk may crash at any point, and nobody sends the rest again.
    fn land(&self, steps: &Steps) -> Result<(), DiskError> {
        let (world, sector_bytes) = (world(), self.session.sector_bytes());
        for step in [&steps.first, &steps.second] {
            let mut left = step.clone();
            while !left.is_empty() {
                if !world.is_alive(self.process) && world.dice.one_in(2) {
                    return Ok(());
                }
                let (offset, mut data) = left.swap_remove(world.dice.index(left.len()));
                let sectors = data.len() / sector_bytes;
                if sectors > 1 && world.dice.one_in(4) {
                    let split = (1 + world.dice.index(sectors - 1)) * sector_bytes;
                    left.push((offset + split as u64, data.split_off(split)));
                }
                let written = self.session.write_forced(offset, data).now_or_never();
                self.disk.count_write(self.process);
                written.expect("memory answers at once")?;
            }
        }
        Ok(())
    }

    fn note_write(&self, offset: u64, data: &Bytes, manner: &str) {
        self.disk.links.traffic.borrow_mut().disk_bytes += data.len() as u64;
        world().trace(FxBuildHasher.hash_one((offset, data)));
        detail(format_args!("disk: write {offset:#x}+{:#x}, {manner}", data.len()));
    }
}

struct Handle(Rc<Client>);

impl Disk for Handle {
    fn size_bytes(&self) -> u64 {
        self.0.session.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.0.session.sector_bytes()
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.0.disk.reads.update(|reads| reads + 1);
        detail(format_args!("disk: read {offset:#x}+{length:#x}"));
        self.0.disk.links.traffic.borrow_mut().disk_bytes += length as u64;
        if self.0.disk.blind_spots.borrow().contains(&(self.0.address, offset)) {
            let error = DiskError::Failed("this machine cannot read there".into());
            return self.0.submit(|_| Box::pin(futures::future::ready(Err(error))));
        }
        self.0.transfer(0, length, 0, move |client| client.session.read(offset, length))
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.0.write(offset, data, self.0.disk.is_device.get())
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.0.write(offset, data, true)
    }

    fn writes_in_steps(&self) -> bool {
        self.0.disk.writes_in_steps
    }

    fn write_in_steps(&self, steps: Rc<Steps>) -> DiskFuture<()> {
        for (step, manner) in [(&steps.first, "first step"), (&steps.second, "second step")] {
            step.iter().for_each(|(offset, data)| self.0.note_write(*offset, data, manner));
        }
        let mut ranges = Vec::from_iter(steps.ranges());
        ranges.sort_by_key(|range| range.start);
        assert!(ranges.is_sorted_by(|one, next| one.end <= next.start), "writes overlap");
        let bytes = steps.bytes() as usize;
        let lengths = steps.places().map(|pieces| pieces.iter().map(|it| it.1.len()).sum());
        let longest = lengths.max().unwrap_or(0);
        self.0.transfer(bytes, 0, longest, move |client| Box::pin(ready(client.land(&steps))))
    }

    fn witness(&self) -> Option<Witness> {
        self.0.disk.witness()
    }

    fn sighting(&self) -> Option<Sighting> {
        Some(Sighting { latest: self.witness()?.into(), ends: RunEnds::default() })
    }

    fn require(&self, reached: Witness) -> DiskFuture<()> {
        let disk = &self.0.disk;
        let end = disk.run_ends.borrow().iter().flatten().nth(reached.run_number as usize).copied();
        disk.is_old_copy.update(|is_old| is_old || end.is_some_and(|end| end < reached.position));
        let refusal = disk.is_old_copy.get().then(|| DiskError::Replaced("an old copy".into()));
        Box::pin(ready(refusal.map_or(Ok(()), Err)))
    }

    fn flush(&self) -> DiskFuture<()> {
        detail(format_args!("disk: flush"));
        self.0.transfer(0, 0, usize::MAX, |client| client.session.flush())
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        detail(format_args!("disk: discard {offset:#x}+{length:#x}"));
        self.0.submit(move |client| client.session.discard(offset, length))
    }

    fn headroom(&self, taken_bytes: u64) -> DiskFuture<Option<Headroom>> {
        self.0.submit(move |client| client.session.headroom(taken_bytes))
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        self.0.key.set(Some(key));
        self.0.submit(move |client| client.session.register(key))
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.0.submit(move |client| {
            let world = world();
            // As if the store had lost power just before, too late for that key to resend.
            client.disk.medium.power_cut_for(key, world.dice.roll());
            if client.key.get() != Some(key) {
                client.disk.fenced.borrow_mut().insert(key);
            }
            client.session.preempt(key)
        })
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.0.submit(|client| client.session.keys())
    }

    fn link_reading(&self) -> Option<Reading> {
        Some(self.0.meter.read())
    }

    fn link_reading_back(&self) -> Option<Reading> {
        self.0.reading_back.get()
    }

    fn probe_link(&self) {
        if self.0.open_probes.get() == MOST_OPEN_PROBES {
            return;
        }
        self.0.open_probes.update(|open| open + 1);
        let (client, disk) = (Rc::clone(&self.0), Host::Disk.address());
        self.0.carry((client.address, disk), PACKET_BYTES, move || {
            let Reading { delivered_packets, lost_packets, delivered_bytes, .. } =
                client.stores_meter.read();
            let counts =
                Reading { delivered_packets, lost_packets, delivered_bytes, ..Reading::default() };
            // Answers can overtake each other here, which they cannot on a real connection.
            let newest = move |known: Option<Reading>| {
                known.filter(|it| it.delivered_packets > delivered_packets).or(Some(counts))
            };
            Rc::clone(&client).carry((disk, client.address), PACKET_BYTES, move || {
                client.reading_back.update(newest);
                client.open_probes.update(|open| open - 1);
            });
        });
    }

    fn can_share_key(&self) -> bool {
        true
    }

    fn bytes_moved(&self) -> u64 {
        self.0.bytes_moved.get()
    }

    fn bytes_open(&self) -> u64 {
        self.0.bytes_asked.get() - self.0.bytes_moved.get()
    }

    fn silent_for(&self) -> Duration {
        self.0.in_flight.borrow().front().map_or(Duration::ZERO, |&made| world().now() - made)
    }
}
