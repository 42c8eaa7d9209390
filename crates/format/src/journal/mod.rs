//! A slot's journal: a ring of records, each an atomic set of changes to metadata blocks.
//!
//! A change gives only the bytes that differ, and replay lays the changes over whatever is in
//! place, torn or not. That is right as long as the writer keeps these rules:
//!
//! 1. One record is in flight at a time, written forced, to both halves of the journal.
//! 2. A block is written in place only as a durable record left it.
//! 3. The tail moves past a change only when the block is durable in place, as new or newer.
//! 4. Before a block is changed by another node or holds file data, its changes here are behind
//!    the tail, or cancelled by a durable [`RecordBuilder::forget`].
//! 5. Before its first record, a durable header says that the journal is in use.
//!
//! The halves are copies of each other, because one copy of a last record that has rotted looks
//! just like a write that a crash tore. A record counts if either is whole.

mod record;
mod replay;
mod ring;
mod scan;

pub use record::RecordBuilder;
pub use replay::{Replayed, journals_in_use, replay};
pub use ring::{Mark, Ring, Write};
pub(crate) use scan::Backlog;
pub use scan::{JournalState, journaled_addresses};
