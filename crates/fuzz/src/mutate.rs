//! Numbers that tend to break things, and ways to spoil bytes.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// The one source of chance in a case.
pub struct Fuzzer {
    random: SmallRng,
    /// Numbers that mean something to the target, such as ids and addresses.
    pub known: Vec<u64>,
}

impl Fuzzer {
    pub fn new(seed: u64) -> Self {
        Self { random: SmallRng::seed_from_u64(seed), known: Vec::new() }
    }

    pub fn below(&mut self, limit: usize) -> usize {
        self.random.random_range(0..limit)
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        &choices[self.below(choices.len())]
    }

    /// From 0 to `most`, and more often small than large.
    pub fn few(&mut self, most: usize) -> usize {
        let bits = self.below(most.max(1).ilog2() as usize + 1);
        self.below((most >> bits) + 1)
    }

    /// Of at most `bits` bits: small, known, next to a power of two, or anything.
    pub fn number(&mut self, bits: u32) -> u64 {
        let number = match self.below(8) {
            0..3 if !self.known.is_empty() => {
                let index = self.below(self.known.len());
                self.known[index].wrapping_add_signed(*self.pick(&[0, 0, 0, 0, 1, -1]))
            }
            0..5 => self.below(4) as u64,
            5 => u64::MAX - self.below(3) as u64,
            6 => (1_u64 << self.below(bits as usize)).wrapping_add_signed(*self.pick(&[-1, 0, 1])),
            _ => self.random.random(),
        };
        number & u64::MAX >> (64 - bits)
    }

    pub fn bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.random.fill(&mut bytes[..]);
        bytes
    }

    /// Changes a few places, mostly near either end, where structures keep their fields.
    pub fn spoil(&mut self, bytes: &mut [u8]) {
        for _ in 0..=self.few(3) {
            let Some(last) = bytes.len().checked_sub(1) else { return };
            let distance = self.few(last);
            let start = if self.one_in(2) { distance } else { last - distance };
            let width = (*self.pick(&[1, 2, 4, 8])).min(bytes.len() - start);
            match self.below(6) {
                0 => bytes[start] ^= 1 << self.below(8),
                1 => bytes[start] = bytes[start].wrapping_add_signed(*self.pick(&[1, -1])),
                2 => {
                    let length = self.few(bytes.len() - start);
                    let from = self.below(bytes.len() - length + 1);
                    bytes.copy_within(from..from + length, start);
                }
                _ => {
                    let number = self.number(8 * width as u32).to_le_bytes();
                    bytes[start..][..width].copy_from_slice(&number[..width]);
                }
            }
        }
    }

    /// As [`Self::spoil`], for bytes whose length may change too.
    pub fn reshape(&mut self, bytes: &mut Vec<u8>) {
        let at = self.below(bytes.len() + 1);
        match self.below(6) {
            0 => bytes.truncate(at),
            1 => drop(bytes.drain(at..at + self.few(bytes.len() - at))),
            2 => {
                // Such as a length that nothing follows.
                let number = postcard::to_stdvec(&self.number(64)).expect("cannot encode");
                bytes.splice(at..at, number);
            }
            _ => self.spoil(bytes),
        }
    }
}
