//! Faults: what kinds there are, how a seed draws them, and how a round of them is run.
//!
//! A round is one fault, or several that overlap. After each, every node must work again.

mod bridges;
mod ceph;
mod disks;
mod hang;
pub mod hostile;
mod inject;
mod links;
mod store;
mod upkeep;

use std::thread;

use anyhow::Result;
use clap::ValueEnum;
use inject::Injection;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::cluster::{Cluster, process};
use crate::load::Crew;
use crate::record::{Event, Reach, Recorder, SETTLING};
use crate::time::{MILLISECOND, Nanos, SECOND, now, pause, wait_until};

/// Twice what any call may take.
pub const RECOVERY_LIMIT: Nanos = 60 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    KillDaemon,
    KillMachine,
    KillMaster,
    RestartStore,
    KillEtcdMember,
    KillEverything,
    KillMasterAndHolder,
    KillReplayer,
    BlinkDaemon,
    StallDaemon,
    BlinkMaster,
    BlinkStore,
    FreezeDaemon,
    FreezeMachine,
    FreezeMaster,
    FreezeStore,
    FreezeEtcdMember,
    FreezeEverything,
    CutNode,
    CutNodeOneWay,
    CutNodeFromMaster,
    CutNodeFromStore,
    CutNodeFromEtcd,
    CutNodeFromNodes,
    CutNodeFromAllButStore,
    CutMaster,
    CutMasterOneWay,
    CutMasterFromEtcd,
    CutMasterFromNodes,
    CutEtcdMember,
    StoreOutage,
    EtcdOutage,
    MastersOutage,
    LongCutNode,
    LongStoreOutage,
    LongEtcdOutage,
    LongMastersOutage,
    OldEtcdMember,
    EmptyEtcdMember,
    OldEtcd,
    EmptyEtcd,
    OldStore,
    EmptyStore,
    JumpClock,
    FillVolume,
    SaturateCpus,
    HangDaemon,
    FenceNode,
    DrainMaster,
    RollMasters,
    RestartNodes,
    GrowVolume,
    GrowFullVolume,
    BlinkEtcdMember,
    BlinkEverything,
    KillOnFullVolume,
    DelayNode,
    LongDelayNode,
    LossyNode,
    SmallMtuNode,
    DelayMaster,
    LongDelayMaster,
    LossyMaster,
    SmallMtuMaster,
    SpoilNodeToMaster,
    SpoilNodeToStore,
    SpoilNodeToNodes,
    SmallMtuToMaster,
    ResetConnections,
    SendGarbage,
    SquatOnStore,
    KillDaemonAndSupervisor,
    HostileFlood,
    HostileStall,
    HostileOddities,
    BlinkFlushes,
    StallFlushes,
    StallCheckpoints,
    FillStore,
    KillOnFullStore,
    LoseAnswersOfStore,
    SlightDelayNode,
    SlightDelayMaster,
    BridgedStoreOutage,
    KillInStoreOutage,
    FailOverPath,
    KillOsd,
    FreezeOsd,
    CutOsd,
    OldOsd,
    EmptyOsd,
    RottenOsd,
    KillMonitor,
    FreezeMonitor,
    OldMonitor,
    EmptyMonitor,
    KillManager,
    KillOsdAndNode,
    KillMonitorAndNode,
}

impl Kind {
    pub fn name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }

    /// These need the store on a file system of its own from the start, which is in memory. That
    /// would make its flushes instant for all the other kinds, so they are not drawn together.
    pub fn fills_store(self) -> bool {
        matches!(self, Self::FillStore | Self::KillOnFullStore)
    }

    /// Alone, these must get nobody fenced. Two of them can add up to a failure of their node.
    fn weakens_its_node(self) -> bool {
        use Kind::*;
        matches!(
            self,
            BlinkDaemon
                | StallDaemon
                | CutNodeFromMaster
                | CutNodeFromEtcd
                | CutNodeFromNodes
                | SpoilNodeToMaster
                | SpoilNodeToNodes
                | SmallMtuToMaster
        )
    }

    /// The others need the processes that they work on to stay as they left them.
    fn can_overlap(self) -> bool {
        use Kind::*;
        !matches!(
            self,
            OldEtcdMember
                | EmptyEtcdMember
                | OldEtcd
                | EmptyEtcd
                | OldStore
                | EmptyStore
                | FillVolume
                | FenceNode
                | DrainMaster
                | RollMasters
                | RestartNodes
                | GrowVolume
                | GrowFullVolume
                | KillOnFullVolume
                | SquatOnStore
                | HostileFlood
                | HostileStall
                | HostileOddities
                | FillStore
                | KillOnFullStore
                | BridgedStoreOutage
                | KillInStoreOutage
                | FailOverPath
        )
    }
}

/// One fault of a round. Its seed picks its targets and its durations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Draw {
    pub kind: Kind,
    pub delay: Nanos,
    pub seed: u64,
}

/// An endless supply of rounds. The kinds come in a shuffled order, each once before any repeats.
pub fn rounds(kinds: &[Kind], overlap: bool, seed: u64) -> impl Iterator<Item = Vec<Draw>> {
    let mut random = StdRng::seed_from_u64(seed);
    let partners: Vec<_> = kinds.iter().copied().filter(|kind| kind.can_overlap()).collect();
    let mut deck = Vec::new();
    std::iter::from_fn(move || {
        if deck.is_empty() {
            deck = kinds.to_vec();
            deck.shuffle(&mut random);
        }
        let mut round = vec![Draw { kind: deck.pop()?, delay: 0, seed: random.random() }];
        if overlap && round[0].kind.can_overlap() {
            for _ in 0..random.random_range(1..=2) {
                let kind = *partners.choose(&mut random)?;
                let delay = random.random_range(0..5000) * MILLISECOND;
                round.push(Draw { kind, delay, seed: random.random() });
            }
        }
        Some(round)
    })
}

#[derive(Clone, Copy)]
pub struct Stage<'a> {
    pub cluster: &'a Cluster,
    pub crew: &'a Crew,
    pub events: &'a Recorder,
}

impl Stage<'_> {
    /// Says whether the cluster recovered.
    pub fn play(self, round: &[Draw]) -> Result<bool> {
        let mut injections: Vec<_> =
            round.iter().map(|draw| Injection::new(self, draw, round.len() == 1)).collect();
        let injected = thread::scope(|scope| {
            let threads: Vec<_> =
                injections.iter_mut().map(|it| scope.spawn(|| it.run())).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a fault panicked"))
        });
        let recovered = injected.and_then(|()| {
            let spared = |process| !injections.iter().any(|it| it.may_end.contains(&process));
            self.restart_the_dead(spared)?;
            self.wait_for_work(RECOVERY_LIMIT)
        });
        // Recorded even if something broke, since the judges need it to explain the calls.
        for Injection { mut fault, .. } in injections {
            fault.recovered = now();
            if round.len() > 1 && fault.reach != Reach::Everyone {
                (fault.reach, fault.ends_cleanly) = (Reach::NobodyElseFenced, false);
            }
            self.events.event(Event::Fault(fault));
        }
        if !recovered? {
            return Ok(false);
        }
        self.events.note("every node works");
        pause(SETTLING + SECOND / 10)?;
        Ok(true)
    }

    /// Starts whatever is not running, and reports those that had no reason to end.
    pub fn restart_the_dead(self, should_run: impl Fn(process::Process) -> bool) -> Result<()> {
        let mut dead = self.cluster.processes();
        dead.retain(|&process| self.cluster.pid(process).is_none());
        for &process in dead.iter().filter(|&&process| should_run(process)) {
            self.events.trouble(format!("{process} ended by itself"));
        }
        if !dead.is_empty() {
            self.events.note(format!("start {}", process::names(&dead)));
            self.cluster.start(&dead)?;
        }
        Ok(())
    }

    /// Waits until every node has written and synced something new.
    pub fn wait_for_work(self, limit: Nanos) -> Result<bool> {
        let since = now();
        let idle =
            || (0..self.crew.nodes).filter(|&it| !self.crew.board.has_worked_since(it, since));
        let working = wait_until(limit, || idle().next().is_none())?;
        if !working {
            self.events.note(format!("nodes that do not work: {:?}", idle().collect::<Vec<_>>()));
        }
        Ok(working)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_fixes_the_rounds_and_every_kind_comes_up() {
        let kinds = Kind::value_variants();
        let draw = |seed| rounds(kinds, true, seed).take(kinds.len()).collect::<Vec<_>>();
        assert_eq!(draw(1), draw(1));
        assert_ne!(draw(1), draw(2));
        assert!(kinds.iter().all(|&kind| draw(1).iter().any(|round| round[0].kind == kind)));
    }
}
