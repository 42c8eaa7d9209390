//! The simulated world: virtual time, seeded scheduling, and processes that pause and die.
//!
//! Everything that happens is an event in one queue, ordered by virtual time and then by when it
//! was scheduled. Nothing else is consulted, so a seed replays exactly.

mod dice;
mod process;
mod timeline;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_runtime::{Instant, Simulation};

pub use dice::Dice;
pub use process::ProcessId;
use process::{Clock, Process, State};
use timeline::Timeline;
pub use timeline::{Detail, detail, fault, note};

use crate::report::Tally;

/// Runs the scenario. It is outside the farm, so its clock is true and nothing delays it.
const DIRECTOR: ProcessId = ProcessId(0);

/// More events than this in one virtual microsecond means that something spins.
const MOST_EVENTS_PER_INSTANT: u64 = 10_000_000;

const LONGEST_RUN: Duration = Duration::from_secs(3600);

thread_local! {
    static WORLD: RefCell<Option<Rc<World>>> = const { RefCell::new(None) };
}

/// The world that this thread is simulating.
pub fn world() -> Rc<World> {
    try_world().expect("this thread is not running a simulation")
}

/// False in the destructors that run after a world has ended.
pub fn is_running() -> bool {
    try_world().is_some()
}

fn try_world() -> Option<Rc<World>> {
    WORLD.with_borrow(Clone::clone)
}

enum Event {
    Turn(ProcessId),
    Timer(Waker),
    Action(Box<dyn FnOnce()>),
}

/// When an event is due, in microseconds, and its place among those due together.
type EventKey = (u64, u64);

pub struct World {
    pub seed: u64,
    pub dice: Dice,
    /// The command that runs this world again.
    replay: String,
    microseconds: Cell<u64>,
    events: RefCell<BTreeMap<EventKey, Event>>,
    events_scheduled: Cell<u64>,
    processes: RefCell<Vec<Rc<Process>>>,
    current: RefCell<Rc<Process>>,
    longest_turn_delay: Duration,
    trace_hash: Cell<u64>,
    timeline: Timeline,
    tally: RefCell<Tally>,
}

/// Runs `scenario` to its end in a fresh world. A check fails by panicking, and the panic then
/// prints the timeline and the `replay` command.
pub fn run(
    seed: u64,
    replay: String,
    detail: Detail,
    scenario: impl Future<Output = ()> + 'static,
) -> Tally {
    let dice = Dice::new(dice::scramble(seed));
    let director = Rc::new(Process::new(DIRECTOR, "director".into(), Clock::exact()));
    let world = Rc::new(World {
        longest_turn_delay: Duration::from_micros(dice.pick(&[4, 40, 400])),
        seed,
        dice,
        replay,
        microseconds: Cell::new(0),
        events: RefCell::default(),
        events_scheduled: Cell::new(0),
        processes: RefCell::new(vec![Rc::clone(&director)]),
        current: RefCell::new(Rc::clone(&director)),
        trace_hash: Cell::new(0),
        timeline: Timeline::new(detail),
        tally: RefCell::default(),
    });
    timeline::capture_logs_and_panics();
    WORLD.set(Some(Rc::clone(&world)));
    let _entered = Entered;
    glockworks_runtime::simulate(Some(Rc::clone(&world) as Rc<dyn Simulation>));

    let finished = Rc::new(Cell::new(false));
    let finish = Rc::clone(&finished);
    director.spawn(Box::pin(async move {
        scenario.await;
        finish.set(true);
    }));
    world.run_until(&finished);

    let mut tally = world.tally.take();
    tally.add("virtual seconds", world.now().as_secs());
    tally.trace_hash = world.trace_hash.get();
    world.tear_down();
    tally
}

/// Takes the thread out of its world when a run ends, however it ends.
struct Entered;

impl Drop for Entered {
    fn drop(&mut self) {
        glockworks_runtime::simulate(None);
        let world = WORLD.take();
        // A failed world still has its tasks, whose destructors need it. Dropped with the thread,
        // they would panic again, and abort the process before the tests' reports are printed.
        if std::thread::panicking() {
            std::mem::forget(world);
        }
    }
}

impl World {
    fn run_until(&self, finished: &Cell<bool>) {
        let mut events_this_instant = 0;
        while !finished.get() {
            let next = self.events.borrow_mut().pop_first();
            let ((due, serial), event) = next.expect("everything waits, and nothing can wake it");
            let time_passed = self.microseconds.replace(due) < due;
            events_this_instant = if time_passed { 0 } else { events_this_instant + 1 };
            assert!(events_this_instant < MOST_EVENTS_PER_INSTANT, "time has stopped passing");
            assert!(self.now() < LONGEST_RUN, "the run does not come to an end");
            self.trace(due ^ serial.rotate_left(32));
            match event {
                Event::Turn(id) => {
                    let process = self.process(id);
                    self.within(id, || process.take_turn(&self.dice));
                }
                Event::Timer(waker) => waker.wake(),
                Event::Action(action) => action(),
            }
        }
    }

    fn tear_down(&self) {
        self.timeline.silence();
        let processes = self.processes.borrow().clone();
        for process in &processes {
            process.state.set(State::Dead);
        }
        for process in &processes {
            self.within(process.id, || process.drop_tasks());
        }
        while !self.events.borrow().is_empty() {
            drop(self.events.take());
        }
    }

    /// True time since the run began.
    pub fn now(&self) -> Duration {
        Duration::from_micros(self.microseconds.get())
    }

    /// Sleeps by true time, to the microsecond.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        Timer { due: (self.now() + duration).as_micros() as u64, key: None }
    }

    /// Does something that belongs to no process, such as delivering a packet.
    pub fn at(&self, due: Duration, action: impl FnOnce() + 'static) {
        self.schedule(due, Event::Action(Box::new(action)));
    }

    pub fn after(&self, delay: Duration, action: impl FnOnce() + 'static) {
        self.at(self.now() + delay, action);
    }

    fn schedule(&self, due: Duration, event: Event) -> EventKey {
        let serial = self.events_scheduled.replace(self.events_scheduled.get() + 1);
        let key = ((due.as_micros() as u64).max(self.microseconds.get()), serial);
        self.events.borrow_mut().insert(key, event);
        key
    }

    fn turn_delay(&self) -> Duration {
        Duration::from_micros(1) + self.dice.delay(self.longest_turn_delay)
    }

    /// Folds `value` into the hash by which two runs of a seed are compared.
    pub fn trace(&self, value: u64) {
        self.trace_hash.set(dice::scramble(self.trace_hash.get() ^ value));
    }

    pub fn count(&self, what: &'static str, amount: u64) {
        self.tally.borrow_mut().add(what, amount);
    }

    pub fn counted(&self, what: &str) -> u64 {
        self.tally.borrow().get(what)
    }

    /// Starts a process with no tasks yet.
    pub fn start_process(&self, name: impl Into<String>) -> ProcessId {
        let mut processes = self.processes.borrow_mut();
        let id = ProcessId(processes.len());
        processes.push(Rc::new(Process::new(id, name.into(), Clock::drifting(&self.dice))));
        id
    }

    /// Starts a process on the same machine as `neighbour`, and so with the same clock.
    pub fn start_process_beside(&self, name: impl Into<String>, neighbour: ProcessId) -> ProcessId {
        let clock = self.process(neighbour).clock.clone();
        let mut processes = self.processes.borrow_mut();
        let id = ProcessId(processes.len());
        processes.push(Rc::new(Process::new(id, name.into(), clock)));
        id
    }

    pub fn spawn_in(&self, process: ProcessId, task: impl Future<Output = ()> + 'static) {
        self.process(process).spawn(Box::pin(task));
    }

    /// Spawns `task`, and ends with its output, or with `None` if the process is killed first.
    pub fn run_in<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        process: ProcessId,
        task: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (output, received) = futures::channel::oneshot::channel();
        if self.is_alive(process) {
            self.spawn_in(process, async { drop(output.send(task.await)) });
        }
        async { received.await.ok() }
    }

    /// Calls `work` as a part of `process`, with that process's clock.
    pub fn within<T>(&self, process: ProcessId, work: impl FnOnce() -> T) -> T {
        let previous = self.current.replace(self.process(process));
        let result = work();
        self.current.replace(previous);
        result
    }

    pub fn current_process(&self) -> ProcessId {
        self.current.borrow().id
    }

    /// No task of the process is polled again. Their destructors do run, later, so the devices
    /// must ignore whatever a dead process asks of them.
    pub fn kill(&self, id: ProcessId) {
        let process = self.process(id);
        process.state.set(State::Dead);
        self.after(Duration::ZERO, move || world().within(id, || process.drop_tasks()));
    }

    /// The process's clock runs on, and what is sent to it piles up.
    pub fn pause(&self, id: ProcessId) {
        let process = self.process(id);
        if process.state.get() == State::Running {
            process.state.set(State::Paused { since: self.now() });
        }
    }

    pub fn resume(&self, id: ProcessId) {
        let process = self.process(id);
        if let State::Paused { since } = process.state.get() {
            process.time_paused.set(process.time_paused.get() + self.now() - since);
            process.state.set(State::Running);
            process.ask_for_turn();
        }
    }

    pub fn is_alive(&self, id: ProcessId) -> bool {
        self.process(id).state.get() != State::Dead
    }

    pub fn is_paused(&self, id: ProcessId) -> bool {
        matches!(self.process(id).state.get(), State::Paused { .. })
    }

    /// The sum of the pauses that have ended.
    pub fn time_paused(&self, id: ProcessId) -> Duration {
        self.process(id).time_paused.get()
    }

    pub fn jump_wall_clock(&self, id: ProcessId) {
        let origin = Duration::from_secs(self.dice.within(1_000_000_000..2_000_000_000));
        self.process(id).clock.wall_clock_origin.set(origin);
    }

    fn find(&self, id: ProcessId) -> Option<Rc<Process>> {
        self.processes.borrow().get(id.0).cloned()
    }

    fn process(&self, id: ProcessId) -> Rc<Process> {
        Rc::clone(&self.processes.borrow()[id.0])
    }
}

impl Simulation for World {
    fn now(&self) -> Instant {
        self.current.borrow().clock.read(self.microseconds.get())
    }

    fn wall_clock(&self) -> Duration {
        self.current.borrow().clock.wall_clock_origin.get() + World::now(self)
    }

    /// As on a real machine, a process's timers fire on whole milliseconds.
    fn sleep_until(&self, deadline: Instant) -> LocalBoxFuture<'static, ()> {
        let tick = deadline.as_nanoseconds().div_ceil(1_000_000).saturating_mul(1_000_000);
        let due = self.current.borrow().clock.reaches(Instant::from_nanoseconds(tick));
        Box::pin(Timer { due, key: None })
    }

    fn spawn(&self, task: LocalBoxFuture<'static, ()>) {
        let current = Rc::clone(&self.current.borrow());
        current.spawn(task);
    }

    fn random(&self) -> u64 {
        self.dice.roll()
    }
}

/// Leaves the queue when dropped, since most timers are deadlines that never fire.
struct Timer {
    due: u64,
    key: Option<EventKey>,
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let world = world();
        if world.microseconds.get() >= self.due {
            return Poll::Ready(());
        }
        let event = Event::Timer(context.waker().clone());
        match self.key {
            Some(key) => drop(world.events.borrow_mut().insert(key, event)),
            None => self.key = Some(world.schedule(Duration::from_micros(self.due), event)),
        }
        Poll::Pending
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if let (Some(key), Some(world)) = (self.key, try_world()) {
            world.events.borrow_mut().remove(&key);
        }
    }
}
