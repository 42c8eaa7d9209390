//! The users whose calls have been slow for longer than one failure can explain.
//!
//! Which call a thread is queued behind is always a guess, and any program can make a thread look
//! old and queued. A jam is a fact about the waits that we have served, so it is the condition for
//! failing a user's call for the sake of another of theirs. While the cluster keeps its promises
//! there is none.

use std::time::Duration;

use glockworks_runtime::Instant;
use rustc_hash::FxHashMap;

/// One failure costs a call less than this.
const ONE_FAILURE: Duration = Duration::from_secs(11);
/// A healthy cluster seldom takes this long over a request, even about a hot inode.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// A jam is over when its user has had no long wait for this long.
const RELIEF: Duration = Duration::from_secs(3);
/// A queue in the kernel lasts only while its head waits for us, or is on its way here.
const LULL: Duration = Duration::from_secs(1);
/// Calls that come out of the kernel's queues for this long show that there is a real queue.
const STEADY_ARRIVALS: Duration = Duration::from_secs(5);

/// The head of a queue can be short of a processor. A run must outlive that, or the calls behind
/// would count as young.
fn lull(has_a_queue: bool) -> Duration {
    if has_a_queue { RELIEF } else { LULL }
}

/// Which waits make up a run.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Waits {
    LongOf(u32),
    Long,
    /// Enough short ones make a long queue too.
    For(u64),
    All,
    /// Of calls that were found blocked in the kernel before they came. A busy node has few of these.
    Queued,
}

/// For each run of waits, when it began, and when it will be over unless another is seen.
#[derive(Default)]
pub struct Jams(FxHashMap<Waits, (Instant, Instant)>);

impl Jams {
    /// Call often, with each waiting request's inode, the time at which it came, and its user if any.
    pub fn observe(
        &mut self,
        waiting: impl Iterator<Item = (u64, Instant, Option<u32>)>,
        now: Instant,
    ) {
        self.0.retain(|_, &mut (_, end)| now < end);
        let end = now + lull(self.0.contains_key(&Waits::Queued));
        for (inode, came, user) in waiting {
            self.note([Waits::For(inode), Waits::All], came, end);
            if let Some(user) = user.filter(|_| now - came >= LONG_WAIT) {
                self.note_long_wait(user, came, now);
            }
        }
    }

    /// Call before [`Self::observe`]. While we did not look, a queue neither emptied nor moved.
    pub fn note_own_stall(&mut self, length: Duration) {
        for (waits, (since, end)) in &mut self.0 {
            match waits {
                Waits::Queued => (*since, *end) = (*since + length, *end + length),
                Waits::For(_) | Waits::All => *end = *end + length,
                Waits::LongOf(_) | Waits::Long => {}
            }
        }
    }

    /// Call after [`Self::observe`], if a call that is waiting has come out of a queue in the kernel.
    pub fn note_queued_call(&mut self, now: Instant) {
        self.note([Waits::Queued], now, now + lull(self.has_a_moving_queue(now)));
    }

    /// Short waits keep a call queued for long only if many are ahead of it, and those come here first.
    /// Without them, a thread that seems old has been waiting for something else.
    fn has_a_moving_queue(&self, now: Instant) -> bool {
        self.start_of(Waits::Queued, now).is_some_and(|since| now - since >= STEADY_ARRIVALS)
    }

    /// Also for a wait that was cut short for an overdue call: that is no sign of relief.
    pub fn note_long_wait(&mut self, user: u32, came: Instant, now: Instant) {
        self.note([Waits::LongOf(user), Waits::Long], came, now + RELIEF);
    }

    fn note(&mut self, runs: impl IntoIterator<Item = Waits>, came: Instant, end: Instant) {
        runs.into_iter().for_each(|waits| self.0.entry(waits).or_insert((came, end)).1 = end);
    }

    fn start_of(&self, waits: Waits, now: Instant) -> Option<Instant> {
        self.0.get(&waits).filter(|&&(_, end)| now < end).map(|&(since, _)| since)
    }

    pub fn has_caught(&self, user: u32, now: Instant) -> bool {
        let is_lasting =
            |&(since, end): &(Instant, Instant)| end - since >= ONE_FAILURE + RELIEF && now < end;
        self.0.get(&Waits::LongOf(user)).is_some_and(is_lasting)
    }

    /// Whether a queue moves, and requests about the inode have followed each other for longer than
    /// one failure takes.
    pub fn has_long_queue(&self, inode: u64, now: Instant) -> bool {
        self.has_a_moving_queue(now)
            && self.start_of(Waits::For(inode), now).is_some_and(|since| now - since >= ONE_FAILURE)
    }

    /// Since when some request or other has been waiting, if that is still so.
    pub fn busy_since(&self, now: Instant) -> Option<Instant> {
        self.start_of(Waits::All, now)
    }

    /// The earliest that a call can have joined a queue which it left at `came`. Only a run of
    /// waits, whoever's they are, makes a queue last longer than one failure.
    pub fn earliest_in_a_queue(&self, came: Instant) -> Instant {
        let short = self.start_of(Waits::All, came).filter(|_| self.has_a_moving_queue(came));
        let runs = self.start_of(Waits::Long, came).into_iter().chain(short);
        runs.fold(came - ONE_FAILURE, Instant::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: u64 = 7;
    const USER: u32 = 1000;

    fn at(seconds: u64) -> Instant {
        Instant::ORIGIN + Duration::from_secs(seconds)
    }

    /// From 100 s to 120 s, there is always a request that has waited this long.
    fn after_waits_of(length: Duration, were_queued: bool) -> Jams {
        let mut jams = Jams::default();
        for now in (0..=80).map(|tick| at(100) + length + Duration::from_millis(250) * tick) {
            jams.observe([(FILE, now - length, Some(USER))].into_iter(), now);
            were_queued.then(|| jams.note_queued_call(now));
        }
        jams
    }

    #[test]
    fn short_waits_make_a_long_queue_for_their_inode_but_no_jam() {
        let jams = after_waits_of(Duration::from_millis(50), true);
        assert_eq!(jams.earliest_in_a_queue(at(121)), at(100));
        assert!(jams.has_long_queue(FILE, at(121)) && !jams.has_long_queue(FILE + 1, at(121)));
        assert!(!jams.has_caught(USER, at(121)));
        assert_eq!(jams.earliest_in_a_queue(at(124)), at(124) - ONE_FAILURE);
    }

    #[test]
    fn a_busy_inode_has_no_long_queue_though_one_thread_comes_back_from_a_long_sleep() {
        let mut jams = after_waits_of(Duration::from_millis(50), false);
        jams.note_queued_call(at(120));
        assert!(!jams.has_long_queue(FILE, at(121)));
        assert_eq!(jams.earliest_in_a_queue(at(121)), at(121) - ONE_FAILURE);
    }

    #[test]
    fn a_long_queue_outlives_a_starved_head_but_not_for_ever() {
        let jams = after_waits_of(Duration::from_millis(50), true);
        assert!(jams.has_long_queue(FILE, at(123)) && !jams.has_long_queue(FILE, at(124)));
        assert_eq!(jams.earliest_in_a_queue(at(123)), at(100));
    }

    #[test]
    fn our_own_stall_neither_ends_a_queue_nor_shows_one() {
        for were_queued in [true, false] {
            let mut jams = after_waits_of(Duration::from_millis(50), were_queued);
            jams.note_queued_call(at(120));
            jams.note_own_stall(Duration::from_secs(6));
            jams.observe([(FILE, at(126), Some(USER))].into_iter(), at(126));
            assert_eq!(jams.has_long_queue(FILE, at(126)), were_queued);
        }
    }

    #[test]
    fn a_jam_lasts_while_calls_are_failed_for_an_overdue_one() {
        let mut jams = after_waits_of(LONG_WAIT, false);
        assert!(jams.has_caught(USER, at(123)) && !jams.has_caught(USER, at(125)));
        jams.note_long_wait(USER, at(123), at(123));
        assert!(jams.has_caught(USER, at(125)) && !jams.has_caught(USER, at(126)));
    }
}
