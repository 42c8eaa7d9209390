//! The [`Disk`] on an image. Transfers go straight to its objects or to librbd, and whatever blocks gets a thread.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{join, join_all, ready};
use futures::{FutureExt, TryFutureExt};
use glockworks_disk::extents::split;
use glockworks_disk::order::Order;
use glockworks_disk::{Disk, DiskError, DiskFuture, Headroom, Key, OnRot, Stamped, check_range};
use glockworks_runtime::sleep;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::image::{Access, Image, OBJECT_BITS, Transfer};
use crate::keys::Keys;
use crate::objects::{Batch, Objects, object_at};
use crate::readers::Reader;
use crate::space::{Answer, Sample, Space};
use crate::{CephSettings, aside, failure, fitness, refuse_any};

const SECTOR_BYTES: usize = 512;
const POLL: Duration = Duration::from_millis(20);

pub struct CephDisk {
    link: Arc<Link>,
    size_bytes: u64,
}

struct Link {
    settings: Arc<CephSettings>,
    image: Image,
    /// For the writes that [`Link::needs_guard`]. It is opened at the first, since that too waits for room.
    guarded: OnceLock<Image>,
    opening_guarded: Mutex<()>,
    has_snapshots: AtomicBool,
    /// If the image is a snapshot.
    reader: Option<Reader>,
    objects: Arc<Objects>,
    keys: Keys,
    key: OnceLock<Key>,
    /// As far as librbd is known to reach. It would cut a longer request short, and report success.
    known_bytes: AtomicU64,
    was_found_fit: OnceLock<()>,
    state: Mutex<State>,
    quieter: Condvar,
}

#[derive(Default)]
struct State {
    submissions: u64,
    open: BTreeMap<u64, Request>,
    order: Order,
    bytes_moved: u64,
    space: Space,
    /// Requests wait for those that are about to be submitted.
    is_gathering: bool,
    /// For good: no request starts any more.
    has_ended: bool,
}

struct Request {
    range: Range<u64>,
    /// Until it starts.
    transfer: Option<Transfer>,
    submitted: Instant,
    answer: oneshot::Sender<Result<Stamped, DiskError>>,
}

impl State {
    fn end(&mut self) {
        self.has_ended = true;
        self.order = Order::default();
        self.open.retain(|_, request| request.transfer.is_none());
    }

    fn start(&mut self) -> Option<(u64, Range<u64>, Transfer)> {
        if self.is_gathering {
            return None;
        }
        let number = self.order.start()?;
        let request = self.open.get_mut(&number).expect("it was submitted");
        Some((number, request.range.clone(), request.transfer.take().expect("it starts once")))
    }
}

impl Link {
    fn submit(
        self: &Arc<Self>,
        offset: u64,
        length: u64,
        transfer: Transfer,
    ) -> DiskFuture<Stamped> {
        if let Err(error) = check_range(offset, length, u64::MAX, SECTOR_BYTES) {
            return Box::pin(ready(Err(error)));
        }
        let ((answer, answered), mut state) = (oneshot::channel(), self.state.lock());
        if !state.has_ended {
            let (number, range) = (state.submissions, offset..offset + length);
            state.submissions += 1;
            state.order.add(number, range.clone(), !matches!(transfer, Transfer::Read));
            let (transfer, submitted) = (Some(transfer), Instant::now());
            state.open.insert(number, Request { range, transfer, submitted, answer });
        }
        drop(state);
        self.start_what_can();
        Box::pin(answered.map(|outcome| outcome.unwrap_or(Err(DiskError::Fenced))))
    }

    fn known_bytes(&self) -> u64 {
        self.known_bytes.load(Ordering::Relaxed)
    }

    fn start_what_can(self: &Arc<Self>) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        loop {
            let Some((number, range, transfer)) = self.state.lock().start() else { break };
            let lacks_key = !matches!(transfer, Transfer::Read) && !self.keys.is_registered();
            let needs_guard = self.needs_guard(&range, &transfer);
            if !lacks_key && self.goes_to_an_object(&range) {
                match transfer {
                    Transfer::Read => {
                        let link = Arc::clone(self);
                        let then =
                            move |it: io::Result<_>| link.finish(number, it.map_err(failure));
                        self.objects.read(&self.image, range, then);
                        continue;
                    }
                    Transfer::Write(data) => {
                        let batch = batches.entry((object_at(range.start), needs_guard));
                        batch.or_default().push((number, (range.start, data)));
                        continue;
                    }
                    // librbd deletes a whole object.
                    Transfer::Zero if range.end - range.start == 1 << OBJECT_BITS => {}
                    Transfer::Zero => {
                        let link = Arc::clone(self);
                        self.objects.zero(&self.image, range, move |outcome| {
                            link.finish(
                                number,
                                outcome.map(|()| Stamped::default()).map_err(failure),
                            );
                        });
                        continue;
                    }
                }
            }
            let image = if needs_guard { self.guarded.get() } else { Some(&self.image) };
            if let Some(image) = image.filter(|_| !lacks_key && range.end <= self.known_bytes()) {
                self.send(image, number, range, &transfer);
                continue;
            }
            let link = Arc::clone(self);
            thread::spawn(move || {
                let allowed = if lacks_key { link.require_disuse() } else { Ok(()) };
                let image = |()| if needs_guard { link.open_guarded() } else { Ok(&link.image) };
                match link.reach(&range).and(allowed).and_then(image) {
                    Ok(image) => link.send(image, number, range, &transfer),
                    Err(error) => link.finish(number, Err(error)),
                }
            });
        }
        for ((_, is_guarded), writes) in batches {
            self.send_together(writes, is_guarded);
        }
    }

    fn goes_to_an_object(self: &Arc<Self>, range: &Range<u64>) -> bool {
        if self.reader.is_none() && self.objects.wants_review(&self.image) {
            let link = Arc::clone(self);
            thread::spawn(move || link.objects.review(&link.image));
        }
        self.objects.can_take(&self.image, range)
    }

    /// Takes writes to one object, with their requests' numbers.
    fn send_together(self: &Arc<Self>, numbered: Vec<(u64, (u64, Bytes))>, is_guarded: bool) {
        let (link, writes) = (Arc::clone(self), numbered.iter().map(|it| it.1.clone()).collect());
        self.objects.write(&self.image, Batch { writes, is_guarded }, move |outcome| {
            let outcome = outcome.map(|()| Stamped::default()).map_err(failure);
            // A full pool refuses them all for the sake of one that lengthens the object.
            if outcome == Err(DiskError::NoSpace) && numbered.len() > 1 {
                return numbered
                    .into_iter()
                    .for_each(|it| link.send_together(vec![it], is_guarded));
            }
            let links = std::iter::repeat_n(link, numbered.len());
            links
                .zip(numbered)
                .for_each(|(link, (number, _))| link.finish(number, outcome.clone()));
        });
    }

    /// A full pool refuses an unguarded write only if it lengthens an object. Under a snapshot any
    /// write takes room, and unguarded ones would go on until the OSDs abort.
    fn needs_guard(&self, range: &Range<u64>, transfer: &Transfer) -> bool {
        matches!(transfer, Transfer::Write(_))
            && range.end > self.settings.vital_bytes
            && self.has_snapshots.load(Ordering::Relaxed)
    }

    fn open_guarded(&self) -> Result<&Image, DiskError> {
        let _only_opener = self.opening_guarded.lock();
        if let Some(image) = self.guarded.get() {
            return Ok(image);
        }
        let image = Image::open(&self.image.pool, &self.settings.image, Access::GuardedWrite);
        let image = image.map_err(failure)?;
        // The image may have grown during the opening.
        while image.size_bytes().map_err(failure)? < self.image.size_bytes().map_err(failure)? {
            thread::sleep(POLL);
        }
        Ok(self.guarded.get_or_init(|| image))
    }

    /// Each hears of a growth or a snapshot by itself.
    fn images(&self) -> impl Iterator<Item = &Image> {
        [&self.image].into_iter().chain(self.guarded.get())
    }

    fn send(self: &Arc<Self>, image: &Image, number: u64, range: Range<u64>, transfer: &Transfer) {
        let (link, length) = (Arc::clone(self), (range.end - range.start) as usize);
        let then = move |it: io::Result<Bytes>| {
            link.finish(number, it.map(Stamped::from).map_err(failure))
        };
        image.start(range.start, length, transfer, then);
    }

    fn finish(self: Arc<Self>, number: u64, outcome: Result<Stamped, DiskError>) {
        let mut state = self.state.lock();
        let Request { range, answer, .. } = state.open.remove(&number).expect("it has started");
        state.order.finish(number);
        state.bytes_moved += range.end - range.start;
        if outcome == Err(DiskError::Fenced) {
            state.end();
        }
        drop(state);
        self.quieter.notify_all();
        self.start_what_can();
        // First, so that a caller who then drops the handle and exits is the one to close the image.
        drop(self);
        // Nobody need be listening.
        _ = answer.send(outcome);
    }

    /// Only this client checks it, since Ceph knows nothing of keys.
    fn require_disuse(&self) -> Result<(), DiskError> {
        if self.reader.is_some() || !self.keys.list()?.is_empty() {
            return Err(DiskError::Reserved);
        }
        self.require_fitness()
    }

    fn require_fitness(&self) -> Result<(), DiskError> {
        if self.was_found_fit.get().is_none() {
            refuse_any(fitness::dangers(&self.image, &self.settings).map_err(failure)?)?;
        }
        self.was_found_fit.get_or_init(|| ());
        Ok(())
    }

    /// The image may have grown, and librbd may have yet to hear of it.
    fn reach(&self, range: &Range<u64>) -> Result<(), DiskError> {
        while range.end > self.least_size_bytes()? {
            let size_bytes = self.afresh().and_then(|it| it.size_bytes()).map_err(failure)?;
            let size_bytes = if self.reader.is_some() { 0 } else { size_bytes };
            check_range(range.start, range.end - range.start, size_bytes, SECTOR_BYTES)?;
            thread::sleep(POLL);
        }
        self.known_bytes.fetch_max(self.least_size_bytes()?, Ordering::Relaxed);
        Ok(())
    }

    fn least_size_bytes(&self) -> Result<u64, DiskError> {
        let lesser = |least: u64, image: &Image| image.size_bytes().map(|size| size.min(least));
        self.images().try_fold(u64::MAX, lesser).map_err(failure)
    }

    fn afresh(&self) -> io::Result<Image> {
        Image::open(&self.image.pool, &self.settings.image, Access::Read)
    }

    fn knows_of_every_snapshot(&self) -> Result<bool, DiskError> {
        let all = self.afresh().and_then(|it| it.undated_snapshots()).map_err(failure)?;
        self.has_snapshots.store(!all.is_empty(), Ordering::Relaxed);
        let knows = self.images().try_fold(true, |so_far, image| {
            let known = image.undated_snapshots().map_err(failure)?;
            Ok(so_far && known.last().map(|it| it.id) >= all.last().map(|it| it.id))
        });
        self.image.note_change();
        knows
    }

    /// Ceph's own commands make and delete snapshots too, with no word to us.
    fn look_for_snapshots(&self) -> Result<(), DiskError> {
        let known = self.image.undated_snapshots().map_err(failure)?;
        self.has_snapshots.store(!known.is_empty(), Ordering::Relaxed);
        Ok(())
    }

    fn leave(&self, key: Key) -> Result<(), DiskError> {
        let mut state = self.state.lock();
        state.end();
        self.quieter.wait_while(&mut state, |state| !state.open.is_empty());
        drop(state);
        self.keys.leave(key)
    }

    fn sample_space(&self) -> Result<(), DiskError> {
        let take = |keys: Vec<Key>| Sample::take(&self.image.pool, keys.len()).map_err(failure);
        let sample = self.look_for_snapshots().and_then(|()| self.keys.list()).and_then(take);
        self.state.lock().space.handle_sample(sample.clone().unwrap_or(None));
        sample
            .map(drop)
            .inspect_err(|error| tracing::warn!(%error, "cannot learn Ceph's free space"))
    }

    fn aside<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, DiskError> + Send + 'static,
    ) -> DiskFuture<T> {
        if let Err(error) = self.require_life() {
            return Box::pin(ready(Err(error)));
        }
        let link = Arc::clone(self);
        aside(move || {
            let outcome = work(&link);
            if matches!(outcome, Err(DiskError::Fenced)) {
                link.state.lock().end();
            }
            outcome
        })
    }

    fn require_life(&self) -> Result<(), DiskError> {
        if self.state.lock().has_ended { Err(DiskError::Fenced) } else { Ok(()) }
    }
}

impl CephDisk {
    /// It blocks.
    pub fn new(
        settings: Arc<CephSettings>,
        image: Image,
        reader: Option<Reader>,
    ) -> Result<Self, DiskError> {
        let size_bytes = image.size_bytes().map_err(failure)?;
        let (key, was_found_fit, state, quieter) = Default::default();
        let (guarded, opening_guarded, has_snapshots) = Default::default();
        let image_id = image.id().map_err(failure)?;
        let is_live = reader.is_none();
        let link = Link {
            keys: Keys::new(&image.pool, &image_id),
            objects: Objects::new(image_id),
            known_bytes: size_bytes.into(),
            settings,
            image,
            guarded,
            opening_guarded,
            has_snapshots,
            reader,
            key,
            was_found_fit,
            state,
            quieter,
        };
        link.look_for_snapshots()?;
        if is_live {
            link.image.count_changes().map_err(failure)?;
            link.objects.review(&link.image);
        }
        Ok(Self { link: Arc::new(link), size_bytes })
    }

    /// The keys are the live image's, which a snapshot must leave alone.
    fn change_keys(
        &self,
        change: impl FnOnce(&Link) -> Result<(), DiskError> + Send + 'static,
    ) -> DiskFuture<()> {
        self.link.aside(
            |link| if link.reader.is_some() { Err(DiskError::Reserved) } else { change(link) },
        )
    }
}

impl Disk for CephDisk {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        Box::pin(self.read_stamped(offset, length, OnRot::Fail).map_ok(|it| it.bytes))
    }

    fn read_stamped(&self, offset: u64, length: usize, _: OnRot) -> DiskFuture<Stamped> {
        let read = self.link.submit(offset, length as u64, Transfer::Read);
        if self.link.reader.is_none() {
            return read;
        }
        let confirm = |link: &Link| link.reader.iter().try_for_each(Reader::confirm);
        let link = Arc::clone(&self.link);
        Box::pin(read.and_then(move |bytes| link.aside(confirm).map_ok(|()| bytes)))
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        let submit =
            |at, data: Bytes| self.link.submit(at, data.len() as u64, Transfer::Write(data));
        let length = data.len() as u64;
        if check_range(offset, length, self.link.known_bytes(), SECTOR_BYTES).is_err()
            || length == 0
        {
            return Box::pin(submit(offset, data).map_ok(drop));
        }
        // A write to several objects would go through librbd, and cost each its stamp.
        let parts = split(offset..offset + length, 1 << OBJECT_BITS).map(|part| {
            submit(
                part.start,
                data.slice((part.start - offset) as usize..(part.end - offset) as usize),
            )
        });
        Box::pin(join_all(parts).map(|all| all.into_iter().try_for_each(|it| it.map(drop))))
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.write(offset, data)
    }

    fn submit_together(&self, submit: &mut dyn FnMut()) {
        self.link.state.lock().is_gathering = true;
        submit();
        self.link.state.lock().is_gathering = false;
        self.link.start_what_can();
    }

    /// Ceph confirms only what is durable.
    fn flush(&self) -> DiskFuture<()> {
        Box::pin(ready(self.link.require_life()))
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        let first_bytes = offset.wrapping_neg() % (1 << OBJECT_BITS);
        let is_inside = check_range(offset, length, self.link.known_bytes(), SECTOR_BYTES).is_ok();
        if !is_inside || !(1..=length).contains(&first_bytes) {
            return Box::pin(self.link.submit(offset, length, Transfer::Zero).map_ok(drop));
        }
        // librbd zeroes an object's end by setting its length, which a full pool refuses for an object
        // that is shorter still.
        let link = Arc::clone(&self.link);
        let first = link.submit(offset, first_bytes, Transfer::Zero);
        let rest = link.submit(offset + first_bytes, length - first_bytes, Transfer::Zero);
        let first = first.or_else(async move |error| {
            let read = || link.submit(offset, first_bytes, Transfer::Read);
            let is_done =
                error == DiskError::NoSpace && read().await?.bytes.iter().all(|&it| it == 0);
            if is_done { Ok(Stamped::default()) } else { Err(error) }
        });
        Box::pin(join(first, rest).map(|(first, rest)| first.and(rest).map(drop)))
    }

    fn headroom(&self, taken_bytes: u64) -> DiskFuture<Option<Headroom>> {
        let link = Arc::clone(&self.link);
        let mut asked = None;
        let mut ask = move || {
            link.require_life()?;
            let (mut state, now) = (link.state.lock(), Instant::now());
            let wants_sample = state.space.wants_sample(now, taken_bytes);
            let mut answer = state.space.answer(*asked.get_or_insert(now), now, taken_bytes);
            if let Answer::Known(Some(headroom)) = &mut answer {
                headroom.charges_overwrites = link.has_snapshots.load(Ordering::Relaxed);
            }
            drop(state);
            if wants_sample {
                drop(link.aside(Link::sample_space));
            }
            Ok(answer)
        };
        Box::pin(async move {
            loop {
                match ask()? {
                    Answer::Known(headroom) => return Ok(headroom),
                    Answer::Wait => sleep(POLL).await,
                }
            }
        })
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        assert_eq!(*self.link.key.get_or_init(|| key), key, "a handle has one key in its life");
        self.change_keys(move |link| link.require_fitness().and_then(|()| link.keys.register(key)))
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        let is_own = self.link.key.get() == Some(&key);
        self.change_keys(move |link| if is_own { link.leave(key) } else { link.keys.preempt(key) })
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.link
            .aside(|link| if link.reader.is_some() { Ok(Vec::new()) } else { link.keys.list() })
    }

    fn learn_of_snapshots(&self) -> DiskFuture<()> {
        let link = Arc::clone(&self.link);
        Box::pin(async move {
            while !link.aside(Link::knows_of_every_snapshot).await? {
                sleep(POLL).await;
            }
            Ok(())
        })
    }

    fn bytes_moved(&self) -> u64 {
        self.link.state.lock().bytes_moved
    }

    fn has_many_servers(&self) -> bool {
        true
    }

    fn unanswered_places(&self, age: Duration) -> Vec<u64> {
        let state = self.link.state.lock();
        let old = state.open.values().take_while(|it| it.submitted.elapsed() >= age);
        let objects =
            |it: &Request| it.range.start >> OBJECT_BITS..it.range.end.div_ceil(1 << OBJECT_BITS);
        old.filter(|it| it.transfer.is_none())
            .flat_map(objects)
            .map(|it| it << OBJECT_BITS)
            .collect()
    }

    fn probe_place(&self, address: u64) -> DiskFuture<()> {
        self.link.aside(move |link| match link.image.pool.read(&link.objects.name(address), 1) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(failure(error)),
            Ok(_) | Err(_) => Ok(()),
        })
    }

    fn silent_for(&self) -> Duration {
        let state = self.link.state.lock();
        state.open.values().next().map_or(Duration::ZERO, |oldest| oldest.submitted.elapsed())
    }
}

impl Drop for CephDisk {
    fn drop(&mut self) {
        self.link.state.lock().end();
    }
}
