//! A simulated process: one thread of tasks, with a clock of its own.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_runtime::Instant;
use slab::Slab;

use super::{Dice, Event, world};

/// A turn that is cut short goes on later, so that time passes even for a task that only yields,
/// and so that a pause or a kill can fall between any two polls.
const MOST_POLLS_PER_TURN: u64 = 256;
const MOST_TURNS_WITHOUT_REST: u32 = 1000;

/// Cheap quartz is good to about 100 parts in a million; this is ten times worse.
const WORST_DRIFT_PER_MILLION: u64 = 1000;

/// Names a process for the whole run. A restarted program is a new process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId(pub(super) usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Running,
    Paused { since: Duration },
    Dead,
}

pub(super) struct Process {
    pub id: ProcessId,
    pub name: String,
    pub state: Cell<State>,
    pub clock: Clock,
    pub time_paused: Cell<Duration>,
    tasks: RefCell<Slab<Task>>,
    tasks_spawned: Cell<u64>,
    ready: RefCell<VecDeque<usize>>,
    has_turn: Cell<bool>,
    turns_without_rest: Cell<u32>,
}

struct Task {
    /// Tells this task from an earlier one in the same slot, whose waker may still be about.
    serial: u64,
    is_ready: bool,
    /// Absent while it is being polled.
    body: Option<(LocalBoxFuture<'static, ()>, Waker)>,
}

struct TaskWaker {
    process: ProcessId,
    slot: usize,
    serial: u64,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if let Some(process) = super::try_world().and_then(|world| world.find(self.process)) {
            process.wake(self.slot, self.serial);
        }
    }
}

impl Process {
    pub fn new(id: ProcessId, name: String, clock: Clock) -> Self {
        Self {
            id,
            name,
            state: Cell::new(State::Running),
            clock,
            time_paused: Cell::default(),
            tasks: RefCell::default(),
            tasks_spawned: Cell::new(0),
            ready: RefCell::default(),
            has_turn: Cell::new(false),
            turns_without_rest: Cell::new(0),
        }
    }

    pub fn spawn(&self, future: LocalBoxFuture<'static, ()>) {
        let serial = self.tasks_spawned.replace(self.tasks_spawned.get() + 1);
        let mut tasks = self.tasks.borrow_mut();
        let slot = tasks.vacant_key();
        let waker = Arc::new(TaskWaker { process: self.id, slot, serial }).into();
        tasks.insert(Task { serial, is_ready: false, body: Some((future, waker)) });
        drop(tasks);
        self.wake(slot, serial);
    }

    fn wake(&self, slot: usize, serial: u64) {
        match self.tasks.borrow_mut().get_mut(slot) {
            Some(task) if task.serial == serial && !task.is_ready => task.is_ready = true,
            _ => return,
        }
        self.ready.borrow_mut().push_back(slot);
        self.ask_for_turn();
    }

    /// The wait for a processor is what lets several events pile up for one turn.
    pub fn ask_for_turn(&self) {
        if self.state.get() == State::Running && !self.has_turn.replace(true) {
            let world = world();
            let wait = if self.id == super::DIRECTOR { Duration::ZERO } else { world.turn_delay() };
            world.schedule(world.now() + wait, Event::Turn(self.id));
        }
    }

    /// Polls ready tasks in the order in which they woke, as the real event loop does.
    pub fn take_turn(&self, dice: &Dice) {
        let polls = if dice.one_in(8) { dice.within(1..8) } else { MOST_POLLS_PER_TURN };
        for _ in 0..polls {
            if self.state.get() != State::Running {
                break;
            }
            let Some(slot) = self.ready.borrow_mut().pop_front() else { break };
            self.poll(slot);
        }
        self.has_turn.set(false);
        if self.ready.borrow().is_empty() {
            return self.turns_without_rest.set(0);
        }
        self.turns_without_rest.update(|turns| turns + 1);
        assert!(self.turns_without_rest.get() < MOST_TURNS_WITHOUT_REST, "a task is spinning");
        self.ask_for_turn();
    }

    fn poll(&self, slot: usize) {
        let body = self.tasks.borrow_mut().get_mut(slot).and_then(|task| {
            task.is_ready = false;
            task.body.take()
        });
        let Some((mut future, waker)) = body else { return };
        if future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            self.tasks.borrow_mut().remove(slot);
        } else {
            self.tasks.borrow_mut()[slot].body = Some((future, waker));
        }
    }

    /// Destructors may spawn more tasks, which are dropped in their turn.
    pub fn drop_tasks(&self) {
        while !self.tasks.borrow().is_empty() {
            drop(self.tasks.take());
        }
    }
}

/// A monotonic clock with its own origin and rate, and a wall clock that can jump.
#[derive(Clone)]
pub(super) struct Clock {
    origin_nanoseconds: u64,
    nanoseconds_per_millisecond: u64,
    pub wall_clock_origin: Cell<Duration>,
}

impl Clock {
    pub fn exact() -> Self {
        Self {
            origin_nanoseconds: 0,
            nanoseconds_per_millisecond: 1_000_000,
            wall_clock_origin: Cell::new(Duration::from_secs(1_800_000_000)),
        }
    }

    pub fn drifting(dice: &Dice) -> Self {
        let drift = dice.below(2 * WORST_DRIFT_PER_MILLION);
        Self {
            origin_nanoseconds: dice.magnitude(0..1 << 46),
            nanoseconds_per_millisecond: 1_000_000 - WORST_DRIFT_PER_MILLION + drift,
            ..Self::exact()
        }
    }

    pub fn read(&self, true_microseconds: u64) -> Instant {
        let elapsed = true_microseconds * self.nanoseconds_per_millisecond / 1000;
        Instant::from_nanoseconds(self.origin_nanoseconds + elapsed)
    }

    /// The first true microsecond at which this clock has reached `reading`.
    pub fn reaches(&self, reading: Instant) -> u64 {
        let elapsed = reading.as_nanoseconds().saturating_sub(self.origin_nanoseconds);
        elapsed.saturating_mul(1000).div_ceil(self.nanoseconds_per_millisecond)
    }
}
