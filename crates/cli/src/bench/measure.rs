//! The clock, the arrival schedule and the summary of waits that the benchmarks share.

use std::time::Duration;

use hdrhistogram::Histogram;
use nix::time::ClockId;
use rand::Rng;
use rand_distr::Exp1;

/// Nanoseconds of `CLOCK_MONOTONIC`, which all processes of one machine can compare.
pub fn now_ns() -> u64 {
    let now = ClockId::CLOCK_MONOTONIC.now().expect("Linux always has a monotonic clock");
    Duration::from(now).as_nanos() as u64
}

pub fn nanoseconds(seconds: f64) -> u64 {
    (seconds * 1e9) as u64
}

/// The gap to the next arrival of a Poisson process.
pub fn next_gap_ns(per_second: f64, random: &mut impl Rng) -> u64 {
    nanoseconds(random.sample::<f64, _>(Exp1) / per_second)
}

/// Parses a duration, a rate or an exponent.
pub fn positive(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number| (1e-6..1e9).contains(number));
    number.ok_or("expected a number above zero and below a billion")
}

pub fn rounded(figure: f64) -> f64 {
    (figure * 1e3).round() / 1e3
}

pub struct Waits(Histogram<u64>);

impl Default for Waits {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are within the histogram's range"))
    }
}

impl Waits {
    pub fn add(&mut self, wait_ns: u64) {
        self.0.record(wait_ns).expect("the histogram grows to fit");
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile_ms(&self, quantile: f64) -> f64 {
        rounded(self.0.value_at_quantile(quantile) as f64 / 1e6)
    }
}
