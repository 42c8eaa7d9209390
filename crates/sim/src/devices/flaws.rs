//! Links that work, but badly, and what a kernel would measure on them.

use std::cell::Cell;
use std::time::Duration;

use glockworks_net::Reading;

/// TCP's shortest wait before it sends a packet again. It doubles with each try.
pub const FIRST_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Every packet takes this many milliseconds longer.
    Delay(u64),
    /// This many packets in a hundred are lost.
    Loss(u64),
    /// Packets of more than this many bytes vanish, and the sender is not told why.
    SmallMtu(usize),
}

/// The sending side's account of one connection.
pub struct Meter {
    reading: Cell<Reading>,
    packets_timed_out: Cell<u32>,
}

impl Meter {
    pub fn new(connection: u64) -> Self {
        let reading = Cell::new(Reading { connection, ..Reading::default() });
        Self { reading, packets_timed_out: Cell::new(0) }
    }

    pub fn read(&self) -> Reading {
        Reading { is_stalled: self.packets_timed_out.get() > 0, ..self.reading.get() }
    }

    pub fn note_timeout(&self) {
        self.packets_timed_out.update(|count| count + 1);
    }

    /// With TCP's own smoothing, so that a change of delay shows no sooner than it really would.
    pub fn note_delivery(&self, bytes: usize, losses: u32, round_trip: Duration) {
        self.packets_timed_out.update(|count| count - u32::from(losses > 0));
        let mut reading = self.reading.get();
        if reading.delivered_packets == 0 {
            reading.round_trip = round_trip;
        }
        reading.deviation = (3 * reading.deviation + reading.round_trip.abs_diff(round_trip)) / 4;
        reading.round_trip = (7 * reading.round_trip + round_trip) / 8;
        reading.delivered_packets += 1;
        reading.delivered_bytes += bytes as u64;
        reading.lost_packets += losses;
        self.reading.set(reading);
    }
}
