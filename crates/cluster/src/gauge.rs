//! Grades one direction of a network link from the kernel's readings.
//!
//! Echoes show that a link is there, but not that locks can move over it. A link is bad when it is
//! slow, loses many packets or keeps breaking, and has been like that for a while. One cut, one
//! reset or one late packet only puts it in doubt. A gauge outlives the link's connections, so
//! dialling again is no recovery. Only a run of packets that arrive promptly is.
//!
//! An idle link has too few packets to judge. So while a gauge is not [`Grade::Good`], its owner
//! takes a reading and sends a probe every [`PROBING`](crate::timing::PROBING).

use std::time::Duration;

use glockworks_net::{Reading, Sender};
use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::timing::{DOUBTFUL_DELAY, LAG, LASTING_SLIGHT_LAG, LASTING_TROUBLE, SLIGHT_LAG};

/// Harm is counted in delivered packets, each of which takes one point off. So it mounts up on a
/// link that loses more than one packet in this many.
const HARM_OF_A_LOSS: i64 = 12;
/// A cut loses everything that was in flight, and must still count as one mishap or two.
const MOST_CHANGE_AT_ONCE: i64 = 2 * HARM_OF_A_LOSS;
const BAD_HARM: i64 = 6 * HARM_OF_A_LOSS;
/// How many packets must arrive promptly, one after another, to clear a link of each grade. A link
/// that loses a quarter of them manages the first once in thirty thousand tries, and the second
/// once in a hundred million. It has a try after each loss.
const RUN_TO_END_DOUBT: u32 = 36;
const RUN_TO_RECOVER: u32 = 64;
/// Congestion control loses packets on purpose, to find out how much a link can take. With this
/// much delivered between two readings, losses are taken for that.
const BULK_BYTES: u64 = 256 << 10;
/// A connection earns nothing while it is younger, or one that kept breaking would earn its way out.
const SETTLED: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    #[default]
    Good,
    /// Something has gone wrong lately. Nothing is done about that, but many links in doubt show
    /// that a bad one is not to blame by itself.
    Doubtful,
    Bad,
}

/// What a gauge makes of round trips that are long, but shorter than [`LAG`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SlightDelay {
    /// For a sender whose probes get no answer. TCP then holds each acknowledgement back for 40 ms,
    /// which hides a delay of this size.
    Ignored,
    /// For a member whose own traffic may be what fills the queues.
    Excused,
    #[default]
    Counted,
}

#[derive(Default)]
pub struct Gauge {
    grade: Grade,
    last: Option<Reading>,
    replaced_at: Option<Instant>,
    /// When the first and the latest harm of the present trouble were seen.
    harmed: Option<(Instant, Instant)>,
    harm: i64,
    is_idle: bool,
    slow_since: Option<Instant>,
    slightly_slow_since: Option<Instant>,
    clean_run: u32,
}

impl Gauge {
    /// For a link that was in trouble when it was last seen, and must prove that it no longer is.
    pub fn on_trial() -> Self {
        Self { grade: Grade::Bad, ..Self::default() }
    }

    /// For a link whose past, up to this reading, says nothing about it.
    pub fn starting_at(last: Option<Reading>) -> Self {
        Self { last, ..Self::default() }
    }

    /// Whether the average round trip may only be remembering a queue that has gone. Each packet
    /// then takes an eighth off it.
    pub fn may_be_draining(&self, reading: Reading) -> bool {
        self.last.is_some_and(|last| {
            reading.delivered_packets == last.delivered_packets
                || reading.round_trip < last.round_trip * 15 / 16
        })
    }

    pub fn grade(&self) -> Grade {
        self.grade
    }

    /// By the latest reading.
    pub fn round_trip(&self) -> Duration {
        self.last.map_or(Duration::ZERO, |reading| reading.round_trip)
    }

    /// On the latest connection.
    pub fn delivered_bytes(&self) -> u64 {
        self.last.map_or(0, |reading| reading.delivered_bytes)
    }

    /// Whether nothing was delivered between the last two readings, so that they showed nothing.
    pub fn is_idle(&self) -> bool {
        self.is_idle
    }

    /// Takes a reading, and sends `probe` if the link is in trouble. Returns whether it wanted to.
    pub fn probe(
        &mut self,
        sender: &Sender,
        even_if_good: bool,
        probe: &impl Serialize,
        slight_delay: SlightDelay,
        now: Instant,
    ) -> bool {
        let Some(reading) = sender.reading() else { return false };
        self.take(reading, slight_delay, now);
        let is_wanted = even_if_good || self.grade != Grade::Good;
        if is_wanted && sender.queued_bytes() == 0 {
            sender.send(probe);
        }
        is_wanted
    }

    pub fn take(&mut self, reading: Reading, slight_delay: SlightDelay, now: Instant) {
        let (before, is_replaced) = match self.last.replace(reading) {
            Some(last) if last.connection == reading.connection => (last, false),
            last => (Reading::default(), last.is_some()),
        };
        let delivered = reading.delivered_packets.wrapping_sub(before.delivered_packets);
        let is_bulk = reading.delivered_bytes.wrapping_sub(before.delivered_bytes) >= BULK_BYTES;
        // Negative if packets that seemed lost have turned up since.
        let lost = reading.lost_packets.wrapping_sub(before.lost_packets).cast_signed();
        let lost = if is_bulk { 0 } else { i64::from(lost) };
        self.is_idle = delivered == 0;
        if is_replaced {
            self.replaced_at = Some(now);
        }

        // The deviation jumps with the first late packet, long before the average does.
        let may_be_slow = reading.round_trip + 2 * reading.deviation >= LAG
            || (slight_delay != SlightDelay::Ignored && reading.round_trip >= DOUBTFUL_DELAY);
        if lost > 0 || is_replaced || reading.is_stalled || (may_be_slow && delivered > 0) {
            self.grade = self.grade.max(Grade::Doubtful);
            self.clean_run = 0;
        } else if self.replaced_at.is_none_or(|at| now - at >= SETTLED) {
            self.clean_run = self.clean_run.saturating_add(delivered);
        }

        // A link that delivers nothing is silent, and silence has rules of its own.
        if delivered > 0 || is_replaced {
            self.count_harm(lost + i64::from(is_replaced), delivered, now);
            let is_slow = reading.round_trip >= LAG;
            self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
            let counts = slight_delay == SlightDelay::Counted && reading.round_trip >= SLIGHT_LAG;
            self.slightly_slow_since = counts.then(|| self.slightly_slow_since.unwrap_or(now));
        }
        // This does not wait for a delivery: on a very slow link the next is seconds away.
        if self.is_trouble_lasting(now) {
            self.grade = Grade::Bad;
        }

        let run = if self.grade == Grade::Bad { RUN_TO_RECOVER } else { RUN_TO_END_DOUBT };
        if self.clean_run >= run {
            *self = Self { last: self.last, is_idle: self.is_idle, ..Self::default() };
        }
    }

    fn count_harm(&mut self, mishaps: i64, delivered: u32, now: Instant) {
        let is_settled = self.replaced_at.is_none_or(|at| now - at >= SETTLED);
        let change = mishaps * HARM_OF_A_LOSS - if is_settled { i64::from(delivered) } else { 0 };
        let change = change.clamp(-MOST_CHANGE_AT_ONCE, MOST_CHANGE_AT_ONCE);
        self.harm = (self.harm + change).clamp(0, 2 * BAD_HARM);
        if change > 0 {
            self.harmed = Some((self.harmed.map_or(now, |(first, _)| first), now));
        }
    }

    fn is_trouble_lasting(&self, now: Instant) -> bool {
        let keeps_losing = self.harmed.is_some_and(|(first, last)| last - first >= LASTING_TROUBLE);
        (keeps_losing && self.harm >= BAD_HARM)
            || self.slow_since.is_some_and(|since| now - since >= LASTING_TROUBLE)
            || self.slightly_slow_since.is_some_and(|since| now - since >= LASTING_SLIGHT_LAG)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::PROBING;

    #[derive(Default)]
    struct Bench {
        gauge: Gauge,
        reading: Reading,
        slight_delay: SlightDelay,
        now: Instant,
    }

    impl Bench {
        /// Sends a probe at each step, which `meet` may change the fate of. Returns the worst grade.
        fn run(&mut self, seconds: f64, meet: impl Fn(u32, &mut Reading)) -> Grade {
            let steps = Duration::from_secs_f64(seconds).div_duration_f64(PROBING) as u32;
            let grades = (0..steps).map(|step| {
                self.now = self.now + PROBING;
                self.reading.delivered_packets += 1;
                meet(step, &mut self.reading);
                self.gauge.take(self.reading, self.slight_delay, self.now);
                self.gauge.grade()
            });
            grades.max().unwrap()
        }

        fn calm(&mut self, seconds: f64) -> Grade {
            self.run(seconds, |_, it| (it.round_trip, it.is_stalled) = (Duration::ZERO, false));
            self.gauge.grade()
        }
    }

    fn lose_one_in(count: u32) -> impl Fn(u32, &mut Reading) {
        move |step, reading| reading.lost_packets += u32::from(step % count == 0)
    }

    fn reconnect(reading: &mut Reading) {
        *reading = Reading { connection: reading.connection + 1, ..Reading::default() };
    }

    #[test]
    fn delay_is_bad_once_it_has_lasted() {
        let delay = |milliseconds| {
            move |_, it: &mut Reading| it.round_trip = Duration::from_millis(milliseconds)
        };
        let mut bench = Bench::default();
        assert_eq!(bench.run(60.0, delay(45)), Grade::Good);
        assert_eq!(bench.run(1.9, delay(200)), Grade::Doubtful);
        assert_eq!(bench.run(0.2, delay(200)), Grade::Bad);
        assert_eq!((bench.calm(1.5), bench.calm(0.2)), (Grade::Bad, Grade::Good));
    }

    #[test]
    fn a_slight_delay_is_bad_once_it_has_lasted_longer() {
        let worst = |slight_delay, seconds, milliseconds| {
            let delay = |_, it: &mut Reading| it.round_trip = Duration::from_millis(milliseconds);
            Bench { slight_delay, ..Bench::default() }.run(seconds, delay)
        };
        assert_eq!(worst(SlightDelay::Counted, 3.9, 80), Grade::Doubtful);
        assert_eq!(worst(SlightDelay::Counted, 4.1, 80), Grade::Bad);
        assert_eq!(worst(SlightDelay::Counted, 60.0, 65), Grade::Doubtful);
        assert_eq!(worst(SlightDelay::Excused, 60.0, 80), Grade::Doubtful);
        assert_eq!(worst(SlightDelay::Ignored, 60.0, 80), Grade::Good);
    }

    #[test]
    fn heavy_loss_is_bad_and_light_loss_is_not() {
        assert_eq!(Bench::default().run(600.0, lose_one_in(20)), Grade::Doubtful);
        assert_eq!(Bench::default().run(1.9, lose_one_in(4)), Grade::Doubtful);
        assert_eq!(Bench::default().run(2.2, lose_one_in(4)), Grade::Bad);
    }

    #[test]
    fn a_lucky_run_does_not_clear_a_link_that_loses_heavily() {
        let mut bench = Bench::default();
        bench.run(1.5, lose_one_in(4));
        assert_eq!(bench.calm(0.7), Grade::Doubtful);
        assert_eq!(bench.run(0.2, lose_one_in(4)), Grade::Bad);
    }

    #[test]
    fn what_a_stream_loses_to_congestion_is_not_held_against_its_link() {
        let stream = |_, reading: &mut Reading| {
            reading.delivered_packets += 1000;
            reading.delivered_bytes += 1_500_000;
            reading.lost_packets += 150;
        };
        assert_eq!(Bench::default().run(60.0, stream), Grade::Good);
    }

    #[test]
    fn a_cut_is_only_a_doubt_however_much_it_lost() {
        let mut bench = Bench::default();
        bench.calm(1.0);
        let cut = |_, reading: &mut Reading| {
            reading.delivered_packets -= 1;
            reading.lost_packets += 1;
            reading.is_stalled = true;
        };
        assert_eq!(bench.run(4.0, cut), Grade::Doubtful);
        assert_eq!(bench.run(0.1, |_, reading| reading.lost_packets += 50), Grade::Doubtful);
        assert_eq!(bench.calm(1.0), Grade::Good);
    }

    #[test]
    fn a_few_resets_are_a_doubt_and_endless_ones_are_bad() {
        let reset = |step, reading: &mut Reading| {
            reading.delivered_packets += 20;
            if step % 10 == 9 {
                reconnect(reading);
            }
        };
        let mut bench = Bench::default();
        assert_eq!(bench.run(1.25, reset), Grade::Doubtful);
        assert_eq!(bench.calm(2.0), Grade::Good);
        assert_eq!(bench.run(3.0, reset), Grade::Bad);
    }

    #[test]
    fn a_new_connection_does_not_clear_a_bad_link() {
        let mut bench = Bench { gauge: Gauge::on_trial(), ..Bench::default() };
        for _ in 0..10 {
            bench.run(5.0, lose_one_in(10));
            reconnect(&mut bench.reading);
            assert_eq!(bench.calm(0.5), Grade::Bad);
        }
        assert_eq!(bench.calm(2.5), Grade::Good);
    }
}
