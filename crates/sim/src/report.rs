//! What runs did, so that a pass can be told from a run in which nothing happened.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    counts: BTreeMap<Cow<'static, str>, u64>,
    /// Covers the time and order of every event, and all bytes sent or written.
    pub trace_hash: u64,
}

impl Tally {
    pub fn add(&mut self, what: impl Into<Cow<'static, str>>, amount: u64) {
        *self.counts.entry(what.into()).or_default() += amount;
    }

    pub fn get(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    pub fn merge(&mut self, other: Self) {
        self.trace_hash ^= other.trace_hash;
        for (what, amount) in other.counts {
            self.add(what, amount);
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, amount) in &self.counts {
            writeln!(formatter, "{amount:>14}  {what}")?;
        }
        write!(formatter, "trace hash {:016x}", self.trace_hash)
    }
}
