//! One lock client: it has its own address, connections, incarnation and lease.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use glockworks_cluster::{Holder, Member, ModeTrace, TraceEvent, TraceFile};
use glockworks_lock::{DEFAULT_WAIT, LockError, Mode, Request, Wait};
use glockworks_runtime::{Tasks, now, sleep, yield_now};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::alarm::Alarm;
use super::ledger::{Ledger, lock_of};
use super::{Message, Plan, Tally};
use crate::bench::measure::{next_gap_ns, now_ns};
use crate::wiring::Wiring;

/// How many locks stay cached after use, to be called back by others.
const CACHED_LOCKS: usize = 16;
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const JOIN_TIME: Duration = Duration::from_secs(120);

pub async fn run(plan: &'static Plan, number: u16, messages: &Sender<Message>) -> Result<()> {
    let name = format!("client-{}", plan.arguments.first_client + number);
    let wiring = Wiring::new(&plan.config, Some(plan.address_of(number, &name)?))?;
    let mut file: Option<Rc<dyn ModeTrace>> = None;
    if let Some(folder) = &plan.arguments.record {
        file = Some(Rc::new(TraceFile::open(folder.join(format!("{name}.jsonl")))?));
    }
    let (environment, mut settings) = wiring.membership(&name).await?;
    settings.has_mount = false;
    settings.locks.max_cached_locks += plan.held[usize::from(number)].keys.len();
    let join = async || {
        let joining = Member::join_unless(&environment, settings.clone(), sleep(JOIN_TIME)).await;
        let member = joining.context("cannot join; see `glockworks status`")?;
        member.answer_calls_with_nothing();
        let ledger = Ledger::attach(number, &member, file.clone());
        anyhow::Ok(Rc::new(Client { plan, number, member, ledger, state: RefCell::default() }))
    };

    let mut client = join().await?;
    let mut held = client.take_held().await.context("cannot take the locks for --held")?;
    messages.send(Message::Ready)?;
    let &(start_ns, end_ns) = plan.period.wait().await;
    let mut alarm = Alarm::new()?;
    alarm.sleep_until(start_ns).await?;

    loop {
        let fenced = tokio::select! {
            biased;
            () = client.member.fenced() => true,
            worked = client.work(&mut alarm, end_ns) => worked.map(|()| false)?,
            () = client.keep_reporting(messages, !held.is_empty()) => false,
        };
        plan.held[usize::from(number)].until_ns.store(0, Ordering::SeqCst);
        client.ledger.end(if fenced { TraceEvent::Over } else { TraceEvent::Leave });
        let mut tally = client.tally();
        tally.fenced = fenced;
        tally.failed += client.state.borrow().in_flight.len() as u64;
        messages.send(Message::Tally(number, tally))?;
        if !fenced || now_ns() >= end_ns {
            plan.finish.wait().await;
            drop(held);
            // The run is over and judged. If etcd is away, the cluster fences us later instead.
            client.member.leave().await;
            return Ok(());
        }
        held.clear();
        client = join().await?;
    }
}

struct Client {
    plan: &'static Plan,
    number: u16,
    member: Rc<Member>,
    ledger: Rc<Ledger>,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    /// When each was due. With one at a time for a lock, none can be answered by another's grant.
    in_flight: FxHashMap<u64, u64>,
    /// The oldest comes first.
    cached: VecDeque<u64>,
    tally: Tally,
}

fn patiently(mode: Mode) -> Request {
    Request::new(mode, Wait::Until(now() + DEFAULT_WAIT))
}

impl Client {
    async fn take_held(&self) -> Result<Vec<Holder>, LockError> {
        let mut holders = Vec::new();
        for keys in self.plan.held[usize::from(self.number)].keys.chunks(1024) {
            let take = |&key| self.member.acquire(lock_of(key), patiently(Mode::Exclusive));
            holders.extend(try_join_all(keys.iter().map(take)).await?);
            for &key in keys {
                self.ledger.write(TraceEvent::Mode { lock: lock_of(key), mode: Mode::Exclusive });
            }
        }
        Ok(holders)
    }

    /// Ends when every request that was due before `end_ns` has its answer.
    async fn work(self: &Rc<Self>, alarm: &mut Alarm, end_ns: u64) -> Result<()> {
        let arguments = &self.plan.arguments;
        let Some(rate) = arguments.rate else {
            let stream = async || {
                while now_ns() < end_ns && self.request(now_ns()).await {}
            };
            join_all((0..arguments.depth).map(|_| stream())).await;
            return Ok(());
        };
        let requests = Tasks::default();
        let mut due_ns = now_ns();
        loop {
            due_ns += next_gap_ns(rate / f64::from(arguments.nodes), &mut rand::rng());
            if due_ns >= end_ns {
                break;
            }
            alarm.sleep_until(due_ns).await?;
            let request = self.request(due_ns);
            requests.spawn(async move {
                request.await;
            });
        }
        while !self.state.borrow().in_flight.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// Resolves to whether this incarnation can go on.
    fn request(self: &Rc<Self>, due_ns: u64) -> impl Future<Output = bool> + use<> {
        let (key, mode) = self.draw();
        self.state.borrow_mut().in_flight.insert(key, due_ns);
        let granting = self.member.acquire(lock_of(key), patiently(mode));
        let impatient = rand::random_ratio(self.plan.arguments.impatient, 100);
        let client = Rc::clone(self);
        async move {
            let outcome = tokio::select! {
                biased;
                outcome = granting => Some(outcome),
                // Long enough for the request to leave, so that its cancel races the grant.
                () = glockworks_runtime::next_turn(), if impatient => None,
            };
            let can_go_on = !matches!(outcome, Some(Err(LockError::Fenced)));
            match outcome {
                Some(Ok(_holder)) => {
                    client.ledger.open(key, mode, Some(due_ns));
                    client.state.borrow_mut().tally.waits_ns.push(now_ns() - due_ns);
                    // Lets a callback arrive while the lock is in use.
                    yield_now().await;
                }
                Some(Err(_)) => client.state.borrow_mut().tally.failed += 1,
                None => client.state.borrow_mut().tally.cancelled += 1,
            }
            client.finish(key);
            can_go_on
        }
    }

    /// A lock and a mode that this client cannot grant by itself.
    fn draw(&self) -> (u64, Mode) {
        let mut random = rand::rng();
        let mode = match random.random_range(0..10) {
            0..6 => Mode::Shared,
            6 => Mode::Deferred,
            _ => Mode::Exclusive,
        };
        let state = self.state.borrow();
        let needs_master = |key: &u64| {
            !state.in_flight.contains_key(key)
                && !self.member.cached_mode(lock_of(*key)).covers(mode)
        };
        let popular = (&mut random).sample_iter(self.plan.popularity).map(|rank| rank as u64);
        let obscure = std::iter::repeat_with(|| rand::random_range(1 << 40..1 << 50));
        (popular.take(8).chain(obscure).find(needs_master).expect("the keys never end"), mode)
    }

    fn finish(&self, key: u64) {
        let mut state = self.state.borrow_mut();
        state.in_flight.remove(&key);
        state.cached.push_back(key);
        if state.cached.len() > CACHED_LOCKS
            && let Some(oldest) = state.cached.pop_front()
            && !state.in_flight.contains_key(&oldest)
        {
            drop(self.member.release(lock_of(oldest)));
        }
    }

    async fn keep_reporting(self: &Rc<Self>, messages: &Sender<Message>, holding: bool) {
        let probes = Tasks::default();
        while messages.send(Message::Tally(self.number, self.tally())).is_ok() {
            if holding {
                let until_ns = &self.plan.held[usize::from(self.number)].until_ns;
                until_ns.store(self.ledger.lease_end_ns(), Ordering::SeqCst);
            }
            probes.spawn(Rc::clone(self).try_to_steal());
            sleep(REPORT_INTERVAL).await;
        }
    }

    /// Nobody else asks for the `--held` locks, so this is what shows that a new master knows them.
    async fn try_to_steal(self: Rc<Self>) {
        let owner = rand::random_range(0..self.plan.arguments.nodes);
        let held = &self.plan.held[usize::from(owner)];
        if owner == self.number || held.keys.is_empty() {
            return;
        }
        let lock = lock_of(held.keys[rand::random_range(..held.keys.len())]);
        if self.member.acquire(lock, Request::new(Mode::Shared, Wait::Try)).await.is_ok() {
            let stolen = now_ns() < held.until_ns.load(Ordering::SeqCst);
            self.state.borrow_mut().tally.stolen += u64::from(stolen);
        }
    }

    fn tally(&self) -> Tally {
        let mut state = self.state.borrow_mut();
        let unreported = state.in_flight.values().copied().chain(self.ledger.oldest_open_ns());
        Tally {
            horizon_ns: unreported.fold(now_ns(), u64::min),
            holds: self.ledger.take_closed(),
            ..std::mem::take(&mut state.tally)
        }
    }
}
