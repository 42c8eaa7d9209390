//! Deciding whether a late store may go into its file.
//!
//! A frame shows which bytes a store changed, but not which it stored to, and a page shows no more of
//! the writes since. So two changes to different bytes may be parts of two versions of one record, and
//! merging them would make a third that nobody wrote. A direct read fills whole sectors in a row, so a
//! store is taken to cover all from the first sector that it changed to the last.

use std::ops::Range;

use rangemap::RangeSet;

/// The least that a direct read from a disk can fill.
const SECTOR: usize = 512;

/// What one dropped frame has that its file has not been given.
pub struct LateStore {
    pub page: u64,
    pub(super) before: Vec<u8>,
    /// `None` if it cannot be kept.
    pub(super) after: Option<Vec<u8>>,
    /// The bytes that are taken to be no part of the store, unless it changed them.
    pub(super) beside: RangeSet<usize>,
}

impl LateStore {
    /// Puts it into the page as the file has it now, and returns a span of the bytes that changed.
    /// `None`, with nothing changed, if any of its sectors has been changed since.
    /// Whatever lies past the file's end has been cut off, as any other store would have been.
    pub fn merge_into(&self, page: &mut [u8]) -> Option<Range<usize>> {
        let (before, after) = (&self.before, self.after.as_ref()?);
        let length = page.len().min(after.len());
        let is_stored = |at: usize| after[at] != before[at];
        let changed = Vec::from_iter((0..length).filter(|&at| is_stored(at)));
        if changed.iter().all(|&at| page[at] == after[at]) {
            return Some(0..0);
        }
        let span = *changed.first()?..changed.last()? + 1;
        let mut sectors =
            span.start / SECTOR * SECTOR..span.end.next_multiple_of(SECTOR).min(length);
        let may_be_stored = |at: usize| is_stored(at) || !self.beside.contains(&at);
        if sectors.any(|at| page[at] != before[at] && may_be_stored(at)) {
            return None;
        }
        changed.iter().for_each(|&at| page[at] = after[at]);
        Some(span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(before: &[u8], after: &[u8], file: &[u8]) -> Option<String> {
        let (before, after) = (before.into(), Some(after.into()));
        let store = LateStore { page: 0, before, after, beside: RangeSet::new() };
        let mut page = file.to_vec();
        let outcome = store.merge_into(&mut page);
        assert!(outcome.is_some() || page == file, "half of a store was merged");
        outcome.map(|_| String::from_utf8(page).unwrap())
    }

    /// Four sectors of dots, with a letter at each of these places.
    fn marked(places: &[usize]) -> Vec<u8> {
        (0..4 * SECTOR).map(|at| if places.contains(&at) { b'x' } else { b'.' }).collect()
    }

    fn is_kept(stored: &[usize], written: usize) -> bool {
        let outcome = merged(&marked(&[]), &marked(stored), &marked(&[written]));
        let both = marked(&[stored, &[written]].concat());
        outcome.inspect(|page| assert_eq!(page.as_bytes(), both)).is_some()
    }

    #[test]
    fn a_late_store_is_merged_unless_its_bytes_have_been_written_since() {
        assert_eq!(merged(b"....", b"ab..", b"....yz").as_deref(), Some("ab..yz"));
        assert_eq!(merged(b"....", b"abcd", b"..").as_deref(), Some("ab"));
        assert_eq!(merged(b"....", b"ab..", b".x.."), None);
    }

    #[test]
    fn a_late_store_is_not_mixed_with_another_version_of_its_record() {
        assert_eq!(merged(b"....", b"ab..", b"..yz"), None);
        assert_eq!(merged(b"....", b"ab..", b"...xyz"), None);
        assert_eq!(merged(b"....", b"ab..", b"a..."), None);
    }

    #[test]
    fn a_late_store_that_the_file_has_already_is_no_loss() {
        assert_eq!(merged(b"....", b"ab..", b"abyz").as_deref(), Some("abyz"));
        assert_eq!(merged(b"....", b"..cd", b"x.").as_deref(), Some("x."));
    }

    #[test]
    fn a_late_store_covers_its_sectors_and_those_between_them_and_no_others() {
        let places = [SECTOR - 1, SECTOR, 2 * SECTOR - 1, 2 * SECTOR];
        assert_eq!(places.map(|at| is_kept(&[SECTOR + 9], at)), [true, false, false, true]);
        assert!(is_kept(&[SECTOR - 1], SECTOR) && is_kept(&[SECTOR], SECTOR - 1));
        assert!(!is_kept(&[0, 2 * SECTOR], SECTOR + 9));
    }
}
