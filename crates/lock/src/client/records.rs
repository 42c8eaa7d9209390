//! A node's side of [record locks](crate::records).

use std::collections::{BTreeMap, BTreeSet};

use glockworks_runtime::Instant;

use super::allowances::{Allowances, Key};
use super::context::Context;
use super::provisional::Provisional;
use super::{Client, ClientAction};
use crate::records::{
    Answer, Family, FromOwner, HeldRecord, Holding, MAX_KEEPS, Operation, Owner, Range,
    RecordError, RecordMode, RecordResult, Target, Waiting,
};
use crate::{DEFAULT_WAIT, RequestId, ShardId, Ticket, ToMaster};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Records {
    held: BTreeMap<Key, Holding>,
    provisional: Provisional,
    allowances: Allowances,
    /// Sets and tests that await an answer. Each is numbered as its caller's ticket.
    questions: BTreeMap<RequestId, Question>,
    /// Lowerings that the master has not acknowledged.
    lowerings: BTreeMap<RequestId, Step>,
    deadlines: BTreeSet<(Instant, Ticket)>,
    /// Callers that have had no outcome yet, and the deadlines that they started with.
    callers: BTreeMap<Ticket, Instant>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Question {
    target: Target,
    owner: Owner,
    mode: RecordMode,
    range: Range,
    purpose: Purpose,
    /// An earlier grant of it was discarded, and part of that may still be on the master's record.
    repeated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Purpose {
    Test,
    Set {
        wait: Waiting,
        user: u32,
    },
    /// An unlock in the middle of a range. Its mode means nothing.
    Split,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Lowering {
    target: Target,
    owner: u64,
    range: Range,
    caller: Option<Ticket>,
}

/// The part of a lowering that has been sent.
#[derive(Clone, Copy, Debug, Hash)]
struct Step {
    lowering: Lowering,
    last_byte: u64,
}

impl Client {
    /// Exactly one [`ClientAction::RecordDone`] follows. After a set, call [`Self::conclude_record`].
    pub fn request_record(
        &mut self,
        target: Target,
        owner: Owner,
        operation: Operation,
        now: Instant,
    ) -> Ticket {
        self.context.now = now;
        let ticket = self.records.start(target, owner, operation, &mut self.context);
        self.records.settle((target, owner.id));
        ticket
    }

    /// Ends a set or a test with [`RecordError::Interrupted`], at once and without asking the
    /// master. One that has taken effect already is left to finish.
    pub fn interrupt_record(&mut self, ticket: Ticket) {
        let id = RequestId(ticket.0);
        let is_an_unlock =
            self.records.questions.get(&id).is_some_and(|it| it.purpose == Purpose::Split);
        if !is_an_unlock && self.records.withdraw(id, &mut self.context) {
            self.records.finish(ticket, Err(RecordError::Interrupted), &mut self.context);
        }
    }

    /// Says whether the caller of a set has heard that it succeeded. If not, any grant is undone.
    /// If so, this is when a write lock becomes a read lock, which the master learns a moment later.
    pub fn conclude_record(&mut self, key: (Target, u64), ticket: Ticket, has_heard: bool) {
        self.records.conclude(key, ticket, has_heard, &mut self.context);
    }

    /// These shards have had no master for a whole wait. Those who queue there have no deadline, but
    /// the lock may have been free all along.
    pub fn give_up_records_in(&mut self, is_silent: impl Fn(ShardId) -> bool) {
        let (records, context) = (&mut self.records, &mut self.context);
        let queued = records.queued().filter(|(_, question)| is_silent(question.target.shard()));
        for id in queued.map(|(&id, _)| id).collect::<Vec<_>>() {
            records.withdraw(id, context);
            records.finish(Ticket(id.0), Err(RecordError::TimedOut), context);
        }
    }

    /// Whether the master has told the owner to wait for another's lock.
    pub fn queues_for_records(&self, key: (Target, u64)) -> bool {
        self.records.queued().any(|(_, question)| question.key() == key)
    }

    pub fn holds_records(&self, target: Target, owner: u64) -> bool {
        self.records.held.contains_key(&(target, owner))
    }

    /// The first of the owner's own locks that touches the range.
    pub fn own_record(&self, key: (Target, u64), range: Range) -> Option<(Range, RecordMode)> {
        self.records.held.get(&key)?.overlapping(range).next()
    }

    pub fn held_records(&self) -> impl Iterator<Item = HeldRecord> {
        self.records.held.iter().flat_map(|(&(target, id), holding)| holding.lines(target, id))
    }
}

impl Records {
    fn start(
        &mut self,
        target: Target,
        owner: Owner,
        operation: Operation,
        context: &mut Context,
    ) -> Ticket {
        let (Operation::Set { range, .. }
        | Operation::Unlock { range }
        | Operation::Test { range, .. }) = operation;
        assert!(range.is_valid(), "{range:?} ends before it starts");
        let ticket = Ticket(context.next_number());
        let deadline = context.now + DEFAULT_WAIT;
        self.callers.insert(ticket, deadline);
        self.deadlines.insert((deadline, ticket));

        if !self.admits((target, owner.id), operation) {
            self.finish(ticket, Err(RecordError::TooMany), context);
            return ticket;
        }
        let would_split =
            self.held.get(&(target, owner.id)).is_some_and(|it| it.would_split(range));
        let (mode, purpose) = match operation {
            Operation::Unlock { .. } if would_split => (RecordMode::Read, Purpose::Split),
            Operation::Unlock { .. } => {
                self.unlock(
                    Lowering { target, owner: owner.id, range, caller: Some(ticket) },
                    context,
                );
                return ticket;
            }
            Operation::Test { mode, .. } => (mode, Purpose::Test),
            Operation::Set { mode, wait, user, .. } => (mode, Purpose::Set { wait, user }),
        };
        if purpose != Purpose::Test
            && let Some(holding) = self.held.get(&(target, owner.id))
        {
            // An upgrade by `flock` is not atomic, which is why two of them do not deadlock.
            let shared = holding.conflicts(range, RecordMode::Read).next().is_none();
            if target.family == Family::Flock && mode == RecordMode::Write && shared {
                self.unlock(Lowering { target, owner: owner.id, range, caller: None }, context);
            }
        }
        let question = Question { target, owner, mode, range, purpose, repeated: false };
        self.ask(RequestId(ticket.0), question, context);
        ticket
    }

    fn queued(&self) -> impl Iterator<Item = (&RequestId, &Question)> {
        let has_deadline = |ticket| self.deadlines.contains(&(self.callers[&ticket], ticket));
        self.questions.iter().filter(move |(id, _)| !has_deadline(Ticket(id.0)))
    }

    fn admits(&mut self, key: Key, operation: Operation) -> bool {
        match operation {
            Operation::Test { .. } | Operation::Unlock { range: Range::WHOLE } => true,
            // These stand for open files, which have a limit of their own.
            Operation::Set { .. } if key.0.family == Family::Execution => true,
            Operation::Set { user, .. } => {
                self.allowances.open(key, user);
                self.allowances.allows_more_ranges(key)
            }
            Operation::Unlock { range } => match self.held.get(&key) {
                Some(holding) if holding.would_split(range) => {
                    self.allowances.allows_more_ranges(key)
                }
                Some(_) => self.allowances.allows_fewer_ranges(key),
                None => true,
            },
        }
    }

    fn settle(&mut self, key: Key) {
        self.allowances.settle(key, self.held.get(&key).map_or(0, Holding::len));
    }

    pub fn handle(&mut self, id: RequestId, answer: Answer, context: &mut Context) {
        if let Some(Step { lowering, last_byte }) = self.lowerings.remove(&id) {
            self.allowances.end_call(lowering.key());
            if last_byte < lowering.range.last {
                let rest = Range { first: last_byte + 1, ..lowering.range };
                self.lower(Lowering { range: rest, ..lowering }, context);
            } else {
                self.finish_lowering(lowering, context);
            }
            self.settle(lowering.key());
        } else if let Some(question) = self.take_question(id) {
            self.on_answer(id, question, answer, context);
            self.settle(question.key());
        }
    }

    fn on_answer(
        &mut self,
        id: RequestId,
        question: Question,
        answer: Answer,
        context: &mut Context,
    ) {
        let result = match (question.purpose, answer) {
            (Purpose::Set { user, .. }, Answer::Done) => {
                return self.on_grant(id, question, user, context);
            }
            (Purpose::Split, Answer::Done) => {
                return self.unlock(question.lowering(Some(Ticket(id.0))), context);
            }
            (Purpose::Set { .. } | Purpose::Split, Answer::Conflict(_)) => {
                Err(RecordError::WouldBlock)
            }
            (Purpose::Test, Answer::Done) => Ok(None),
            (Purpose::Test, Answer::Conflict(conflict)) => Ok(Some(conflict)),
            (_, Answer::Queued) => {
                let ticket = Ticket(id.0);
                self.deadlines.remove(&(self.callers[&ticket], ticket));
                return self.keep_question(id, question);
            }
            (_, Answer::Deadlock) => Err(RecordError::Deadlock),
            (_, Answer::TooMany) => Err(RecordError::TooMany),
        };
        if question.repeated {
            self.lower(question.lowering(None), context);
        }
        self.finish(Ticket(id.0), result, context);
    }

    /// The report has gone out. Says again all that the old session left unanswered.
    pub fn start_sessions(&mut self, shards: &BTreeSet<ShardId>, context: &mut Context) {
        for (&id, step) in &mut self.lowerings {
            if shards.contains(&step.lowering.target.shard()) {
                *step = step.lowering.send(id, &self.held, context);
            }
        }
        for (&id, question) in &self.questions {
            if shards.contains(&question.target.shard()) {
                send(question.target, question.message(id), context);
            }
        }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        self.deadlines.first().map(|&(deadline, _)| deadline)
    }

    pub fn handle_timeout(&mut self, now: Instant, context: &mut Context) {
        while let Some(&(deadline, ticket)) = self.deadlines.first()
            && deadline <= now
        {
            self.withdraw(RequestId(ticket.0), context);
            self.finish(ticket, Err(RecordError::TimedOut), context);
        }
    }

    fn on_grant(&mut self, id: RequestId, question: Question, user: u32, context: &mut Context) {
        let Question { target, owner, mode, range, .. } = question;
        // Answers come in order. So an unacknowledged lowering, by another thread of this owner,
        // reached the master after this grant was made, and has taken some of it away again.
        let crossed = self.lowerings.values().any(|Step { lowering, .. }| {
            lowering.key() == question.key() && lowering.range.overlaps(range)
        });
        if crossed {
            return self.ask(id, Question { repeated: true, ..question }, context);
        }
        let holding = self.held.entry((target, owner.id)).or_default();
        if holding.is_empty() {
            holding.user = user;
        }
        holding.pid = owner.pid;
        self.provisional.add((question.key(), Ticket(id.0)), range, mode, holding);
        self.finish(Ticket(id.0), Ok(None), context);
    }

    fn ask(&mut self, id: RequestId, question: Question, context: &mut Context) {
        self.keep_question(id, question);
        send(question.target, question.message(id), context);
    }

    /// A test costs no allowance. It leaves nothing behind, and its thread waits until it is over.
    fn keep_question(&mut self, id: RequestId, question: Question) {
        self.questions.insert(id, question);
        if question.purpose != Purpose::Test {
            self.allowances.begin_call(question.key());
        }
    }

    fn take_question(&mut self, id: RequestId) -> Option<Question> {
        let question = self.questions.remove(&id)?;
        if question.purpose != Purpose::Test {
            self.allowances.end_call(question.key());
        }
        Some(question)
    }

    /// Returns false if there is no such question any more.
    fn withdraw(&mut self, id: RequestId, context: &mut Context) -> bool {
        let Some(question) = self.take_question(id) else { return false };
        if let Purpose::Set { .. } = question.purpose {
            send(question.target, FromOwner::Withdraw { id }, context);
            self.lower(question.lowering(None), context);
        }
        self.settle(question.key());
        true
    }

    fn conclude(&mut self, key: Key, ticket: Ticket, has_heard: bool, context: &mut Context) {
        let ((target, owner), holding) = (key, self.held.entry(key).or_default());
        let lowered = match has_heard {
            true => self.provisional.confirm((key, ticket), holding),
            false => self.provisional.undo((key, ticket), holding),
        };
        if holding.is_empty() {
            self.held.remove(&key);
        }
        if let Some(range) = lowered {
            self.lower(Lowering { target, owner, range, caller: None }, context);
            self.settle(key);
        }
    }

    fn unlock(&mut self, lowering: Lowering, context: &mut Context) {
        let key = lowering.key();
        self.provisional.note_unlock(key, lowering.range);
        match self.held.get_mut(&key) {
            Some(holding) if holding.overlapping(lowering.range).next().is_some() => {
                holding.clear(lowering.range);
                if holding.is_empty() {
                    self.held.remove(&key);
                }
                self.lower(lowering, context);
            }
            Some(_) | None => self.finish_lowering(lowering, context),
        }
    }

    /// Brings the master's record of the range down to ours.
    fn lower(&mut self, lowering: Lowering, context: &mut Context) {
        let id = RequestId(context.next_number());
        self.lowerings.insert(id, lowering.send(id, &self.held, context));
        self.allowances.begin_call(lowering.key());
    }

    fn finish_lowering(&mut self, lowering: Lowering, context: &mut Context) {
        if let Some(ticket) = lowering.caller {
            self.finish(ticket, Ok(None), context);
        }
    }

    /// Does nothing for a caller that has timed out already.
    fn finish(&mut self, ticket: Ticket, result: RecordResult, context: &mut Context) {
        let Some(deadline) = self.callers.remove(&ticket) else { return };
        self.deadlines.remove(&(deadline, ticket));
        context.emit(ClientAction::RecordDone { ticket, result });
    }
}

impl Lowering {
    fn key(&self) -> Key {
        (self.target, self.owner)
    }

    /// Restates as much of the range as fits one message. Until the rest follows, the master has
    /// more on record than we believe in, which is safe.
    fn send(self, id: RequestId, held: &BTreeMap<Key, Holding>, context: &mut Context) -> Step {
        let Self { target, owner, mut range, .. } = self;
        let mut segments =
            held.get(&self.key()).into_iter().flat_map(|holding| holding.within(self.range));
        let keeps = segments.by_ref().take(MAX_KEEPS).collect();
        if let Some((next, _)) = segments.next() {
            range.last = next.first - 1;
        }
        send(target, FromOwner::Lower { id, owner, range, keeps }, context);
        Step { lowering: self, last_byte: range.last }
    }
}

impl Question {
    fn key(&self) -> Key {
        (self.target, self.owner.id)
    }

    fn message(&self, id: RequestId) -> FromOwner {
        let Self { owner, mode, range, .. } = *self;
        match self.purpose {
            Purpose::Test => FromOwner::Test { id, owner: owner.id, mode, range },
            Purpose::Set { wait, user } => FromOwner::Raise { id, owner, mode, range, wait, user },
            Purpose::Split => FromOwner::Split { id, owner: owner.id },
        }
    }

    fn lowering(&self, caller: Option<Ticket>) -> Lowering {
        Lowering { target: self.target, owner: self.owner.id, range: self.range, caller }
    }
}

fn send(target: Target, message: FromOwner, context: &mut Context) {
    context.send(target.shard(), |session| ToMaster::Record { session, target, message });
}
