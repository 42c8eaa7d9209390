//! A depth-first search of tasks that take locks.
//!
//! A future cannot be copied, so each branch is replayed from the start. Nor can it be hashed, so a task's
//! state stands for all that it has asked and been told. A step runs one task or delivers one of the master's
//! messages. The master hears a node at once: a slow message is much like a slow sender.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::future::poll_fn;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use glockworks_lock::*;
use glockworks_runtime::Instant;

use crate::coherence::glocks::Glocks;
use crate::interface::InodeId;

pub(super) const FILE: InodeId = InodeId(7);
const NOW: Instant = Instant::ORIGIN;

pub(super) type Work = LocalBoxFuture<'static, ()>;

/// What the nodes keep above their locks. It panics when that is wrong.
pub(super) trait Model {
    fn demote(self: Rc<Self>, node: Node, lock: LockId, to: Mode) -> Work;
    fn digest(&self) -> u64;
}

pub(super) fn digest(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Name {
    Program(usize),
    Demote(usize, LockId),
}

#[derive(Clone, Hash)]
struct Cluster {
    master: Master,
    clients: Vec<(Client, VecDeque<ToClient>)>,
    /// Whether each can run, and a digest of its past.
    tasks: BTreeMap<Name, (bool, u64)>,
    /// Each with its task, and whether it has been granted or refused.
    waits: BTreeMap<(usize, Ticket), (Name, Option<bool>)>,
    demotes: Vec<(usize, LockId, Mode)>,
}

impl Cluster {
    fn new(nodes: u64) -> Self {
        let settings = ClientSettings { max_hold: Duration::ZERO, ..ClientSettings::default() };
        let clients = vec![(Client::new(settings), VecDeque::new()); nodes as usize];
        let (master, (tasks, waits, demotes)) =
            (Master::new(MasterSettings::default()), Default::default());
        let mut cluster = Self { master, clients, tasks, waits, demotes };
        let members = (0..nodes).map(Incarnation);
        members.clone().for_each(|member| cluster.master.connected(member, NOW));
        let shards =
            [(LockId::new(Kind::Inode, FILE.0, 0).shard(), Epoch(0))].into_iter().collect();
        cluster
            .master
            .apply_view(&MasterView { live: members.collect(), dead: <_>::default(), shards }, NOW);
        cluster.carry_out_actions(0);
        while let Some(node) = cluster.clients.iter().position(|it| !it.1.is_empty()) {
            cluster.deliver(node);
        }
        cluster
    }

    fn deliver(&mut self, node: usize) {
        let (client, inbox) = &mut self.clients[node];
        client.handle(MasterId(0), inbox.pop_front().unwrap(), NOW).unwrap();
        self.carry_out_actions(node);
    }

    fn carry_out_actions(&mut self, node: usize) {
        while let Some(action) = self.clients[node].0.poll_action() {
            match action {
                ClientAction::Send { message, .. } => {
                    self.master.handle(Incarnation(node as u64), message, NOW)
                }
                ClientAction::Granted { ticket, .. } | ClientAction::Failed { ticket, .. } => {
                    let (task, outcome) = self.waits.get_mut(&(node, ticket)).unwrap();
                    *outcome = Some(matches!(action, ClientAction::Granted { .. }));
                    self.tasks.get_mut(task).unwrap().0 = true;
                }
                ClientAction::Demote { lock, to, .. } => self.demotes.push((node, lock, to)),
                _ => {}
            }
        }
        while let Some(action) = self.master.poll_action() {
            if let MasterAction::Send { to, message } = action {
                self.clients[to.0 as usize].1.push_back(message);
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct Node {
    pub(super) index: usize,
    cluster: Rc<RefCell<Cluster>>,
    task: Name,
    wakers: Wakers,
}

/// A join polls only the futures that have been woken.
type Wakers = Rc<RefCell<Vec<Waker>>>;

pub(super) struct Holder(Node, LockId);

impl Drop for Holder {
    fn drop(&mut self) {
        self.0.drive(|client| client.unhold(self.1, NOW));
    }
}

/// Dropping it before it has its outcome withdraws the request, or gives back its grant.
struct Waiter(Node, LockId, Ticket);

impl Drop for Waiter {
    fn drop(&mut self) {
        let (Self(node, lock, ticket), cluster) = (&*self, &self.0.cluster);
        let key = (node.index, *ticket);
        if matches!(cluster.borrow().waits.get(&key), Some((_, None))) {
            node.drive(|client| client.cancel(*lock, *ticket, NOW));
        }
        let wait = cluster.borrow_mut().waits.remove(&key);
        if matches!(wait, Some((_, Some(true)))) {
            drop(Holder(node.clone(), *lock));
        }
    }
}

impl Node {
    fn pending<T>(&self, context: &Context) -> Poll<T> {
        self.wakers.borrow_mut().push(context.waker().clone());
        Poll::Pending
    }

    fn drive<T>(&self, event: impl FnOnce(&mut Client) -> T) -> T {
        let mut cluster = self.cluster.borrow_mut();
        let outcome = event(&mut cluster.clients[self.index].0);
        cluster.carry_out_actions(self.index);
        outcome
    }

    /// For whatever a task learns that may steer it later.
    pub(super) fn note<T: Hash>(&self, value: T) -> T {
        self.cluster
            .borrow_mut()
            .tasks
            .entry(self.task)
            .and_modify(|it| it.1 = digest((it.1, &value)));
        value
    }

    /// Lets anything else happen first.
    pub(super) async fn dawdle(&self) {
        self.note(());
        self.cluster.borrow_mut().tasks.get_mut(&self.task).unwrap().0 = true;
        let has_waited = Cell::new(false);
        poll_fn(|it| if has_waited.replace(true) { Poll::Ready(()) } else { self.pending(it) })
            .await;
    }
}

impl Glocks for Node {
    type Holder = Holder;
    const SPAN_PAGES: u64 = 2;

    fn acquire(
        &self,
        lock: LockId,
        mut request: Request,
    ) -> impl Future<Output = Result<Holder, LockError>> {
        if let Wait::Until(end) = &mut request.wait {
            *end = NOW + DEFAULT_WAIT;
        }
        self.note((lock, request));
        let mut cluster = self.cluster.borrow_mut();
        let acquired = cluster.clients[self.index].0.acquire(lock, request, NOW);
        if let Acquired::Waiting(ticket) = acquired {
            cluster.waits.insert((self.index, ticket), (self.task, None));
        }
        cluster.carry_out_actions(self.index);
        let waiter = match acquired {
            Acquired::Waiting(ticket) => Some(Waiter(self.clone(), lock, ticket)),
            _ => None,
        };
        // As in a node, it is given up even if the future is dropped unpolled.
        let mut at_once = matches!(acquired, Acquired::Held(_)).then(|| Holder(self.clone(), lock));
        poll_fn(move |context| {
            let _until_dropped = &waiter;
            let mut is_granted = at_once.is_some();
            if let Acquired::Waiting(ticket) = acquired {
                let waits = &mut self.cluster.borrow_mut().waits;
                let Some(outcome) = waits[&(self.index, ticket)].1 else {
                    return self.pending(context);
                };
                waits.remove(&(self.index, ticket));
                is_granted = outcome;
            }
            let hold = || at_once.take().unwrap_or_else(|| Holder(self.clone(), lock));
            let holder = self.note((lock, is_granted)).1.then(hold);
            Poll::Ready(holder.ok_or(LockError::WouldBlock { holder: None }))
        })
    }

    fn lock_of(holder: &Holder) -> LockId {
        holder.1
    }

    fn cached_mode(&self, lock: LockId) -> Mode {
        self.note(self.drive(|client| client.cached_mode(lock)))
    }

    fn give_back(&self, lock: LockId) {
        self.drive(|client| client.release(lock, NOW));
    }

    fn note_progress(&self, _: LockId, _: u64) {}

    async fn pause(&self, _: Duration) {
        self.dawdle().await;
    }
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Run(Name),
    Deliver(usize),
}

struct World<M> {
    model: Rc<M>,
    cluster: Rc<RefCell<Cluster>>,
    futures: BTreeMap<Name, (Wakers, Work)>,
}

impl<M: Model> World<M> {
    fn start(
        &mut self,
        index: usize,
        task: Name,
        past: u64,
        work: impl FnOnce(Rc<M>, Node) -> Work,
    ) {
        self.cluster.borrow_mut().tasks.insert(task, (true, past));
        let node = Node { index, cluster: Rc::clone(&self.cluster), task, wakers: Rc::default() };
        self.futures.insert(task, (Rc::clone(&node.wakers), work(Rc::clone(&self.model), node)));
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Deliver(node) => self.cluster.borrow_mut().deliver(node),
            Step::Run(task) => {
                self.cluster.borrow_mut().tasks.get_mut(&task).unwrap().0 = false;
                let (wakers, work) = self.futures.get_mut(&task).unwrap();
                wakers.take().into_iter().for_each(Waker::wake);
                if work.now_or_never().is_some() {
                    self.futures.remove(&task);
                    let mut cluster = self.cluster.borrow_mut();
                    cluster.tasks.remove(&task);
                    if let Name::Demote(node, lock) = task {
                        cluster.clients[node].0.demoted(lock, NOW);
                        cluster.carry_out_actions(node);
                    }
                }
            }
        }
        // As in a node, a demote runs as far as it can when it starts.
        let demotes = std::mem::take(&mut self.cluster.borrow_mut().demotes);
        for (index, lock, to) in demotes {
            let task = Name::Demote(index, lock);
            self.start(index, task, digest(to), |model, node| model.demote(node, lock, to));
            self.take(Step::Run(task));
        }
    }

    fn steps(&self) -> Vec<Step> {
        let Cluster { tasks, clients, .. } = &*self.cluster.borrow();
        let runs = tasks.iter().filter(|it| it.1.0).map(|it| Step::Run(*it.0));
        runs.chain((0..clients.len()).filter(|&it| !clients[it].1.is_empty()).map(Step::Deliver))
            .collect()
    }
}

/// Runs each of `programs` on its node, and returns the number of states.
pub(super) fn explore<M: Model, P: Copy + std::fmt::Debug>(
    model: impl Fn() -> M,
    programs: &[(usize, P)],
    run: impl Fn(Rc<M>, Node, P) -> Work,
) -> usize {
    let first = Cluster::new(programs.iter().map(|it| it.0 as u64 + 1).max().unwrap());
    let (mut seen, mut due) = (HashSet::new(), vec![Vec::new()]);
    while let Some(path) = due.pop() {
        let mut path = scopeguard::guard_on_unwind(path, |path| println!("{programs:?}: {path:?}"));
        let cluster = Rc::new(RefCell::new(first.clone()));
        let mut world = World { model: Rc::new(model()), cluster, futures: BTreeMap::new() };
        for (number, &(index, program)) in programs.iter().enumerate() {
            world.start(index, Name::Program(number), 0, |model, node| run(model, node, program));
        }
        path.iter().for_each(|&step| world.take(step));
        while seen.insert(digest((&*world.cluster.borrow(), world.model.digest()))) {
            let mut steps = world.steps();
            let Some(next) = steps.pop() else {
                assert!(
                    world.futures.is_empty(),
                    "these wait for ever: {:?}",
                    world.futures.keys()
                );
                break;
            };
            due.extend(steps.into_iter().map(|step| [&path[..], &[step]].concat()));
            path.push(next);
            world.take(next);
        }
    }
    seen.len()
}
