//! A line for each task, with the time of each phase, as `scripts/where-time-goes` reads them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};

use super::notebook::append_to;
use crate::bench::measure::now_ns;

/// When a task was due, when it began, and when each of its phases ended.
pub type Marks = [u64; 8];

pub fn create(path: &Path) -> io::Result<()> {
    fs::write(path, "node due ran queued late search textures tile publish append review\n")
}

pub fn unix_seconds(instant_ns: u64) -> f64 {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    now.as_secs_f64() + (instant_ns as f64 - now_ns() as f64) / 1e9
}

pub struct Trace {
    lines: File,
    node: usize,
    scheduled_ns: [u64; 2],
}

impl Trace {
    pub fn open(path: &Path, node: usize) -> Result<Self> {
        Ok(Self { lines: append_to(path)?, node, scheduled_ns: scheduled_ns()? })
    }

    pub fn add(&mut self, marks: Marks) -> Result<()> {
        let before = std::mem::replace(&mut self.scheduled_ns, scheduled_ns()?);
        let scheduled = self.scheduled_ns.iter().zip(&before);
        let spans = scheduled.chain(marks[1..].iter().zip(&marks));
        let spans = spans.map(|(end, start)| format!(" {:.6}", (end - start) as f64 / 1e9));
        let (due, spans) = (unix_seconds(marks[0]), String::from_iter(spans));
        Ok(self.lines.write_all(format!("{} {due:.6}{spans}\n", self.node).as_bytes())?)
    }
}

/// How long this process has run, and how long it has queued for a core.
fn scheduled_ns() -> Result<[u64; 2]> {
    let text = fs::read_to_string("/proc/self/schedstat")?;
    let mut numbers = text.split(' ').map_while(|number| number.parse().ok());
    let (ran, queued) = numbers.next().zip(numbers.next()).context("schedstat is too short")?;
    Ok([ran, queued])
}
