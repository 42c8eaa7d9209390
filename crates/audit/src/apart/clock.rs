//! One clock for a record made on several machines.
//!
//! A witness answers each datagram with the time since it started. An answer was given after its
//! question was sent and before it came back, so it bounds the asker's clock from both sides,
//! whatever the network did. Wall clocks play no part.

use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::record::Recorder;
use crate::time::{MILLISECOND, Nanos, SECOND, Span, now, seconds};

const PERIOD: Duration = Duration::from_millis(50);
const PATIENCE: Duration = Duration::from_millis(500);
/// Two machines' clocks may differ in rate by one part in this many, ten times a poor crystal's error.
const DRIFT: i64 = 1000;

pub fn serve(socket: &UdpSocket, began: Nanos) -> Result<()> {
    let mut question = [0; 8];
    loop {
        let (_, asker) = socket.recv_from(&mut question)?;
        // A lost answer only makes that machine's bounds wider.
        let _ = socket.send_to(&[question, (now() - began).to_le_bytes()].concat(), asker);
    }
}

/// One question to the witness. Even without an answer, it shows that the machine was running.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tick {
    pub local: Span,
    pub answer: Option<Nanos>,
}

pub struct Follower {
    socket: UdpSocket,
    ticks: Recorder,
}

impl Follower {
    pub fn new(witness: &str, path: &Path) -> Result<Self> {
        let socket = UdpSocket::bind("0.0.0.0:0")?;
        socket.connect(witness).with_context(|| format!("cannot reach {witness}"))?;
        socket.set_read_timeout(Some(PATIENCE))?;
        Ok(Self { socket, ticks: Recorder::open(path)? })
    }

    fn tick(&self) -> Tick {
        let (asked, mut reply) = (now(), [[0; 8]; 2]);
        let mut answer = None;
        if self.socket.send(&asked.to_le_bytes()).is_ok() {
            // Answers to earlier questions may still arrive.
            while answer.is_none() && self.socket.recv(reply.as_flattened_mut()).is_ok() {
                let [question, time] = reply.map(u64::from_le_bytes);
                answer = (question == asked).then_some(time);
            }
        }
        let tick = Tick { local: Span::new(asked, now()), answer };
        self.ticks.append(&tick);
        std::thread::sleep(PERIOD);
        tick
    }

    /// When the witness started, by this machine's clock. It wraps if that was before the boot.
    pub fn began(&self) -> Result<Nanos> {
        let deadline = now() + 30 * SECOND;
        while now() < deadline {
            if let Tick { local, answer: Some(answer) } = self.tick() {
                return Ok(local.to.wrapping_sub(answer));
            }
        }
        bail!("the witness does not answer; start `audit apart witness` first")
    }

    pub fn follow(&self) -> ! {
        loop {
            self.tick();
        }
    }
}

/// The least and the most by which the witness's clock can be ahead, at one local time.
#[derive(Clone, Copy)]
struct Lead {
    at: Nanos,
    least: i64,
    most: i64,
}

impl Lead {
    fn carried_to(self, at: Nanos) -> Self {
        let slack = self.at.abs_diff(at) as i64 / DRIFT + 1;
        Self { at, least: self.least - slack, most: self.most + slack }
    }

    fn narrowed_by(self, other: Self) -> Self {
        let Self { least, most, .. } = other.carried_to(self.at);
        Self { at: self.at, least: self.least.max(least), most: self.most.min(most) }
    }
}

/// Turns one machine's times into the witness's.
pub struct Bounds(Vec<Lead>);

impl Bounds {
    pub fn new(ticks: impl IntoIterator<Item = Tick>) -> Result<Self> {
        let lead = |Tick { local, answer }| {
            let (answer, slack) = (answer? as i64, local.length() as i64 / DRIFT);
            let (least, most) = (answer - local.to as i64, answer - local.from as i64);
            Some(Lead { at: local.from, least: least - slack, most: most + slack })
        };
        let mut leads: Vec<_> = ticks.into_iter().filter_map(lead).collect();
        ensure!(!leads.is_empty(), "it never heard the witness");
        leads.sort_by_key(|lead| lead.at);
        for index in 1..leads.len() {
            leads[index] = leads[index].narrowed_by(leads[index - 1]);
        }
        for index in (1..leads.len()).rev() {
            leads[index - 1] = leads[index - 1].narrowed_by(leads[index]);
        }
        if let Some(lead) = leads.iter().find(|lead| lead.least > lead.most) {
            bail!(
                "its clock or the witness's jumped, near {:.1} s after its boot; use a new folder \
                 after each boot",
                seconds(lead.at)
            );
        }
        Ok(Self(leads))
    }

    /// The earliest and the latest that the witness's clock can have shown at this local time.
    pub fn at(&self, local: Nanos) -> Span {
        let next = self.0.partition_point(|lead| lead.at < local);
        let before = self.0[next.saturating_sub(1)].carried_to(local);
        let lead = before.narrowed_by(self.0[next.min(self.0.len() - 1)]);
        Span::new(local.saturating_add_signed(lead.least), local.saturating_add_signed(lead.most))
    }

    /// How far apart the two bounds are, for a person.
    pub fn describe(&self) -> String {
        let mut widths: Vec<_> = self.0.iter().map(|lead| lead.most - lead.least).collect();
        widths.sort_unstable();
        let [median, worst] = [widths.len() / 2, widths.len() - 1]
            .map(|index| widths[index] as f64 / MILLISECOND as f64);
        format!("known to within {median:.2} ms at the median, and {worst:.2} ms at worst")
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;

    /// Times are milliseconds.
    pub fn tick(asked: u64, answer: u64, answered: u64) -> Tick {
        let local = Span::new(asked * MILLISECOND, answered * MILLISECOND);
        Tick { local, answer: Some(answer * MILLISECOND) }
    }

    #[test]
    fn the_bounds_hold_the_truth_however_lopsided_the_delay() {
        // The witness is 5 s behind. One answer is slow to go out, and the other to come back.
        let bounds = Bounds::new([tick(6000, 1200, 6201), tick(7000, 2001, 7300)]).unwrap();
        for local in [5500, 6100, 6500, 7200, 9000].map(|it| it * MILLISECOND) {
            let Span { from, to } = bounds.at(local);
            assert!((from..=to).contains(&(local - 5 * SECOND)));
            assert!(to - from < 10 * MILLISECOND);
        }
    }

    #[test]
    fn a_clock_that_jumps_is_refused() {
        assert!(Bounds::new([tick(6000, 1000, 6001), tick(7000, 2100, 7001)]).is_err());
    }
}
