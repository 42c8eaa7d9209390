//! File contents that say what they are. Every word holds a value, and a check of that value, its
//! object and its place, so that another file's bytes, or misplaced ones, cannot pass for it.

use std::hash::{DefaultHasher, Hash, Hasher};

use crate::record::{Object, Reply};

const CHECK_BITS: u32 = 24;

/// Does not divide a page, so that lines straddle pages.
pub const LINE_LENGTH: usize = 104;

pub fn hash(of: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    of.hash(&mut hasher);
    hasher.finish()
}

/// Value 0 is all zeros, like a hole.
fn word(salt: u64, place: usize, value: u64) -> u64 {
    let mixed = (salt ^ value ^ (place as u64) << 44).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    if value == 0 { 0 } else { value << CHECK_BITS | mixed >> (64 - CHECK_BITS) }
}

pub fn encode(object: Object, value: u64, length: usize) -> Vec<u8> {
    let salt = hash(object);
    (0..length / 8).flat_map(|place| word(salt, place, value).to_le_bytes()).collect()
}

pub fn decode(object: Object, bytes: &[u8], length: usize) -> Reply {
    if bytes.len() != length {
        return Reply::Garbled(format!("{} bytes instead of {length}", bytes.len()));
    }
    let salt = hash(object);
    let (mut least, mut greatest) = (u64::MAX, 0);
    for (place, bytes) in bytes.as_chunks().0.iter().enumerate() {
        let found = u64::from_le_bytes(*bytes);
        let value = found >> CHECK_BITS;
        if found != word(salt, place, value) {
            return Reply::Garbled(format!("{found:#018x} at byte {}", place * 8));
        }
        (least, greatest) = (least.min(value), greatest.max(value));
    }
    Reply::Values(least, greatest)
}

/// Whether these look like some object's contents, and not like a hole.
pub fn is_all_of_one_value(bytes: &[u8]) -> bool {
    let words = Vec::from_iter(bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
    let is_alike = |pair: &[u64]| pair[0] != pair[1] && (pair[0] ^ pair[1]) >> CHECK_BITS == 0;
    words[0] >> CHECK_BITS != 0 && words.windows(2).all(is_alike)
}

pub fn encode_line(line: u64) -> Vec<u8> {
    let check = format!(" {:016x}", hash(line)).repeat(5);
    format!("{line:018x}{check}\n").into_bytes()
}

pub fn decode_line(bytes: &[u8]) -> Option<u64> {
    let line = u64::from_str_radix(str::from_utf8(bytes.get(..18)?).ok()?, 16).ok()?;
    (bytes == encode_line(line)).then_some(line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mix_of_two_writes_shows_both() {
        let mut bytes = encode(Object::Pages(1), 7, 64);
        bytes[32..].copy_from_slice(&encode(Object::Pages(1), 9, 64)[32..]);
        assert_eq!(decode(Object::Pages(1), &bytes, 64), Reply::Values(7, 9));
    }

    #[test]
    fn foreign_misplaced_and_short_contents_are_garbled() {
        let bytes = encode(Object::Pages(1), 7, 64);
        assert!(matches!(decode(Object::Pages(2), &bytes, 64), Reply::Garbled(_)));
        assert!(matches!(decode(Object::Pages(1), &bytes[8..], 56), Reply::Garbled(_)));
        assert!(matches!(decode(Object::Pages(1), &bytes[..56], 64), Reply::Garbled(_)));
    }

    #[test]
    fn a_torn_line_does_not_decode() {
        let mut bytes = encode_line(5);
        assert_eq!((bytes.len(), decode_line(&bytes)), (LINE_LENGTH, Some(5)));
        bytes[50..].copy_from_slice(&encode_line(6)[50..]);
        assert_eq!(decode_line(&bytes), None);
    }
}
