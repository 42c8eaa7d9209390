//! Searching and changing runs of bits, a word at a time.

use std::ops::Range;

use zerocopy::little_endian::U64;

/// The words that `bits` touches, each with a mask of its share.
fn masks(bits: Range<u64>) -> impl Iterator<Item = (usize, u64)> {
    let words = if bits.is_empty() { 0..0 } else { bits.start / 64..bits.end.div_ceil(64) };
    words.map(move |word| {
        let below = bits.start.saturating_sub(word * 64);
        let above = ((word + 1) * 64).saturating_sub(bits.end);
        (word as usize, (u64::MAX << below) & (u64::MAX >> above))
    })
}

/// The first bit among `bits` that equals `value`.
pub(crate) fn find(words: &[U64], bits: Range<u64>, value: bool) -> Option<u64> {
    masks(bits).find_map(|(word, mask)| {
        let matching = mask & if value { words[word].get() } else { !words[word].get() };
        (matching != 0).then(|| word as u64 * 64 + u64::from(matching.trailing_zeros()))
    })
}

pub(crate) fn get(words: &[U64], bit: u64) -> bool {
    words[(bit / 64) as usize].get() >> (bit % 64) & 1 == 1
}

/// Sets `bits` to `value`, unless any of them has it already. Says whether it did.
#[must_use]
pub(crate) fn flip_to(words: &mut [U64], bits: Range<u64>, value: bool) -> bool {
    if find(words, bits.clone(), value).is_some() {
        return false;
    }
    for (word, mask) in masks(bits) {
        words[word] ^= mask;
    }
    true
}

pub(crate) fn count(words: &[U64]) -> u64 {
    words.iter().map(|word| u64::from(word.get().count_ones())).sum()
}

/// The unbroken runs of bits that equal `value`, cut to `bits` and to pieces of `longest`.
pub(crate) fn runs(
    words: &[U64],
    mut bits: Range<u64>,
    value: bool,
    longest: u64,
) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let start = find(words, bits.clone(), value)?;
        let limit = bits.end.min(start.saturating_add(longest));
        bits.start = find(words, start..limit, !value).unwrap_or(limit);
        Some(start..bits.start)
    })
}
