//! The latest content of ranges of the disk, for those who hold writes that are not yet durable.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

/// What a write or a discard leaves in its range.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Content {
    Data(Bytes),
    Zeros(u64),
}

impl Content {
    pub fn length(&self) -> u64 {
        match self {
            Self::Data(data) => data.len() as u64,
            Self::Zeros(length) => *length,
        }
    }

    pub fn slice(&self, range: Range<u64>) -> Self {
        match self {
            Self::Data(data) => Self::Data(data.slice(range.start as usize..range.end as usize)),
            Self::Zeros(_) => Self::Zeros(range.end - range.start),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub offset: u64,
    pub content: Content,
    /// The owner's to use.
    pub tag: u64,
}

impl Extent {
    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.content.length()
    }

    /// Puts it in a buffer that starts at `offset` of the disk, and has room for all of it.
    pub fn copy_into(&self, offset: u64, buffer: &mut [u8]) {
        let target =
            &mut buffer[(self.offset - offset) as usize..(self.range().end - offset) as usize];
        match &self.content {
            Content::Data(data) => target.copy_from_slice(data),
            Content::Zeros(_) => target.fill(0),
        }
    }

    fn within(&self, range: Range<u64>) -> Option<Self> {
        let (start, end) = (range.start.max(self.offset), range.end.min(self.range().end));
        (start < end).then(|| Self {
            offset: start,
            content: self.content.slice(start - self.offset..end - self.offset),
            tag: self.tag,
        })
    }
}

/// Extents never overlap, so they can be written out in any order.
#[derive(Default)]
pub struct ExtentMap {
    by_end: BTreeMap<u64, Extent>,
    bytes: u64,
}

impl ExtentMap {
    pub fn is_empty(&self) -> bool {
        self.by_end.is_empty()
    }

    /// The total length of the extents.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Extent> {
        self.by_end.values()
    }

    /// The parts that lie inside `range`.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        let candidates = self.by_end.range(range.start + 1..);
        candidates.map_while(move |(_, extent)| extent.within(range.clone()))
    }

    pub fn insert(&mut self, extent: Extent) {
        if !extent.range().is_empty() {
            self.clear(extent.range());
            self.add(extent);
        }
    }

    fn add(&mut self, extent: Extent) {
        self.bytes += extent.content.length();
        self.by_end.insert(extent.range().end, extent);
    }

    pub fn clear(&mut self, range: Range<u64>) {
        while let Some((&end, extent)) = self.by_end.range(range.start + 1..).next()
            && extent.offset.max(range.start) < range.end
        {
            let rest = [extent.within(0..range.start), extent.within(range.end..end)];
            self.bytes -= extent.content.length();
            self.by_end.remove(&end);
            rest.into_iter().flatten().for_each(|part| self.add(part));
        }
    }

    pub fn retain(&mut self, keep: impl Fn(&Extent) -> bool) {
        self.by_end.retain(|_, extent| keep(extent));
        self.bytes = self.iter().map(|extent| extent.content.length()).sum();
    }
}

/// Cuts `range` at the multiples of `unit`.
pub fn split(range: Range<u64>, unit: u64) -> impl Iterator<Item = Range<u64>> {
    let mut next = range.start;
    std::iter::from_fn(move || {
        let start = next;
        next = range.end.min((start / unit + 1) * unit);
        (start < next).then_some(start..next)
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_an_array() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut model) = (ExtentMap::default(), [None; 64]);
        for _ in 0..10_000 {
            assert_eq!(map.bytes(), model.iter().flatten().count() as u64);
            let start = random.random_range(0..64);
            let range = start..random.random_range(start..=64);
            let offsets = range.start as u64..range.end as u64;
            let mut seen = [None; 64];
            for extent in map.within(offsets.clone()) {
                let Content::Data(data) = extent.content else { unreachable!() };
                for (at, byte) in data.iter().enumerate() {
                    seen[extent.offset as usize + at] = Some(*byte);
                }
            }
            assert_eq!(seen[range.clone()], model[range.clone()]);
            if random.random_bool(0.3) {
                map.clear(offsets);
                model[range].fill(None);
            } else {
                let data: Bytes =
                    range.clone().map(|at| *model[at].insert(random.random())).collect();
                map.insert(Extent { offset: offsets.start, content: Content::Data(data), tag: 0 });
            }
        }
    }
}
