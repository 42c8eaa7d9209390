//! The threads that make one handle's blocking calls, so that a silent device never stops the node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::oneshot;

use super::attachment::Fault;
use super::guard::Guard;
use crate::extents::split;
use crate::order::Order;
use crate::{DiskError, DiskFuture, Key};

/// And so the most commands that one node has at the device.
const THREADS_MAX: usize = 32;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const ZEROS_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub enum Operation {
    Read { offset: u64, length: usize },
    Write { offset: u64, data: Bytes },
    Zero { offset: u64, length: u64 },
    Register(Key),
    Preempt(Key),
    ListKeys,
}

type Outcome = Result<Bytes, DiskError>;

struct Request {
    operation: Operation,
    length: u64,
    submitted: Instant,
    answer: oneshot::Sender<Outcome>,
}

pub struct Workers {
    pub guard: Guard,
    state: Mutex<State>,
    work: Condvar,
    quieter: Condvar,
}

#[derive(Default)]
struct State {
    submissions: u64,
    waiting: BTreeMap<u64, Request>,
    /// When each was submitted.
    running: BTreeMap<u64, Instant>,
    order: Order,
    threads: usize,
    bytes_moved: u64,
    /// For good: no request starts any more.
    ended: bool,
}

impl Workers {
    pub fn new(guard: Guard) -> Arc<Self> {
        let (state, work, quieter) = Default::default();
        Arc::new(Self { guard, state, work, quieter })
    }

    pub fn submit(self: &Arc<Self>, operation: Operation) -> DiskFuture<Bytes> {
        let (answer, answered) = oneshot::channel();
        let mut state = self.state.lock();
        if !state.ended {
            let (offset, length, writes) = match operation {
                Operation::Read { offset, length } => (offset, length as u64, false),
                Operation::Write { offset, ref data } => (offset, data.len() as u64, true),
                Operation::Zero { offset, length } => (offset, length, true),
                Operation::Register(_) | Operation::Preempt(_) | Operation::ListKeys => {
                    (0, 0, false)
                }
            };
            let number = state.submissions;
            state.submissions += 1;
            state.order.add(number, offset..offset + length, writes);
            state
                .waiting
                .insert(number, Request { operation, length, submitted: Instant::now(), answer });
            self.call_worker(&mut state);
        }
        Box::pin(answered.map(|outcome| outcome.unwrap_or(Err(DiskError::Fenced))))
    }

    fn call_worker(self: &Arc<Self>, state: &mut State) {
        let (ready, free) = (state.order.ready(), state.threads - state.running.len());
        if ready > free && state.threads < THREADS_MAX {
            state.threads += 1;
            let workers = Arc::clone(self);
            let thread = thread::Builder::new().name("device".to_owned());
            thread.spawn(move || workers.serve()).expect("cannot start a thread");
        } else if ready > 0 {
            self.work.notify_one();
        }
    }

    pub fn silent_for(&self) -> Duration {
        let state = self.state.lock();
        // What waits is behind something that runs, or is about to run itself.
        state.running.values().next().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn bytes_moved(&self) -> u64 {
        self.state.lock().bytes_moved
    }

    pub fn has_ended(&self) -> bool {
        self.state.lock().ended
    }

    /// Fails the requests that have not started, and all later ones.
    pub fn end(&self) {
        self.end_with(&mut self.state.lock());
    }

    fn end_with(&self, state: &mut State) {
        state.ended = true;
        state.waiting.clear();
        state.order = Order::default();
        self.work.notify_all();
        if state.running.is_empty() {
            self.guard.release_claim();
        }
    }

    fn serve(self: Arc<Self>) {
        let mut state = self.state.lock();
        while !state.ended {
            let Some(number) = state.order.start() else {
                self.work.wait(&mut state);
                continue;
            };
            let request = state.waiting.remove(&number).expect("it was submitted");
            state.running.insert(number, request.submitted);
            self.call_worker(&mut state);
            let outcome = MutexGuard::unlocked(&mut state, || self.persevere(&request.operation));
            state.running.remove(&number);
            state.order.finish(number);
            state.bytes_moved += request.length;
            if state.ended || outcome == Err(DiskError::Fenced) {
                self.end_with(&mut state);
                self.quieter.notify_all();
            }
            // Nobody need be listening.
            MutexGuard::unlocked(&mut state, || _ = request.answer.send(outcome));
        }
    }

    fn persevere(&self, operation: &Operation) -> Outcome {
        let mut has_warned = false;
        loop {
            return match self.perform(operation) {
                Ok(answer) => Ok(answer),
                Err(Fault::Away(why)) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(why, "waiting for the device");
                    }
                    thread::sleep(RETRY_PAUSE);
                    if !self.has_ended() {
                        continue;
                    }
                    Err(DiskError::Fenced)
                }
                Err(Fault::Conflict) if self.guard.key().is_some() => Err(DiskError::Fenced),
                Err(Fault::Conflict) => Err(DiskError::Reserved),
                Err(Fault::Unsupported(why)) => Err(DiskError::CannotFence(why)),
                Err(Fault::NoSpace) => Err(DiskError::NoSpace),
                Err(Fault::Failed(why)) => Err(DiskError::Failed(why)),
            };
        }
    }

    fn perform(&self, operation: &Operation) -> Result<Bytes, Fault> {
        let guard = &self.guard;
        match *operation {
            Operation::Read { offset, length } => return guard.read(offset, length),
            Operation::Write { offset, ref data } => guard.write(offset, data)?,
            Operation::Zero { offset, length } => {
                let zeros = vec![0; length.min(ZEROS_BYTES) as usize];
                for piece in split(offset..offset + length, ZEROS_BYTES) {
                    guard.write(piece.start, &zeros[..(piece.end - piece.start) as usize])?;
                }
            }
            Operation::Register(key) => guard.register(key)?,
            Operation::Preempt(key) if guard.key() == Some(key) => self.leave()?,
            Operation::Preempt(key) => guard.preempt(key)?,
            Operation::ListKeys => {
                return Ok(guard.keys()?.iter().flat_map(|key| key.0.to_be_bytes()).collect());
            }
        }
        Ok(Bytes::new())
    }

    /// The machine stays registered, so it is this handle that must see its writes out.
    fn leave(&self) -> Result<(), Fault> {
        let mut state = self.state.lock();
        if state.ended {
            return Err(Fault::Conflict);
        }
        self.end_with(&mut state);
        self.quieter.wait_while(&mut state, |state| state.running.len() > 1);
        drop(state);
        self.guard.leave()
    }
}
