//! The test mode: a write cache in the store's own memory, so that killing it is a power cut.
//!
//! It is as unkind as a disk may be. A flush covers only its own connection's writes, a forced
//! write only itself, and random parts of unflushed writes do get through.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use tokio::sync::RwLock;

use super::volume::{Lane, Read, Route, Volume};
use glockworks_disk::extents::{Content, Extent, ExtentMap};
use glockworks_disk::nbd::SECTOR_BYTES;

const CAPACITY_BYTES: u64 = 256 << 20;
const CHANCE_OF_LEAKING: f64 = 0.25;

pub struct VolatileCache {
    volume: Arc<Volume>,
    /// Locked across each request, so that data is never seen in neither place.
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    /// Tagged with the connection that wrote them.
    held: ExtentMap,
    bytes_since_count: u64,
    /// The log position that covers everything passed on to the volume.
    position: u64,
}

impl VolatileCache {
    pub fn new(volume: Arc<Volume>) -> Self {
        Self { volume, state: RwLock::default() }
    }

    /// Takes the volume's read of `range`, which must not have begun.
    pub async fn read(
        &self,
        range: Range<u64>,
        read: impl Future<Output = io::Result<Read>>,
    ) -> io::Result<Read> {
        let state = self.state.read().await;
        let mut read = read.await?;
        for extent in state.held.within(range.clone()) {
            extent.copy_into(range.start, &mut read.buffer);
            read.rotten.retain(|sector| !extent.range().contains(sector));
        }
        Ok(read)
    }

    /// Returns the position to commit if the change is forced.
    pub async fn change(&self, extent: Extent, forced: bool) -> io::Result<u64> {
        // A full host must refuse the write, and not some later flush or fencing.
        if !forced && matches!(extent.content, Content::Data(_)) {
            self.volume.make_room(std::iter::once(extent.range())).await?;
        }
        let mut state = self.state.write().await;
        // Another connection's flush must still find what this one overwrites.
        let foreign = state.held.within(extent.range()).filter(|held| held.tag != extent.tag);
        let mut passing: Vec<Extent> = foreign.collect();
        passing.extend(if forced { Some(extent.clone()) } else { leak(&extent) });
        self.pass_on(&mut state, passing).await?;
        if !forced {
            state.bytes_since_count += data_bytes(&extent);
            state.held.insert(extent);
        }
        if state.bytes_since_count > CAPACITY_BYTES / 2 {
            state.bytes_since_count = 0;
            if state.held.iter().map(data_bytes).sum::<u64>() > CAPACITY_BYTES / 2 {
                let everything = state.held.iter().cloned().collect();
                self.pass_on(&mut state, everything).await?;
            }
        }
        Ok(state.position)
    }

    /// Passes on the writes of one connection, or of all. Returns the position to commit.
    pub async fn flush(&self, connection: Option<u64>) -> io::Result<u64> {
        let mut state = self.state.write().await;
        let chosen = state.held.iter().filter(|held| connection.is_none_or(|id| held.tag == id));
        let chosen = chosen.cloned().collect();
        self.pass_on(&mut state, chosen).await?;
        Ok(state.position)
    }

    async fn pass_on(&self, state: &mut State, extents: Vec<Extent>) -> io::Result<()> {
        for extent in extents {
            let range = extent.range();
            // So that fault tests cover both.
            let route = if rand::random() { Route::Direct } else { Route::ThroughCache };
            let position =
                self.volume.change(extent.offset, extent.content, Lane::Bulk, route).await?;
            state.position = state.position.max(position);
            state.held.clear(range);
        }
        Ok(())
    }
}

/// Sometimes, a random run of the extent's sectors.
fn leak(extent: &Extent) -> Option<Extent> {
    let mut random = rand::rng();
    let sector_bytes = SECTOR_BYTES as u64;
    let sectors = extent.content.length() / sector_bytes;
    (sectors > 0 && random.random_bool(CHANCE_OF_LEAKING)).then(|| {
        let first = random.random_range(0..sectors);
        let run = first * sector_bytes..random.random_range(first + 1..=sectors) * sector_bytes;
        Extent {
            offset: extent.offset + run.start,
            content: extent.content.slice(run),
            tag: extent.tag,
        }
    })
}

fn data_bytes(extent: &Extent) -> u64 {
    if let Content::Data(data) = &extent.content { data.len() as u64 } else { 0 }
}
