//! A lock client that does everything that the file system might, at random.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use glockworks_cluster::{
    Deferral, DemoteFailed, Demoter, Holder, Incarnation, Kind, LockError, LockId, Member, Mode,
    Request, Wait,
};
use glockworks_lock::DEFAULT_WAIT;
use glockworks_runtime::{Tasks, now};
use rustc_hash::FxHashSet;

use super::Simulation;
use crate::farm::{Life, in_time};
use crate::world::{World, detail, world};

/// Past the part of the disk that the cluster keeps for itself.
pub const SCRATCH_OFFSET: u64 = 16 << 20;

const HURRIED_REST: Duration = Duration::from_micros(300);

const MODES: [Mode; 5] =
    [Mode::Shared, Mode::Shared, Mode::Deferred, Mode::Exclusive, Mode::Exclusive];

pub struct Client {
    world: Rc<World>,
    simulation: Rc<Simulation>,
    pub member: Rc<Member>,
    pub life: Rc<Life>,
    calls_seen: RefCell<FxHashSet<u64>>,
    /// Workers that are in the middle of something.
    pub busy: Cell<usize>,
}

/// A holder that the referee knows of.
pub struct Held {
    simulation: Rc<Simulation>,
    who: Incarnation,
    lock: LockId,
    holder: Holder,
}

impl Drop for Held {
    fn drop(&mut self) {
        self.simulation.referee.holder_left(self.who, self.lock, self.holder.mode());
    }
}

impl Client {
    /// Works until the incarnation is fenced, or has left.
    pub async fn run(simulation: Rc<Simulation>, member: Rc<Member>, life: Rc<Life>) {
        let (calls_seen, busy) = Default::default();
        let client = Rc::new(Self { world: world(), simulation, member, life, calls_seen, busy });
        client.member.set_demoter(Rc::new(Flusher(Rc::downgrade(&client))));
        let server = Rc::downgrade(&client);
        client.member.serve(Rc::new(move |_, request| Self::answer(server.clone(), request)));
        client.simulation.clients.borrow_mut().insert(client.life.host, Rc::downgrade(&client));

        let workers = Tasks::default();
        for _ in 0..client.simulation.shape.workers {
            workers.spawn(Rc::clone(&client).work());
        }
        let leave = async {
            client.life.until_asked_to_leave().await;
            workers.stop();
            client.member.leave().await;
        };
        tokio::select! {
            biased;
            () = leave => {}
            () = client.member.fenced() => {}
        }
    }

    async fn work(self: Rc<Self>) {
        let (dice, shape) = (&self.world.dice, &self.simulation.shape);
        loop {
            self.simulation.farm.tempo.rest(HURRIED_REST, shape.longest_rest).await;
            if self.simulation.is_quiet.get() {
                continue;
            }
            self.busy.set(self.busy.get() + 1);
            match dice.below(32) {
                0 => self.member.release(self.any_inode()).await,
                1 => self.try_pages().await,
                2 | 3 => self.nest().await,
                4..8 => self.abandon().await,
                8 if dice.one_in(8) => self.call_a_peer().await,
                9 => {
                    let locks = [self.any_inode(), self.any_inode()];
                    self.member.prefetch(locks.into_iter(), dice.one_in(2)).await;
                }
                _ => self.use_lock(self.any_inode(), self.any_request()).await,
            }
            self.busy.set(self.busy.get() - 1);
        }
    }

    fn any_inode(&self) -> LockId {
        LockId::new(Kind::Inode, self.world.dice.magnitude(0..self.simulation.shape.inodes), 0)
    }

    fn any_request(&self) -> Request {
        let dice = &self.world.dice;
        let wait = match dice.below(16) {
            0 => Wait::Try,
            1 => Wait::TryAndNudge,
            2 => Wait::Until(now() + dice.delay(Duration::from_millis(20))),
            3 => Wait::TryAndAskToShare,
            _ => patiently(),
        };
        let mode = dice.pick(&MODES);
        let deferral = match dice.below(32) {
            _ if mode == Mode::Deferred => Deferral::Refuse,
            0 => Deferral::Cool,
            1..10 => Deferral::Accept,
            _ => Deferral::Refuse,
        };
        let ahead_of_demote = dice.one_in(32);
        let head_start_ms = if ahead_of_demote { 3000 } else { 0 };
        Request { mode, wait, deferral, ahead_of_demote, head_start_ms }
    }

    /// Checks the outcome, whatever it is.
    pub async fn acquire(&self, lock: LockId, request: Request) -> Option<Held> {
        detail(format_args!("wants {lock}: {request:?}"));
        let (world, start, who) = (&self.world, self.world.now(), self.life.incarnation);
        let mut outcome = std::pin::pin!(self.member.acquire(lock, request));
        world.count("requests made", 1);
        let outcome = match futures::poll!(&mut outcome) {
            std::task::Poll::Ready(outcome) => {
                world.count("requests answered at once, from the cache", 1);
                outcome
            }
            std::task::Poll::Pending => in_time((lock, request), outcome).await,
        };
        detail(format_args!("{lock}: {:?}", outcome.as_ref().map(Holder::mode)));
        match outcome {
            Ok(holder) => {
                let mode = holder.mode();
                let may_defer = request.deferral == Deferral::Accept;
                assert!(mode == request.mode || (may_defer && mode == Mode::Deferred));
                let simulation = Rc::clone(&self.simulation);
                simulation.referee.holder_entered(&self.life, lock, mode, self.member.tenure(lock));
                if let Some(dead) = simulation.referee.inherited_from(who) {
                    assert!(!self.member.is_member(dead), "has a lock of {dead}, yet trusts it");
                }
                return Some(Held { simulation, who, lock, holder });
            }
            Err(LockError::WouldBlock { holder }) => {
                assert!(!matches!(request.wait, Wait::Until(_)), "{request:?} did not wait");
                world.count("requests refused by a master", holder.is_some().into());
            }
            Err(LockError::TimedOut) => {
                let was_hasty = matches!(request.wait, Wait::Until(end) if end <= now())
                    && world.now() - start < DEFAULT_WAIT / 2;
                let is_excused = self.simulation.farm.alibis.may_fail(self.life.host, start);
                assert!(was_hasty || is_excused, "{request:?} for {lock} timed out for no reason");
                world.count("requests timed out", 1);
            }
            Err(LockError::Fenced) => {}
        }
        None
    }

    async fn use_lock(&self, lock: LockId, request: Request) {
        if let Some(_held) = self.acquire(lock, request).await {
            self.dwell().await;
        }
    }

    async fn dwell(&self) {
        if self.world.dice.one_in(2) {
            self.world.sleep(self.world.dice.delay(self.simulation.shape.longest_hold)).await;
        }
    }

    /// Drops a request at about the time when its grant is on the way.
    async fn abandon(&self) {
        let patience = self.world.sleep(self.world.dice.delay(Duration::from_millis(2)));
        tokio::select! {
            biased;
            () = patience => self.world.count("requests abandoned", 1),
            _ = self.acquire(self.any_inode(), self.any_request()) => {}
        }
    }

    /// Waits for one lock while holding another, always in the same order.
    async fn nest(&self) {
        let (one, other) = (self.any_inode(), self.any_inode());
        if let Some(_outer) = self.acquire(one.min(other), self.any_request()).await
            && one != other
        {
            self.use_lock(one.max(other), self.any_request()).await;
        }
    }

    async fn try_pages(&self) {
        let dice = &self.world.dice;
        let (object, first, mode) = (self.any_inode().object, dice.below(64), dice.pick(&MODES));
        let pages =
            (first..first + dice.within(1..32)).map(|page| LockId::new(Kind::Page, object, page));
        let request = Request::new(mode, dice.pick(&[Wait::Try, Wait::TryAndNudge]));
        let _held = join_all(pages.map(|page| self.acquire(page, request))).await;
        self.dwell().await;
    }

    async fn call_a_peer(&self) {
        let lives = self.simulation.farm.lives.unfinished();
        let Some(peer) = lives.get(self.world.dice.index(lives.len())) else { return };
        let dead = self.simulation.referee.inherited_from(self.life.incarnation);
        let words = [self.world.dice.roll(), dead.map_or(0, |dead| dead.0)];
        let request = Bytes::copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let call = self.member.call(peer.incarnation, request.clone());
        if let Ok(Ok(answer)) = glockworks_runtime::timeout(DEFAULT_WAIT, call).await {
            assert_eq!(answer, request, "a call got another's answer");
            self.world.count("calls between nodes", 1);
        }
    }

    fn answer(client: Weak<Self>, request: Bytes) -> LocalBoxFuture<'static, Bytes> {
        if let (Some(client), &[serial, dead]) = (client.upgrade(), request.as_chunks().0) {
            let (serial, dead) = (u64::from_le_bytes(serial), u64::from_le_bytes(dead));
            assert!(client.calls_seen.borrow_mut().insert(serial), "a call came twice");
            let overtook = dead != 0 && client.member.is_member(Incarnation(dead));
            assert!(!overtook, "a call overtook the news that {dead} is dead");
        }
        let world = world();
        world.sleep(world.dice.delay(Duration::from_millis(1))).map(|()| request).boxed_local()
    }

    /// What an honest demote may have to wait for: the disk, a peer, or an allocation group.
    async fn write_back(&self, lock: LockId) -> Result<(), DemoteFailed> {
        let (dice, disk) = (&self.world.dice, self.member.disk());
        match dice.below(8) {
            0 | 1 => {
                let sector = Bytes::from(vec![1; disk.sector_bytes()]);
                let written = disk.write(SCRATCH_OFFSET, sector).await.and(disk.flush().await);
                return written.map_err(|error| DemoteFailed(error.to_string()));
            }
            2 => self.call_a_peer().await,
            3 | 4 if lock.kind == Kind::Inode => {
                let group = LockId::new(Kind::Group, dice.below(3), 0);
                self.use_lock(group, Request::new(Mode::Exclusive, patiently())).await;
            }
            _ => self.world.sleep(dice.delay(self.simulation.shape.longest_demote)).await,
        }
        Ok(())
    }
}

pub fn patiently() -> Wait {
    Wait::Until(now() + DEFAULT_WAIT)
}

struct Flusher(Weak<Client>);

impl Demoter for Flusher {
    fn demote(
        &self,
        lock: LockId,
        _: Mode,
        to: Mode,
    ) -> Option<LocalBoxFuture<'static, Result<(), DemoteFailed>>> {
        let client = self.0.upgrade()?;
        let (who, simulation) = (client.life.incarnation, Rc::clone(&client.simulation));
        let is_slow = client.world.dice.percent(simulation.shape.slow_demotes_percent);
        if !is_slow && !client.life.is_hung() {
            simulation.referee.demote_ended(who, lock, to);
            return None;
        }
        simulation.referee.demote_began(who, lock, to);
        Some(Box::pin(async move {
            client.life.unless_hung().await;
            client.write_back(lock).await?;
            simulation.referee.demote_ended(who, lock, to);
            Ok(())
        }))
    }
}
