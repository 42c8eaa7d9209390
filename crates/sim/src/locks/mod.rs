//! The lock simulation: real masters and members, busy with every kind of request, under faults.
//!
//! The [`Referee`] checks each grant as it happens. After each round of trouble the clients stop,
//! and must then agree with the masters and be able to get every lock.

mod client;
mod referee;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::error::Error;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::LocalBoxFuture;
use glockworks_cluster::{LockError, LockId, Mode, Recovery, Request, Wait, survey};
use glockworks_disk::{Disk, MemoryMedium};
use glockworks_lock::{ClientSettings, HotPolicy, MasterSettings};

use crate::devices::Host;
use crate::farm::{Farm, LONGEST_CALL, Lives, Plan, eventually};
use crate::world::{note, world};
use client::{Client, SCRATCH_OFFSET, patiently};
use referee::Referee;

const MOST_LOCKS_PROBED: usize = 20;

/// What one seed's clients are like. Seeds differ widely, since each race has its own climate.
#[derive(Debug)]
struct Shape {
    workers: u64,
    inodes: u64,
    longest_rest: Duration,
    longest_hold: Duration,
    longest_demote: Duration,
    slow_demotes_percent: u64,
}

struct Simulation {
    shape: Shape,
    farm: Rc<Farm>,
    referee: Rc<Referee>,
    clients: RefCell<BTreeMap<Host, Weak<Client>>>,
    is_quiet: Cell<bool>,
}

pub async fn simulate() {
    let world = world();
    let simulation = Simulation::draw();
    let for_nodes = Rc::clone(&simulation);
    let farm = &simulation.farm;
    farm.boot(Rc::new(move |member, life| Box::pin(Client::run(for_nodes.clone(), member, life))))
        .await;
    for _ in 0..2 {
        simulation.is_quiet.set(false);
        farm.torment(world.dice.within(1..4)).await;
        simulation.is_quiet.set(true);
        let is_idle = || simulation.clients().iter().all(|client| client.busy.get() == 0);
        eventually("every request has ended", LONGEST_CALL, is_idle).await;
        simulation.check_totals().await;
        simulation.probe_locks().await;
    }
    farm.shut_down().await;
    simulation.check_totals().await;
}

impl Simulation {
    fn draw() -> Rc<Self> {
        let world = world();
        let dice = &world.dice;
        let milliseconds = |choices: &[u64]| Duration::from_millis(dice.pick(choices));
        let shape = Shape {
            workers: dice.pick(&[1, 2, 4, 8]),
            inodes: dice.pick(&[2, 8, 64, 2000]),
            longest_rest: milliseconds(&[30, 300, 1000]),
            longest_hold: milliseconds(&[1, 1, 30]),
            longest_demote: milliseconds(&[1, 20, 300]),
            slow_demotes_percent: dice.pick(&[0, 10, 60]),
        };
        let lives = Rc::new(Lives::default());
        let referee = Referee::new(Rc::clone(&lives));
        let nodes = dice.pick(&[2, 3, 3, 4, 5, 8, 12]);
        let plan = Plan {
            nodes,
            masters: dice.pick(&[2, 3, 3, 3, 5]),
            slots: dice.pick(&[u32::from(nodes) * 2, 64]),
            medium: MemoryMedium::new(SCRATCH_OFFSET + 4096, dice.pick(&[512, 4096])),
            master_locks: MasterSettings {
                policy: dice.pick(&[HotPolicy::Defer, HotPolicy::Bounce]),
                max_locks: dice.pick(&[4, 100, 1_000_000]),
                ..MasterSettings::default()
            },
            client_locks: ClientSettings {
                max_cached_locks: dice.pick(&[1, 16, 100_000]),
                max_hold: milliseconds(&[0, 2, 200]),
                ..ClientSettings::default()
            },
            recovery: Rc::new(SlowReplay),
            trace: Some(Rc::clone(&referee) as _),
        };
        note(format_args!("{} nodes, {} masters, {shape:?}", plan.nodes, plan.masters));
        let (clients, is_quiet) = Default::default();
        Rc::new(Self { shape, farm: Farm::new(plan, lives), referee, clients, is_quiet })
    }

    fn clients(&self) -> Vec<Rc<Client>> {
        let clients = self.clients.borrow();
        let running = clients.values().filter_map(Weak::upgrade);
        running.filter(|client| client.life.is_working()).collect()
    }

    /// The masters must count as many holdings as the clients do, and have nobody waiting.
    async fn check_totals(&self) {
        let (world, host) = (world(), Host::Node(u8::MAX.into()));
        let network = self.farm.switch.plug_in(host, world.current_process());
        let store = self.farm.view_store.connect(host, world.current_process());
        let deadline = world.now() + LONGEST_CALL;
        loop {
            let status = survey(&*network, &*store, &[], 10).await;
            let reports = status.masters.iter().filter_map(|(_, report)| report.as_ref().ok());
            let (holdings, contended) = reports.fold((0, 0), |(holdings, contended), report| {
                (holdings + report.counters.holdings, contended + report.counters.contended_locks)
            });
            let believed = self.referee.beliefs().len() as u64;
            if (holdings, contended) == (believed, 0) {
                return;
            }
            assert!(
                world.now() < deadline,
                "the clients hold {believed} locks, but the masters count {holdings}, of which \
                 {contended} are contended: {status:?}"
            );
            world.sleep(Duration::from_millis(500)).await;
        }
    }

    /// A try must be refused only by a holder that knows of it, and waiting must then succeed.
    /// Had the master forgotten a holder, the referee would see the conflict.
    async fn probe_locks(self: &Rc<Self>) {
        let world = world();
        let mut locks: Vec<LockId> = self.referee.beliefs().keys().map(|&(lock, _)| lock).collect();
        world.dice.shuffle(&mut locks);
        // The totals count holdings, not modes: news of a last demote may still be on its way.
        world.sleep(Duration::from_secs(1)).await;
        for lock in locks.into_iter().take(MOST_LOCKS_PROBED) {
            let (client, simulation) = (world.dice.pick(&self.clients()), Rc::clone(self));
            let mode = world.dice.pick(&[Mode::Shared, Mode::Deferred, Mode::Exclusive]);
            let process = client.life.process;
            let probe = async move {
                let believed = simulation.referee.claimants(lock);
                let tried = client.member.acquire(lock, Request::new(mode, Wait::Try)).await;
                if let Err(LockError::WouldBlock { holder: Some((holder, _)) }) = tried {
                    let is_known =
                        |&(who, held): &(_, Mode)| who == holder && !held.is_compatible_with(mode);
                    assert!(believed.iter().any(is_known), "{holder} is unaware of {lock}");
                }
                drop(tried);
                let held = client.acquire(lock, Request::new(mode, patiently())).await;
                assert!(held.is_some(), "{lock} cannot be had, though nothing is wrong");
            };
            world.run_in(process, probe).await;
            // Lets an eviction that the probe has caused reach its master.
            world.sleep(Duration::from_secs(1)).await;
        }
    }
}

/// There is no journal here, but a replay takes time, and fails if the replayer is fenced.
pub(crate) struct SlowReplay;

impl Recovery for SlowReplay {
    fn replay(
        &self,
        disk: Rc<dyn Disk>,
        _: u32,
    ) -> LocalBoxFuture<'static, Result<(), Box<dyn Error>>> {
        Box::pin(async move {
            let world = world();
            world.sleep(world.dice.delay(Duration::from_secs(1))).await;
            let sector = Bytes::from(vec![2; disk.sector_bytes()]);
            Ok(disk.write_forced(SCRATCH_OFFSET, sector).await?)
        })
    }
}
