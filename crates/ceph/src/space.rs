//! How much more the pool can hold.
//!
//! Ceph's figures are seconds old, and a thousand nodes must not ask for them at every turn. So a
//! handle keeps a sample, and allows itself only its part of the room during the time that a write
//! can take to show. One that has taken more waits, and is not refused, since its count may be too high.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use glockworks_disk::Headroom;
use serde::Deserialize;
use serde_json::json;

use crate::image::OBJECT_BITS;
use crate::pool::Pool;

/// By Ceph's defaults, OSDs report every 5 s, and the manager passes that on every 2 s.
const REPORTING_LAG: Duration = Duration::from_secs(10);
const LEAST_LIFE: Duration = Duration::from_secs(1);
const LONGEST_LIFE: Duration = Duration::from_secs(30);
/// For a new sample. It is longer when the old one would probably refuse a write.
const PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE_WHEN_LOW: Duration = Duration::from_secs(5);
/// A sample is kept for as long as this rate would take to fill the pool.
const BYTES_PER_SECOND: u64 = 50 << 30;

#[derive(Clone, Copy)]
pub struct Sample {
    stored_bytes: u64,
    /// Until Ceph refuses.
    room_bytes: u64,
    writers: u64,
    /// A quota counts whole objects, or each up to its last written byte.
    has_quota: bool,
}

impl Sample {
    /// `None` until Ceph's manager has figures for the pool.
    pub fn take(pool: &Pool, writers: usize) -> io::Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Pools {
            pools: Vec<Entry>,
        }
        #[derive(Deserialize)]
        struct Entry {
            name: String,
            stats: Usage,
        }
        #[derive(Deserialize)]
        struct Usage {
            stored: u64,
            max_avail: u64,
        }
        #[derive(Deserialize)]
        struct Quota {
            quota_max_bytes: u64,
            current_num_bytes: u64,
            quota_max_objects: u64,
            current_num_objects: u64,
        }
        let Pools { pools } = pool.ask_monitors(json!({ "prefix": "df" }))?;
        let found = pools.into_iter().find(|it| it.name == pool.name).map(|it| it.stats);
        let Some(usage) = found.filter(|it| it.stored + it.max_avail > 0) else { return Ok(None) };
        let quota: Quota =
            pool.ask_monitors(json!({ "prefix": "osd pool get-quota", "pool": pool.name }))?;
        let as_bytes = |objects: u64| objects.saturating_mul(1 << OBJECT_BITS);
        let (mut stored_bytes, mut room_bytes) = (usage.stored, usage.max_avail);
        for (used, most) in [
            (quota.current_num_bytes, quota.quota_max_bytes),
            (as_bytes(quota.current_num_objects), as_bytes(quota.quota_max_objects)),
        ] {
            if most > 0 && most.saturating_sub(used) < room_bytes {
                (stored_bytes, room_bytes) = (used, most.saturating_sub(used));
            }
        }
        let has_quota = quota.quota_max_bytes > 0 || quota.quota_max_objects > 0;
        Ok(Some(Self { stored_bytes, room_bytes, writers: writers.max(1) as u64, has_quota }))
    }

    fn headroom(self) -> Headroom {
        let total_bytes = self.stored_bytes + self.room_bytes;
        let reserve = (total_bytes / 20).max(256 << 20);
        let free_bytes = self.room_bytes.saturating_sub(reserve);
        let grain_bytes = self.has_quota.then_some(1 << OBJECT_BITS);
        Headroom { grain_bytes, ..Headroom::new(free_bytes, self.stored_bytes, total_bytes) }
    }
}

pub enum Answer {
    Known(Option<Headroom>),
    /// Ask again soon.
    Wait,
}

/// Pure: its caller takes the samples, and counts the room that the handle has taken.
#[derive(Default)]
pub struct Space {
    sample: Option<Sample>,
    /// When each recent sample was asked for, and what had been taken by then. The first is the
    /// last of those whose writes the newest sample is sure to show.
    marks: VecDeque<(Instant, u64)>,
    sampling: Option<(Instant, u64)>,
}

impl Space {
    /// If so, the caller takes one and passes it to [`Self::handle_sample`].
    pub fn wants_sample(&mut self, now: Instant, taken_bytes: u64) -> bool {
        let lasting = self.sample.filter(|&it| !self.has_used_its_part(it, taken_bytes));
        let life = Duration::from_secs(lasting.map_or(0, |it| it.room_bytes / BYTES_PER_SECOND));
        let is_old = |&(at, _): &(Instant, u64)| now - at >= life.clamp(LEAST_LIFE, LONGEST_LIFE);
        let wants = self.sampling.is_none() && self.marks.back().is_none_or(is_old);
        if wants {
            self.sampling = Some((now, taken_bytes));
        }
        wants
    }

    /// Without a new one, the last still stands.
    pub fn handle_sample(&mut self, sample: Option<Sample>) {
        let mark = self.sampling.take().expect("a sample was wanted");
        self.marks.push_back(mark);
        while self.marks.get(1).is_some_and(|&(at, _)| mark.0 - at >= REPORTING_LAG) {
            self.marks.pop_front();
        }
        self.sample = sample.or(self.sample);
    }

    /// To a question that was first put at `asked`.
    pub fn answer(&self, asked: Instant, now: Instant, taken_bytes: u64) -> Answer {
        let Some(sample) = self.sample else {
            return if self.marks.is_empty() { Answer::Wait } else { Answer::Known(None) };
        };
        let headroom = sample.headroom();
        // Only the caller knows how much is too little. So nobody is given old figures, unless the
        // monitors are away. A later sample is not waited for, or slow ones would never end the wait.
        let patience = if headroom.is_low_for(u64::MAX) { PATIENCE_WHEN_LOW } else { PATIENCE };
        let is_old = self.sampling.is_some_and(|(at, _)| at <= asked && now - at < patience);
        let waits =
            is_old || headroom.free_bytes > 0 && self.has_used_its_part(sample, taken_bytes);
        if waits { Answer::Wait } else { Answer::Known(Some(headroom)) }
    }

    fn has_used_its_part(&self, sample: Sample, taken_bytes: u64) -> bool {
        let shown_bytes = self.marks.front().map_or(0, |&(_, bytes)| bytes);
        // A question that has waited may be older than the mark.
        taken_bytes.saturating_sub(shown_bytes) * sample.writers > sample.room_bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of the writers takes 64 MiB every tenth of a second, or its share if that is less.
    #[test]
    fn writers_fill_a_pool_whose_figures_lag_and_never_overfill_it() {
        for (total_bytes, writers) in [(2 << 30, 1), (2 << 30, 4), (1 << 40, 96), (1 << 44, 1000)] {
            let (mut space, mut now, mut written) = (Space::default(), Instant::now(), 0);
            let mut history = VecDeque::from([0; 90]);
            for _ in 0..3_000 {
                now += Duration::from_millis(100);
                history.push_back(written * writers);
                let stored_bytes = history.pop_front().unwrap();
                if space.wants_sample(now, written) {
                    let room_bytes = total_bytes - stored_bytes;
                    space.handle_sample(Some(Sample {
                        stored_bytes,
                        room_bytes,
                        writers,
                        has_quota: false,
                    }));
                }
                if let Answer::Known(headroom) = space.answer(now, now, written) {
                    written += (headroom.unwrap().free_bytes / (4 * writers)).min(64 << 20);
                }
                assert!(written * writers < total_bytes);
            }
            assert!(written * writers > total_bytes / 100 * 85);
            let last = space.answer(now, now, written);
            assert!(matches!(last, Answer::Known(Some(Headroom { free_bytes: 0, .. }))));
        }
    }

    /// The last sample was taken a minute ago, with `free_bytes` left, and a new one is on its way.
    fn idle_with(free_bytes: u64) -> (Space, Instant) {
        let (mut space, then) = (Space::default(), Instant::now());
        assert!(space.wants_sample(then, 0));
        space.handle_sample(Some(leaving(free_bytes)));
        let asked = then + Duration::from_secs(60);
        assert!(space.wants_sample(asked, 0));
        (space, asked)
    }

    fn leaving(free_bytes: u64) -> Sample {
        let room_bytes = free_bytes + (256 << 20);
        Sample { stored_bytes: 500 << 20, room_bytes, writers: 2, has_quota: true }
    }

    fn free_bytes(answer: Answer) -> Option<u64> {
        let Answer::Known(headroom) = answer else { return None };
        Some(headroom.unwrap().free_bytes)
    }

    #[test]
    fn old_figures_stand_only_once_the_monitors_are_away() {
        for (old, patience) in
            [(0, PATIENCE_WHEN_LOW), (3 << 20, PATIENCE_WHEN_LOW), (1 << 30, PATIENCE)]
        {
            let (space, asked) = idle_with(old);
            assert_eq!(free_bytes(space.answer(asked, asked + patience / 2, 0)), None);
            assert_eq!(free_bytes(space.answer(asked, asked + patience, 0)), Some(old));
        }
    }

    #[test]
    fn a_question_waits_for_one_slow_sample_and_not_for_the_next() {
        let (mut space, asked) = idle_with(0);
        let now = asked + 2 * LEAST_LIFE;
        space.handle_sample(Some(leaving(9 << 20)));
        assert!(space.wants_sample(now, 0));
        assert_eq!(free_bytes(space.answer(asked, now, 0)), Some(9 << 20));
    }
}
