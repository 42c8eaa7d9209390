//! The ranges of user numbers that this machine gives to its users, for their containers.
//!
//! A process's user namespace would not show whose number it runs under, since a set-user-ID program
//! can take that number out of the namespace.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use super::blocking;

const READ_INTERVAL: Duration = Duration::from_secs(1);

/// By each range's first number: its length, and the first number of its owner's first range.
type Ranges = BTreeMap<u32, (u32, u32)>;

#[derive(Clone, Default)]
pub struct Subordinates(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    ranges: Ranges,
    /// `None` during a read, and if the file is not followed at all.
    read_at: Option<Instant>,
}

impl Subordinates {
    pub fn at_present() -> Self {
        let all = Self::default();
        all.read();
        all
    }

    fn read(&self) {
        match std::fs::read("/etc/subuid") {
            Ok(text) => self.set(&String::from_utf8_lossy(&text)),
            Err(error) if error.kind() == ErrorKind::NotFound => self.set(""),
            // We may only lack a descriptor.
            Err(_) => {}
        }
        self.known().read_at = Some(Instant::now());
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn set(&self, text: &str) {
        let mut accounts = BTreeMap::new();
        let ranges = text.lines().filter_map(|line| {
            let [owner, first, length] = Vec::from_iter(line.trim().split(':'))[..] else {
                return None;
            };
            let (first, length) = (first.parse().ok()?, length.parse().ok()?);
            // A single number is somebody's own, lent to a container. Root's account has no limits.
            (first > 0 && length > 1)
                .then(|| (first, (length, *accounts.entry(owner).or_insert(first))))
        });
        // The event loop takes this lock, so they are built and freed outside it.
        let mut ranges = ranges.collect();
        std::mem::swap(&mut self.known().ranges, &mut ranges);
    }

    /// Old ranges are read again for later calls, on another thread, since that can block.
    pub fn account_of(&self, user: u32) -> u32 {
        let mut known = self.known();
        if known.read_at.take_if(|it| user != 0 && it.elapsed() >= READ_INTERVAL).is_some() {
            let all = self.clone();
            drop(blocking::start(move || all.read()));
        }
        let mut below = known.ranges.range(..=user).rev();
        below.find(|&(first, &(length, _))| user - first < length).map_or(user, |(_, it)| it.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_of_one_persons_ranges_share_an_account() {
        let all = Subordinates::default();
        all.set("ann:100:10\nbob:110:10\nnonsense\nann:200:10\nbob:5:1\neve:0:9\n");
        let users = [0, 5, 99, 100, 109, 110, 119, 120, 209];
        assert_eq!(
            users.map(|user| all.account_of(user)),
            [0, 5, 99, 100, 100, 110, 110, 120, 100]
        );
    }
}
