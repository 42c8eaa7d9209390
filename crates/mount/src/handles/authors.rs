//! Telling a `close` that ends a job's writing from one that only drops an inherited descriptor.
//!
//! Every table of descriptors that has a handle sends a flush for it, at the latest as its process ends.
//! So while the only table that has written is yet to send one, the commit can be left to that.
//! It must be the opener's, since a job that has had a worker write its file relies on its own `close`.

/// The tables that have written through one handle, by the kernel's number for them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Authors {
    #[default]
    Nobody,
    Open(u64),
    /// It has sent a flush since its last write, or since its open.
    Closed(u64),
    /// Not the opener's alone.
    Others,
}

impl Authors {
    /// A write through the page cache names no table. Nor does an open, so its thread stands for it.
    pub fn note_write(&mut self, table: Option<u64>, is_by_opener: bool) {
        *self = match (*self, table) {
            (Self::Nobody, Some(table)) if is_by_opener => Self::Open(table),
            (Self::Open(one) | Self::Closed(one), Some(table)) if one == table => Self::Open(table),
            _ => Self::Others,
        };
    }

    /// Returns whether another table's flush is still to come.
    pub fn note_flush(&mut self, table: u64) -> bool {
        if *self == Self::Open(table) {
            *self = Self::Closed(table);
        }
        matches!(self, Self::Open(_))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sole_writer_that_has_yet_to_close_spares_others_the_commit() {
        let (mut authors, parent, child) = (Authors::default(), 1, 2);
        assert!(!authors.note_flush(child));
        authors.note_write(Some(parent), true);
        assert_eq!([child, parent, child].map(|it| authors.note_flush(it)), [true, false, false]);
        authors.note_write(Some(parent), true);
        assert!(authors.note_flush(child));
        authors.note_write(Some(child), false);
        assert_eq!([child, parent].map(|it| authors.note_flush(it)), [false, false]);
    }

    #[test]
    fn a_writer_that_did_not_open_the_file_spares_nobody() {
        let (mut authors, parent, child) = (Authors::default(), 1, 2);
        authors.note_write(Some(child), false);
        assert!(!authors.note_flush(parent));
    }
}
