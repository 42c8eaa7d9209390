//! Mends one bad block in the log's last batch, whether it has rotted or was torn.
//!
//! A batch is written with one more block behind it, the XOR of its own. The next batch overwrites
//! that, and is then the proof that this one was whole. So it takes no room in the ring.

use std::io;

use super::BATCH_BYTES;
use crate::buffer::{ALIGNMENT, Buffer};
use crate::volume::ring::{Cursor, Found, HEADER_BYTES, Record, Ring};

/// In words, since every commit waits for this and a guided build left it a loop over bytes.
fn xor(target: &mut [u8], other: &[u8]) {
    const { assert!(HEADER_BYTES.is_multiple_of(8)) };
    for (word, other) in target.as_chunks_mut().0.iter_mut().zip(other.as_chunks().0) {
        *word = (u64::from_ne_bytes(*word) ^ u64::from_ne_bytes(*other)).to_ne_bytes();
    }
}

/// Fills the last block from those before it.
pub fn fill(blocks: &mut [u8]) {
    let (batch, parity) = blocks.split_at_mut(blocks.len() - ALIGNMENT);
    parity.fill(0);
    batch.chunks(ALIGNMENT).for_each(|block| xor(parity, block));
}

/// Takes the start of a batch that is not whole, and returns whether it is whole now. Only the
/// records' own checksums decide that.
pub fn mend(ring: &Ring, start: Cursor) -> io::Result<bool> {
    let mut blocks = Buffer::new(BATCH_BYTES);
    // What cannot be read may well lie beyond the log's end, and must not stop a start.
    if ring.read(start.position, &mut blocks).is_err() {
        return Ok(false);
    }
    let Some((length, difference)) = find_end(start, &blocks) else { return Ok(false) };
    for at in (0..length).step_by(ALIGNMENT) {
        xor(&mut blocks[at..], &difference);
        if is_whole(start, &blocks[..length]) {
            ring.write(start.position + at as u64, &blocks[at..][..ALIGNMENT])?;
            return Ok(true);
        }
        xor(&mut blocks[at..], &difference);
    }
    Ok(false)
}

/// The batch's length, and the XOR of its blocks and its parity.
fn find_end(start: Cursor, blocks: &[u8]) -> Option<(usize, Vec<u8>)> {
    let mut difference = blocks[..ALIGNMENT].to_vec();
    for length in (ALIGNMENT..blocks.len()).step_by(ALIGNMENT) {
        xor(&mut difference, &blocks[length..]);
        let is_end = |bytes: &[u8]| {
            Record::decode(start.run_id, bytes).is_some_and(|Found { record, position, .. }| {
                record == Record::End { batch_start: start.position }
                    && position == start.position + (length - HEADER_BYTES) as u64
            })
        };
        // The bad block may be the one that has the end.
        let found = &blocks[length - HEADER_BYTES..length];
        let mut mended = found.to_vec();
        xor(&mut mended, &difference[ALIGNMENT - HEADER_BYTES..]);
        if is_end(found) || is_end(&mended) {
            return Some((length, difference));
        }
    }
    None
}

fn is_whole(start: Cursor, batch: &[u8]) -> bool {
    let mut at = 0;
    while at + HEADER_BYTES <= batch.len()
        && let Some(found) = Record::decode(start.run_id, &batch[at..])
        && found.is_sound
        && found.position == start.position + at as u64
    {
        at += found.record.encoded_bytes();
    }
    at == batch.len()
}
