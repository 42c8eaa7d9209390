//! A whole cluster in a value. Safety is checked after every step, in scripts and models alike.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

pub use glockworks_lock::Mode::{Deferred as DF, Exclusive as EX, Shared as SH, Unlocked as UN};
use glockworks_lock::records::{HeldRecord, RecordMode};
use glockworks_lock::{
    ClientSettings, DEFAULT_WAIT, Deferral, Epoch, Fault, Incarnation, Kind, LockError, LockId,
    Master, MasterAction, MasterId, MasterSettings, MasterView, Mode, Request, ToClient, ToMaster,
    Wait,
};
use glockworks_runtime::Instant;

use crate::node::Node;

pub const A: usize = 0;
pub const B: usize = 1;
pub const C: usize = 2;
pub const D: usize = 3;

/// The lock that the short forms mean. [`page`]s share its shard, which is the rig's only one.
pub const LOCK: LockId = LockId::new(Kind::Inode, 7, 0);

pub const fn page(index: u64) -> LockId {
    LockId::new(Kind::Page, LOCK.object, index)
}

pub const fn incarnation(node: usize) -> Incarnation {
    Incarnation(node as u64)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Life {
    Live,
    /// Marked dead in the view. It does not know, and carries on.
    Condemned,
    /// Fenced and replayed.
    Gone,
}

#[derive(Clone, Default, Hash)]
pub struct Wire {
    pub up: VecDeque<ToMaster>,
    pub down: VecDeque<ToClient>,
}

#[derive(Clone, Hash)]
pub struct Rig {
    pub nodes: Vec<Rc<Node>>,
    pub lives: Vec<Life>,
    /// One for each epoch. The view gives the shard to the last. `None` has crashed.
    pub masters: Vec<Option<Rc<Master>>>,
    /// The masters that have not seen the latest view.
    pub behind: Vec<bool>,
    /// By master and node. Empty ones are left out.
    pub wires: BTreeMap<(usize, usize), Wire>,
    pub blamed: Vec<(usize, Fault)>,
    pub now: Instant,
}

/// The steps that everything else is made of.
impl Rig {
    pub fn with(nodes: usize, client: ClientSettings, master: MasterSettings) -> Self {
        let mut rig = Self {
            nodes: (0..nodes).map(|_| Rc::new(Node::new(client))).collect(),
            lives: vec![Life::Live; nodes],
            masters: Vec::new(),
            behind: Vec::new(),
            wires: BTreeMap::new(),
            blamed: Vec::new(),
            now: Instant::ORIGIN,
        };
        rig.appoint_master(master);
        rig.learn_view(0);
        rig.deliver_all();
        rig
    }

    pub fn on_node(&mut self, index: usize, event: impl FnOnce(&mut Node)) {
        let node = Rc::make_mut(&mut self.nodes[index]);
        event(node);
        node.carry_out_actions();
        for (MasterId(master), message) in std::mem::take(&mut node.outbox) {
            if self.masters[master as usize].is_some() {
                self.wires.entry((master as usize, index)).or_default().up.push_back(message);
            }
        }
        self.check_safety(index);
    }

    pub fn on_master(&mut self, index: usize, event: impl FnOnce(&mut Master, Instant)) {
        let Some(master) = self.masters[index].as_mut().map(Rc::make_mut) else { return };
        event(master, self.now);
        while let Some(action) = master.poll_action() {
            match action {
                MasterAction::Send { to, message } if self.lives[to.0 as usize] != Life::Gone => {
                    self.wires.entry((index, to.0 as usize)).or_default().down.push_back(message);
                }
                MasterAction::Blame { member, fault } => {
                    self.blamed.push((member.0 as usize, fault));
                }
                MasterAction::Send { .. }
                | MasterAction::ShardReady { .. }
                | MasterAction::Inquire { .. } => {}
            }
        }
    }

    /// Delivers one message to a master, if there is one.
    pub fn step_up(&mut self, master: usize, node: usize) -> bool {
        let Some(message) = self.take(master, node, |wire| wire.up.pop_front()) else {
            return false;
        };
        self.on_master(master, |master, now| master.handle(incarnation(node), message, now));
        true
    }

    pub fn step_down(&mut self, master: usize, node: usize) -> bool {
        let Some(message) = self.take(master, node, |wire| wire.down.pop_front()) else {
            return false;
        };
        self.on_node(node, |node| node.receive(MasterId(master as u64), message));
        true
    }

    /// Gives the shard to a new master. No master knows yet.
    pub fn appoint_master(&mut self, settings: MasterSettings) {
        let mut master = Master::new(settings);
        (0..self.nodes.len()).for_each(|node| master.connected(incarnation(node), self.now));
        self.masters.push(Some(Rc::new(master)));
        self.change_view();
    }

    /// What it has sent may still arrive.
    pub fn crash_master(&mut self, master: usize) {
        self.masters[master] = None;
        self.behind[master] = false;
        for node in 0..self.nodes.len() {
            self.take(master, node, |wire| Some(std::mem::take(&mut wire.up)));
        }
    }

    /// No master knows yet.
    pub fn set_life(&mut self, node: usize, life: Life) {
        self.lives[node] = life;
        if life == Life::Gone {
            for master in 0..self.masters.len() {
                self.take(master, node, |wire| Some(std::mem::take(&mut wire.down)));
            }
        }
        self.change_view();
    }

    pub fn learn_view(&mut self, master: usize) {
        let members = |life| {
            let nodes = (0..self.nodes.len()).filter(|&node| self.lives[node] == life);
            nodes.map(incarnation).collect()
        };
        let shard = (master == self.current()).then_some((LOCK.shard(), Epoch(master as u64)));
        let view = MasterView {
            live: members(Life::Live),
            dead: members(Life::Condemned),
            shards: shard.into_iter().collect(),
        };
        self.behind[master] = false;
        self.on_master(master, |master, now| master.apply_view(&view, now));
    }

    /// Breaks the node's connection to the current master, losing what is on it, and reconnects.
    pub fn reset(&mut self, node: usize) {
        self.wires.remove(&(self.current(), node));
        self.on_master(self.current(), |master, now| master.connected(incarnation(node), now));
    }

    pub fn current(&self) -> usize {
        self.masters.len() - 1
    }

    pub fn master(&self) -> &Master {
        self.masters[self.current()].as_ref().expect("the master has crashed")
    }

    fn change_view(&mut self) {
        self.behind = self.masters.iter().map(Option::is_some).collect();
    }

    fn take<T>(
        &mut self,
        master: usize,
        node: usize,
        take: impl FnOnce(&mut Wire) -> Option<T>,
    ) -> Option<T> {
        let wire = self.wires.get_mut(&(master, node))?;
        let taken = take(wire);
        if wire.up.is_empty() && wire.down.is_empty() {
            self.wires.remove(&(master, node));
        }
        taken
    }
}

/// The checks.
impl Rig {
    /// A condemned node counts, so this is also the check that nothing moves before fencing.
    fn check_safety(&self, changed: usize) {
        let client = &self.nodes[changed].client;
        for other in self.unfenced().filter(|&other| other != changed) {
            let theirs = &self.nodes[other].client;
            for held in client.held() {
                let mode = theirs.cached_mode(held.lock);
                assert!(mode.is_compatible_with(held.mode), "two nodes hold {mode} and {held:?}");
            }
            for ours in client.held_records() {
                let clash = theirs.held_records().find(|theirs| records_conflict(&ours, theirs));
                assert!(clash.is_none(), "two nodes hold {ours:?} and {clash:?}");
            }
        }
    }

    /// For when no message, holder or demote is left.
    pub fn check_at_rest(&self) {
        let (mut glocks, mut records) = (HashSet::new(), HashSet::new());
        for index in self.unfenced() {
            let node = &self.nodes[index];
            assert!(node.waiters.is_empty() && node.releases.is_empty(), "a waiter is stuck");
            assert!(node.record_calls.is_empty(), "a record lock's waiter is stuck");
            let unsettled = node.client.dump(node.now);
            assert!(unsettled.is_empty(), "a glock never settles: {unsettled:?}");
            glocks.extend(node.client.held().map(|held| (incarnation(index), held)));
            records.extend(node.client.held_records().map(|held| (incarnation(index), held)));
        }
        let master = self.master();
        assert_eq!(glocks, master.holdings().collect(), "the nodes and the master disagree");
        assert_eq!(records, master.record_holdings().collect(), "they disagree on record locks");
        assert_eq!(master.counters().holdings, glocks.len() as u64, "the master miscounts");
        let contended = master.dump(self.now, 1);
        assert!(contended.is_empty(), "the master still waits: {contended:?}");
    }

    pub fn unfenced(&self) -> impl Iterator<Item = usize> {
        (0..self.nodes.len()).filter(|&node| self.lives[node] != Life::Gone)
    }
}

pub fn records_conflict(one: &HeldRecord, other: &HeldRecord) -> bool {
    one.target == other.target
        && (one.mode == RecordMode::Write || other.mode == RecordMode::Write)
        && one.range.first <= other.range.last
        && other.range.first <= one.range.last
}

/// The words of the scripts.
impl Rig {
    pub fn new(nodes: usize) -> Self {
        Self::with(nodes, ClientSettings::default(), MasterSettings::default())
    }

    pub fn waiting_for(&self, mode: Mode) -> Request {
        Request::new(mode, Wait::Until(self.now + DEFAULT_WAIT))
    }

    pub fn request(&mut self, node: usize, lock: LockId, request: Request) {
        self.on_node(node, |node| node.acquire(lock, request));
    }

    /// A local caller asks. Nothing is delivered.
    pub fn ask(&mut self, node: usize, mode: Mode) {
        self.request(node, LOCK, self.waiting_for(mode));
    }

    pub fn ask_with(&mut self, node: usize, mode: Mode, deferral: Deferral) {
        self.request(node, LOCK, self.waiting_for(mode).with_deferral(deferral));
    }

    /// Asks, and runs the cluster until the caller holds the lock.
    pub fn hold(&mut self, node: usize, mode: Mode) {
        self.ask(node, mode);
        self.run();
        assert!(self.holders(node).contains(&mode));
    }

    /// Leaves the lock cached and idle.
    pub fn cache(&mut self, node: usize, lock: LockId, mode: Mode) {
        self.request(node, lock, self.waiting_for(mode));
        self.run();
        self.on_node(node, |node| node.unhold(lock));
    }

    pub fn unhold(&mut self, node: usize) {
        self.on_node(node, |node| node.unhold(LOCK));
    }

    /// The node's oldest waiter gives up.
    pub fn give_up(&mut self, node: usize) {
        self.on_node(node, |node| node.cancel(0));
    }

    pub fn finish_demote(&mut self, node: usize) {
        self.on_node(node, |node| node.finish_demote(LOCK));
    }

    pub fn master_hears(&mut self, node: usize) {
        while self.step_up(self.current(), node) {}
    }

    pub fn node_hears(&mut self, node: usize) {
        while self.step_down(self.current(), node) {}
    }

    /// Delivers every message, and those that they cause. Demotes stay unfinished.
    pub fn deliver_all(&mut self) {
        while let Some(&(master, node)) = self.wires.keys().next() {
            while self.step_up(master, node) || self.step_down(master, node) {}
        }
    }

    /// Delivers messages and finishes demotes until there are none.
    pub fn run(&mut self) {
        self.deliver_all();
        let demoting = |rig: &Self| {
            rig.unfenced().find_map(|node| Some((node, *rig.nodes[node].demotes.keys().next()?)))
        };
        while let Some((node, lock)) = demoting(self) {
            self.on_node(node, |node| node.finish_demote(lock));
            self.deliver_all();
        }
    }

    /// Lets every holder leave, then checks that every waiter was served and that all agree.
    pub fn finish(&mut self) {
        self.run();
        let holding = |rig: &Self| {
            rig.unfenced().find_map(|node| Some((node, rig.nodes[node].holders.first()?.0)))
        };
        while let Some((node, lock)) = holding(self) {
            self.on_node(node, |node| node.unhold(lock));
            self.run();
        }
        self.check_at_rest();
    }

    /// Moves every clock in one jump, and delivers nothing.
    pub fn jump(&mut self, duration: Duration) {
        let now = self.now + duration;
        self.now = now;
        for node in self.unfenced().collect::<Vec<_>>() {
            self.on_node(node, |node| node.set_clock(now));
        }
        for master in 0..self.masters.len() {
            self.on_master(master, Master::handle_timeout);
        }
    }

    /// Time passes and messages are delivered. Holders and demotes stay as they are.
    pub fn pass(&mut self, duration: Duration) {
        const STEP: Duration = Duration::from_millis(100);
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.deliver_all();
            self.jump(STEP);
        }
        self.deliver_all();
    }

    /// The master crashes, and its successor sends its invitations.
    pub fn replace_master(&mut self) {
        self.crash_master(self.current());
        self.appoint_master(MasterSettings::default());
        self.learn_view(self.current());
    }

    pub fn declare(&mut self, node: usize, life: Life) {
        self.set_life(node, life);
        self.learn_view(self.current());
    }

    pub fn mode(&self, node: usize) -> Mode {
        self.nodes[node].client.cached_mode(LOCK)
    }

    pub fn holders(&self, node: usize) -> Vec<Mode> {
        let holders = self.nodes[node].holders.iter();
        holders.filter(|(lock, _)| *lock == LOCK).map(|&(_, mode)| mode).collect()
    }

    pub fn demoting_to(&self, node: usize) -> Option<Mode> {
        self.nodes[node].demotes.get(&LOCK).copied()
    }

    pub fn errors(&self, node: usize) -> &[LockError] {
        &self.nodes[node].errors
    }
}
