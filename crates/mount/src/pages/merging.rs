//! Putting a late store into its file, unless a change has overtaken it.

use std::ops::Range;

use rangemap::RangeSet;

/// What one dropped frame has that its file has not been given.
pub struct LateStore {
    pub page: u64,
    /// The frame as it is now, and the places where that is new. `None` if it cannot be read.
    pub(super) stored: Option<(Vec<u8>, Vec<usize>)>,
    /// The bytes of the page that may have been changed since the frame was written back.
    pub(super) overtaken: RangeSet<usize>,
}

impl LateStore {
    /// Puts it into the page as the file has it now, and returns a span of the bytes that changed.
    /// `None`, with nothing changed, if any of them has been overtaken.
    /// Whatever lies past the file's end has been cut off, as any other store would have been.
    pub fn merge_into(&self, page: &mut [u8]) -> Option<Range<usize>> {
        let (frame, places) = self.stored.as_ref()?;
        let places = &places[..places.partition_point(|&at| at < page.len())];
        if places.iter().all(|&at| page[at] == frame[at]) {
            return Some(0..0);
        }
        let span = self.span_if_safe(places)?;
        places.iter().for_each(|&at| page[at] = frame[at]);
        Some(span)
    }

    /// The same without the page: what to write where. `None` if any of it has been overtaken.
    pub fn as_writes(&self) -> Option<Vec<(usize, &[u8])>> {
        let (frame, places) = self.stored.as_ref()?;
        let span = self.span_if_safe(places)?;
        Some(self.overtaken.gaps(&span).map(|run| (run.start, &frame[run])).collect())
    }

    fn span_if_safe(&self, places: &[usize]) -> Option<Range<usize>> {
        let is_safe = !places.iter().any(|at| self.overtaken.contains(at));
        is_safe.then_some(*places.first()?..places.last()? + 1)
    }
}
