//! Mapped counters are exact, while the same pages are written and the file's tail is truncated.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{Error, InodeId, PAGE_BYTES, WriteAt};
use libc::S_IFREG;

use super::Stage;
use crate::files::Simulation;
use crate::files::call::{Answer, Call, Data};
use crate::files::mount::{Failure, Mount, Outcome};
use crate::world::world;

/// Each is so many strides into the file, and then so many bytes. Two counters share the first
/// page. The last is in the page that truncation cuts through.
const PLACES: [(u64, u64); 4] = [(0, 0), (0, 2048), (1, 8), (2, 0)];
/// In pages. The longer ones put the counters in more than one span.
const STRIDES: [u64; 4] = [1, 1, 20, 33];
/// Each actor has a word here, between the counters, for plain writes.
const FIRST_SLOT: u64 = 1024;

#[derive(Clone, Copy, Default)]
struct Counter {
    value: u64,
    author: Option<Incarnation>,
    /// What has been synced, or seen by another node.
    safe: u64,
    highest: u64,
}

struct Frame {
    simulation: Rc<Simulation>,
    inode: InodeId,
    counters: [Cell<Counter>; PLACES.len()],
    offsets: [u64; PLACES.len()],
    least_size: u64,
}

pub async fn play(stage: &Stage<'_>) {
    let world = world();
    let (_, inode) = stage.simulation.make_safely(stage.directory, S_IFREG).await;
    let stride = world.dice.pick(&STRIDES) * PAGE_BYTES;
    let offsets = PLACES.map(|(strides, bytes)| strides * stride + bytes);
    let least_size = 2 * stride + 64;
    let size_it = async |mount: &Rc<Mount>| {
        mount.must(Call::Truncate(inode, least_size)).await?;
        mount.must(Call::Sync(inode)).await
    };
    stage.persist(size_it).await;
    let (simulation, actors) = (Rc::clone(stage.simulation), Cell::new(0));
    let frame =
        Rc::new(Frame { simulation, inode, offsets, least_size, counters: Default::default() });
    let truncates = world.dice.one_in(2);
    let act = async |mount: &Rc<Mount>| {
        let slot = FIRST_SLOT + 8 * actors.replace(actors.get() + 1);
        for _ in stage.lines() {
            stage.simulation.rest().await;
            let index = world.dice.index(PLACES.len());
            match world.dice.below(16) {
                0 => frame.sync(mount).await?,
                1..3 => frame.check(mount, index).await?,
                3..5 => frame.write_and_read_back(mount, slot).await?,
                5..7 if truncates => frame.move_the_end(mount).await?,
                _ => frame.increment(mount, index).await?,
            }
        }
        Ok(())
    };
    let visit = async |mount: &Rc<Mount>| {
        mount.with_open(inode, act(mount)).await?.ok_or(Failure::Refused(Error::Stale))
    };
    stage.cast(visit).await;
    for index in 0..PLACES.len() {
        stage.persist(async |mount| frame.check(mount, index).await).await;
    }
}

impl Frame {
    /// The least that a counter which once stood at `counter` can be now.
    fn least(&self, counter: Counter, observer: &Mount) -> u64 {
        let is_lost = |author| author != observer.who() && self.simulation.is_lost(author);
        if counter.author.is_some_and(is_lost) { counter.safe } else { counter.value }
    }

    async fn increment(self: &Rc<Self>, mount: &Rc<Mount>, index: usize) -> Outcome<()> {
        let (frame, author) = (Rc::clone(self), Rc::clone(mount));
        let watch = move |old: &Answer| frame.incremented(&author, index, old.clone().number());
        mount
            .call_and_watch(Call::Increment(self.inode, self.offsets[index]), watch)
            .await
            .map(drop)
    }

    fn incremented(&self, mount: &Mount, index: usize, old: u64) {
        let (counter, author) = (self.counters[index].get(), Some(mount.who()));
        let due = self.least(counter, mount)..=counter.value;
        assert!(due.contains(&old), "counter {index} of {:x?} was {old}, not {due:?}", self.inode);
        let safe = if counter.author == author { counter.safe } else { old };
        let highest = counter.highest.max(old + 1);
        self.counters[index].set(Counter { value: old + 1, author, safe, highest });
    }

    async fn sync(&self, mount: &Rc<Mount>) -> Outcome<()> {
        let before = self.counters.each_ref().map(Cell::get);
        mount.must(Call::Sync(self.inode)).await?;
        for (counter, before) in self.counters.iter().zip(before) {
            if before.author == Some(mount.who()) {
                counter.update(|now| Counter { safe: now.safe.max(before.value), ..now });
            }
        }
        Ok(())
    }

    async fn read_word(&self, mount: &Rc<Mount>, offset: u64) -> Outcome<u64> {
        let (inode, cached) = (self.inode, world().dice.one_in(2));
        let word =
            mount.must(Call::Read { inode, bytes: offset..offset + 8, cached }).await?.data();
        Ok(u64::from_le_bytes(word[..].try_into().expect("the file is never that short")))
    }

    async fn check(&self, mount: &Rc<Mount>, index: usize) -> Outcome<()> {
        let before = self.counters[index].get();
        let read = self.read_word(mount, self.offsets[index]).await?;
        let due = self.least(before, mount)..=self.counters[index].get().highest;
        assert!(due.contains(&read), "counter {index} of {:x?} is {read}, not {due:?}", self.inode);
        Ok(())
    }

    async fn write_and_read_back(&self, mount: &Rc<Mount>, slot: u64) -> Outcome<()> {
        let word = world().dice.roll();
        let data = Data(Bytes::copy_from_slice(&word.to_le_bytes()));
        mount.must(Call::Write(self.inode, WriteAt::Offset(slot), data)).await?;
        self.simulation.rest().await;
        assert_eq!(
            self.read_word(mount, slot).await?,
            word,
            "a write to {:x?} is lost",
            self.inode
        );
        Ok(())
    }

    async fn move_the_end(&self, mount: &Rc<Mount>) -> Outcome<()> {
        let world = world();
        let call = match world.dice.below(3) {
            0 => Call::Write(self.inode, WriteAt::End, Data(Bytes::from_static(b"tail"))),
            _ => Call::Truncate(
                self.inode,
                self.least_size + world.dice.magnitude(0..3 * PAGE_BYTES),
            ),
        };
        mount.call(call).await.map(drop)
    }
}
