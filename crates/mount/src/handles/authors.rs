//! Telling a `close` that ends a job's writing from one that only drops an inherited descriptor.
//!
//! Every table of descriptors that has a handle sends a flush for it, at the latest as its process ends.
//! So while the only table that has written is yet to send one, the commit can be left to that.

/// The tables that have written through one handle, by the kernel's number for them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Authors {
    #[default]
    Nobody,
    Open(u64),
    /// It has sent a flush since its last write.
    Closed(u64),
    Several,
}

impl Authors {
    /// A write through the page cache names no table.
    pub fn note_write(&mut self, table: Option<u64>) {
        *self = match (*self, table) {
            (Self::Nobody, Some(table)) => Self::Open(table),
            (Self::Open(one) | Self::Closed(one), Some(table)) if one == table => Self::Open(table),
            _ => Self::Several,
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
        authors.note_write(Some(parent));
        assert_eq!([child, parent, child].map(|it| authors.note_flush(it)), [true, false, false]);
        authors.note_write(Some(parent));
        assert!(authors.note_flush(child));
        authors.note_write(Some(child));
        assert_eq!([child, parent].map(|it| authors.note_flush(it)), [false, false]);
    }
}
