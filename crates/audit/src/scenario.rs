//! The scenarios: each a load, a cluster to put it on, and a menu of faults.

use clap::ValueEnum;

use crate::faults::Kind::{self, *};
use crate::load::Workload;
use crate::record::Node;

/// A run of `glockworks bench locks` beside the load.
#[derive(Clone, Copy)]
pub struct LockLoad {
    pub per_second: u32,
    /// The run fails if the clients got less done than this.
    pub least_per_second: u32,
    /// Taken on each master before the faults begin.
    pub held: u32,
}

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    pub about: &'static str,
    pub nodes: Node,
    /// How long faults are drawn for. With 0, each fault on the menu is injected once.
    pub seconds: u64,
    pub workload: Workload,
    pub locks: Option<LockLoad>,
    pub faults: Vec<Kind>,
    pub overlap: bool,
    /// The store's answers are delayed throughout, so that nodes read from each other instead.
    pub has_far_store: bool,
    pub is_on_ceph: bool,
    pub has_quotas: bool,
}

const KILLS: [Kind; 9] = [
    KillDaemon,
    KillMachine,
    KillMaster,
    RestartStore,
    KillEtcdMember,
    KillEverything,
    KillMasterAndHolder,
    KillReplayer,
    KillDaemonAndSupervisor,
];
const PAUSES: [Kind; 13] = [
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
    HangDaemon,
    BlinkEtcdMember,
    BlinkEverything,
];
const CUTS: [Kind; 12] = [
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
];
const BAD_LINKS: [Kind; 17] = [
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
    LoseAnswersOfStore,
    SlightDelayNode,
    SlightDelayMaster,
];
const STALLS: [Kind; 3] = [BlinkFlushes, StallFlushes, StallCheckpoints];
const OUTAGES: [Kind; 3] = [StoreOutage, EtcdOutage, MastersOutage];
const LONG_OUTAGES: [Kind; 4] = [LongCutNode, LongStoreOutage, LongEtcdOutage, LongMastersOutage];
const BRIDGES: [Kind; 3] = [BridgedStoreOutage, KillInStoreOutage, FailOverPath];
const DISKS: [Kind; 6] = [OldEtcdMember, EmptyEtcdMember, OldEtcd, EmptyEtcd, OldStore, EmptyStore];
const CEPH: [Kind; 13] = [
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
];

pub fn all() -> Vec<Scenario> {
    let farm = |name, about, faults: &[Kind]| Scenario {
        name,
        about,
        nodes: 4,
        seconds: 0,
        workload: Workload::Farm,
        locks: None,
        faults: faults.into(),
        overlap: false,
        has_far_store: false,
        is_on_ceph: false,
        has_quotas: false,
    };
    let locks =
        |per_second, least_per_second, held| Some(LockLoad { per_second, least_per_second, held });
    let brief =
        [&KILLS[..], &PAUSES, &CUTS, &BAD_LINKS, &OUTAGES, &STALLS, &[JumpClock, SaturateCpus]]
            .concat();
    // One more kind here would change what every recorded seed draws.
    let is_drawn =
        |kind: &Kind| !kind.fills_store() && !BRIDGES.contains(kind) && !CEPH.contains(kind);
    let any = Vec::from_iter(Kind::value_variants().iter().copied().filter(is_drawn));
    vec![
        Scenario { seconds: 20, ..farm("calm", "The main job and the probes, with no fault", &[]) },
        farm(
            "short",
            "One fault of each main kind",
            &[KillDaemon, KillMaster, RestartStore, FreezeDaemon, CutNode, KillEverything],
        ),
        farm("kills", "Processes and machines are killed and restarted", &KILLS),
        farm("pauses", "Processes and machines freeze, briefly and past the lease", &PAUSES),
        farm("cuts", "Links are cut fully, one way and partly", &CUTS),
        farm(
            "bad-links",
            "Links delay, lose or reset packets, or drop large ones; strangers use the ports",
            &[&BAD_LINKS[..], &[SquatOnStore]].concat(),
        ),
        farm(
            "outages",
            "A whole service is away, sometimes for longer than a call may take",
            &[&OUTAGES[..], &LONG_OUTAGES].concat(),
        ),
        farm("old-disks", "The store or etcd returns with an old or empty disk", &DISKS),
        farm(
            "clocks",
            "Wall clocks jump, and processes restart with skewed clocks",
            &[JumpClock, JumpClock, JumpClock, KillDaemon, KillMaster, RestartStore],
        ),
        farm(
            "exhaustion",
            "The volume fills, and a node dies then; the CPUs are saturated",
            &[FillVolume, SaturateCpus, KillOnFullVolume],
        ),
        farm("bridges", "The disk is away from all nodes or from one, and caches stay", &BRIDGES),
        Scenario {
            nodes: 6,
            has_far_store: true,
            ..farm(
                "shared-cache",
                "The store is far, so nodes read each other's memory; they die, freeze and are cut off",
                &[
                    KillDaemon,
                    BlinkDaemon,
                    FreezeDaemon,
                    CutNode,
                    CutNodeFromStore,
                    CutNodeFromNodes,
                ],
            )
        },
        Scenario {
            is_on_ceph: true,
            ..farm(
                "ceph",
                "On Ceph, whose OSDs and monitors fail, and return with bad disks",
                &CEPH,
            )
        },
        Scenario {
            is_on_ceph: true,
            ..farm(
                "ceph-fences",
                "On Ceph, nodes are killed, frozen and cut off, and the power fails",
                &[
                    KillDaemon,
                    KillMachine,
                    KillReplayer,
                    FreezeDaemon,
                    FreezeMachine,
                    HangDaemon,
                    CutNodeFromAllButStore,
                    FenceNode,
                    GrowVolume,
                    KillEverything,
                ],
            )
        },
        farm("stalls", "The store's own disk stops making writes durable", &STALLS),
        farm(
            "full-store",
            "The store's own disk fills before the volume does, and a node dies then",
            &[FillStore, KillOnFullStore],
        ),
        Scenario {
            has_quotas: true,
            ..farm(
                "quotas",
                "All is counted, and one tree is kept at its limit, while nodes die, freeze and are cut off",
                &[KillDaemon, FreezeDaemon, CutNodeFromNodes, KillReplayer, KillEverything],
            )
        },
        farm(
            "hostile",
            "A user with no rights floods a node, stalls in its calls, and makes odd ones",
            &[HostileFlood, HostileStall, HostileOddities],
        ),
        farm(
            "upkeep",
            "An operator fences a node, drains and restarts masters, and grows the volume",
            &[FenceNode, DrainMaster, RollMasters, GrowVolume, GrowFullVolume],
        ),
        Scenario {
            seconds: 180,
            ..farm(
                "any",
                "Faults of every kind but those of full-store, bridges and ceph, one at a time",
                &any,
            )
        },
        Scenario {
            seconds: 180,
            overlap: true,
            ..farm("overlapping", "Two or three faults at a time", &brief)
        },
        Scenario {
            nodes: 0,
            seconds: 1800,
            locks: locks(28_000, 20_000, 0),
            ..farm("lock-races", "Demotes race releases and cancels race grants, 20,000/s", &[])
        },
        Scenario {
            nodes: 0,
            seconds: 60,
            locks: locks(5000, 1000, 0),
            ..farm(
                "lock-faults",
                "The same races while masters fail",
                &[KillMaster, BlinkMaster, FreezeMaster, RestartStore],
            )
        },
        Scenario {
            nodes: 96,
            seconds: 40,
            workload: Workload::HotDirectory,
            ..farm("hot-directory", "96 nodes create files in one directory; none starves", &[])
        },
        Scenario {
            seconds: 60,
            workload: Workload::FarmUnderPressure,
            locks: locks(5000, 1000, 500_000),
            ..farm(
                "memory",
                "Inodes are evicted under hard memory limits; masters of 500,000 locks are killed",
                &[KillMaster],
            )
        },
    ]
}

pub fn named(name: &str) -> Result<Scenario, String> {
    let found = all().into_iter().find(|scenario| scenario.name == name);
    found.ok_or_else(|| "`audit list` shows the scenarios".into())
}
