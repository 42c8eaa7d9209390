//! The grower's list of the nodes that have a file open, and of the size that each one's kernel has.
//!
//! This is bookkeeping only. `hot::sizes` has the rules, and sends the messages.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use glockworks_cluster::Incarnation;
use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::interface::Interest;
use crate::signal::{Queue, Signal, Ticket};

/// The last of a race waits this long for a successor, for each call that one would save it.
const PATIENCE_FOR_EACH: Duration = Duration::from_micros(250);
const LONGEST_PATIENCE: Duration = Duration::from_millis(50);
/// A busy log's readers are told at most once in this time for each of them, so that more appends share
/// each call. With few appenders no more would come, so there is a limit for each of those too.
const PAUSE_FOR_A_READER: Duration = Duration::from_millis(1);
const PAUSE_FOR_AN_APPENDER: Duration = Duration::from_micros(50);
/// A node counts as an active appender for one or two periods of this length.
const PERIOD: Duration = Duration::from_secs(2);

/// What a watcher says of itself. Its words can overtake each other, and a later one has a greater number.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Word {
    pub(crate) interest: Interest,
    pub(crate) number: u64,
}

/// The watchers that must have a size before something goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Whom {
    Readers,
    All,
}

#[derive(Default)]
pub(crate) struct Watchers {
    members: RefCell<BTreeMap<Incarnation, Watcher>>,
    /// The members with [`Interest::Everything`]. Most appends look at no others.
    readers: RefCell<BTreeSet<Incarnation>>,
    /// See `hot::storers`. Each has the number that its latest word was given.
    pub(crate) storers: RefCell<BTreeMap<Incarnation, u64>>,
    /// Is held while the storers are called. It has the number with which the last whole round began.
    pub(crate) last_round: tokio::sync::Mutex<u64>,
    /// The greatest size that the readers are to be told, and that all are.
    wanted: Cell<u64>,
    wanted_by_all: Cell<u64>,
    /// The greatest size that a host has read or written, which may not be durable yet.
    seen: Cell<u64>,
    /// The sizes that changes are waiting to give the file. See `hot::proposals`.
    proposed: RefCell<Vec<u64>>,
    pub(crate) proposals: Queue,
    last_proposal: Cell<Option<Instant>>,
    /// A proposal has relieved a racer, and so its own change has raced.
    has_relieved: Cell<bool>,
    activity: Cell<Activity>,
    /// How many changes that may have grown the file have not been answered.
    racers: Cell<u32>,
    /// A watcher has answered, or has left.
    pub(crate) answered: Signal,
    /// The same, or the file has grown again.
    pub(crate) moved_on: Signal,
}

#[derive(Clone, Copy, Default)]
struct Watcher {
    /// Its kernel has at least this size.
    size: u64,
    /// So has each of its handles that can read, since it was opened with that.
    opened_with: u64,
    /// The number of its latest word.
    said: u64,
    is_being_told: bool,
    appended_in: Option<u64>,
}

/// How many members have appended in one period, and in the one before.
#[derive(Clone, Copy, Default)]
struct Activity {
    period: Option<u64>,
    appenders: [u32; 2],
}

impl Watchers {
    /// Nothing is known of them, so each is taken to want every size until it says otherwise.
    pub(crate) fn of(all: &[Incarnation]) -> Self {
        let members = RefCell::new(all.iter().map(|&it| (it, Watcher::default())).collect());
        Self { members, readers: RefCell::new(all.iter().copied().collect()), ..Self::default() }
    }

    pub(crate) fn members(&self) -> Vec<Incarnation> {
        self.members.borrow().keys().copied().collect()
    }

    pub(crate) fn is_a_reader(&self, member: Incarnation) -> bool {
        self.readers.borrow().contains(&member)
    }

    /// For a node that is opening the file, and is about to learn from its answer that it has `size`.
    pub(crate) fn join(&self, member: Incarnation, word: Word, size: u64) {
        let mut members = self.members.borrow_mut();
        let watcher = members.entry(member).or_insert(Watcher { size, ..Watcher::default() });
        watcher.said = watcher.said.max(word.number);
        if word.interest == Interest::Everything && self.readers.borrow_mut().insert(member) {
            // The answer to its own append may not have come yet.
            (watcher.size, watcher.opened_with) = (watcher.size.min(size), size);
        }
    }

    /// Takes in a word that may ask for less than before. Only [`Self::join`] can ask for more.
    pub(crate) fn hear(&self, member: Incarnation, word: Word) {
        let mut members = self.members.borrow_mut();
        if word.interest < Interest::Everything
            && members.get(&member).is_some_and(|it| it.said < word.number)
        {
            self.readers.borrow_mut().remove(&member);
            if word.interest == Interest::Nothing {
                members.remove(&member);
            }
            self.wake();
        }
    }

    /// For a node that has closed the file. If it is being told a size, its answer will say so.
    pub(crate) fn leave(&self, member: Incarnation, word: Word) {
        if self.members.borrow().get(&member).is_some_and(|it| !it.is_being_told) {
            self.hear(member, word);
        }
    }

    /// Unless the append has raced, its node takes the size from the answer, before the next can begin.
    pub(crate) fn note_append(&self, member: Incarnation, bytes: &Range<u64>, now: Instant) {
        let period = now.as_nanoseconds() / PERIOD.as_nanos() as u64;
        let mut activity = self.activity.get();
        if let Some(last) = activity.period.replace(period).filter(|&last| last != period) {
            activity.appenders = [0, if last + 1 == period { activity.appenders[0] } else { 0 }];
        }
        if let Some(watcher) = self.members.borrow_mut().get_mut(&member) {
            activity.appenders[0] += u32::from(watcher.appended_in.replace(period) != Some(period));
            if watcher.size >= bytes.start && !self.readers.borrow().contains(&member) {
                watcher.size = watcher.size.max(bytes.end);
            }
        }
        self.activity.set(activity);
    }

    pub(crate) fn is_of_a_log(&self) -> bool {
        self.activity.get().period.is_some()
    }

    /// How long the last of a race waits for another to take its place, before it tells everybody.
    pub(crate) fn patience(&self) -> Duration {
        let saved = self.appenders().min(self.members.borrow().len() as u32);
        (PATIENCE_FOR_EACH * saved).min(LONGEST_PATIENCE)
    }

    /// When the next group of appends is due.
    pub(crate) fn end_of_pause(&self) -> Option<Instant> {
        let pause = PAUSE_FOR_A_READER * self.readers.borrow().len() as u32;
        Some(self.last_proposal.get()? + pause.min(PAUSE_FOR_AN_APPENDER * self.appenders()))
    }

    fn appenders(&self) -> u32 {
        let [now, before] = self.activity.get().appenders;
        now.max(before)
    }

    /// Returns whether another is under way.
    pub(crate) fn begin_growth(&self) -> bool {
        (self.racers.replace(self.racers.get() + 1) > 0) | self.has_relieved.take()
    }

    pub(crate) fn end_growth(&self) {
        self.racers.update(|racers| racers - 1);
    }

    pub(crate) fn note_size(&self, size: u64) {
        if size > self.seen.get() {
            self.seen.set(size);
            self.moved_on.raise();
        }
    }

    pub(crate) fn has_seen(&self, size: u64) -> bool {
        self.seen.get() >= size
    }

    pub(crate) fn propose(&self, size: u64, now: Instant) -> Ticket {
        self.last_proposal.set(Some(now));
        self.has_relieved.set(self.racers.get() > 0);
        self.proposed.borrow_mut().push(size);
        self.wanted.update(|wanted| wanted.max(size));
        self.moved_on.raise();
        self.proposals.join()
    }

    pub(crate) fn end_proposal(&self, size: u64) {
        let mut proposed = self.proposed.borrow_mut();
        let place = proposed.iter().position(|&it| it == size).expect("it has been proposed");
        proposed.swap_remove(place);
        // Whoever has begun to tell everybody a size is waiting for that very one.
        let least = self.seen.get().max(self.wanted_by_all.get());
        self.wanted.set(proposed.iter().copied().fold(least, u64::max));
    }

    /// The size to tell a node that is opening a file whose durable size is this.
    pub(crate) fn size_for_a_joiner(&self, durable_size: u64) -> u64 {
        self.wanted.set(self.greatest_size().max(durable_size));
        self.wanted.get()
    }

    pub(crate) fn greatest_size(&self) -> u64 {
        self.seen.get().max(self.wanted.get())
    }

    pub(crate) fn are_behind(&self, size: u64, whom: Whom) -> bool {
        let (members, readers) = (self.members.borrow(), self.readers.borrow());
        let lacks_it = |it: &Watcher| it.size < size;
        readers.iter().map(|it| &members[it]).any(|it| lacks_it(it) && it.opened_with < size)
            || whom == Whom::All && members.values().any(|it| lacks_it(it) || it.is_being_told)
    }

    /// Returns the members that must now be told, until [`Self::note_answer`] says to stop.
    pub(crate) fn want(&self, size: u64, whom: Whom) -> Vec<Incarnation> {
        self.wanted.update(|wanted| wanted.max(size));
        let mut chosen = match whom {
            Whom::Readers => Vec::from_iter(self.readers.borrow().iter().copied()),
            Whom::All => {
                self.wanted_by_all.update(|wanted| wanted.max(size));
                self.members()
            }
        };
        let mut members = self.members.borrow_mut();
        chosen.retain(|member| {
            let watcher = members.get_mut(member).expect("every reader is a member");
            watcher.size < size && !std::mem::replace(&mut watcher.is_being_told, true)
        });
        chosen
    }

    pub(crate) fn size_to_tell(&self) -> u64 {
        self.wanted.get()
    }

    /// Returns whether it must be told again.
    pub(crate) fn note_answer(&self, member: Incarnation, size: u64, word: Word) -> bool {
        self.hear(member, word);
        self.wake();
        let mut members = self.members.borrow_mut();
        let Some(watcher) = members.get_mut(&member) else { return false };
        let is_a_reader = self.readers.borrow().contains(&member);
        let wanted = if is_a_reader { &self.wanted } else { &self.wanted_by_all };
        watcher.size = watcher.size.max(size);
        watcher.is_being_told = watcher.size < wanted.get();
        watcher.is_being_told
    }

    fn wake(&self) {
        self.answered.raise();
        self.moved_on.raise();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: Incarnation = Incarnation(1);

    fn word(interest: Interest, number: u64) -> Word {
        Word { interest, number }
    }

    #[test]
    fn a_word_that_a_later_open_has_overtaken_ends_no_watch() {
        let watchers = Watchers::of(&[NODE]);
        assert_eq!(watchers.want(10, Whom::Readers), [NODE]);
        watchers.join(NODE, word(Interest::Everything, 7), 10);
        assert!(!watchers.note_answer(NODE, 10, word(Interest::Appends, 5)));
        watchers.leave(NODE, word(Interest::Nothing, 6));
        watchers.join(NODE, word(Interest::Appends, 4), 10);
        assert!(watchers.are_behind(20, Whom::Readers));
        watchers.leave(NODE, word(Interest::Nothing, 8));
        assert!(!watchers.are_behind(20, Whom::All));
    }

    #[test]
    fn a_telling_of_everybody_ends_though_its_size_is_given_up_meanwhile() {
        let watchers = Watchers::default();
        watchers.join(NODE, word(Interest::Appends, 1), 0);
        watchers.note_size(10);
        assert_eq!(watchers.want(10, Whom::All), [NODE]);
        let _ticket = watchers.propose(20, Instant::ORIGIN);
        assert_eq!(watchers.want(watchers.greatest_size(), Whom::All), []);
        watchers.end_proposal(20);
        assert!(watchers.note_answer(NODE, 10, word(Interest::Appends, 2)));
        assert!(!watchers.note_answer(NODE, watchers.size_to_tell(), word(Interest::Appends, 3)));
        assert!(!watchers.are_behind(20, Whom::All));
    }

    #[test]
    fn an_appender_is_spared_a_telling_only_by_an_append_that_follows_its_own_size() {
        let watchers = Watchers::default();
        watchers.join(NODE, word(Interest::Appends, 1), 10);
        watchers.note_append(NODE, &(10..20), Instant::ORIGIN);
        assert!(!watchers.are_behind(20, Whom::All));
        watchers.note_append(NODE, &(30..40), Instant::ORIGIN);
        assert!(watchers.are_behind(40, Whom::All) && !watchers.are_behind(40, Whom::Readers));
    }
}
