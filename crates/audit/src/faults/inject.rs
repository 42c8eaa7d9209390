//! What each kind of fault does to the cluster, and how far its effects may reach.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::thread;

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use nix::unistd::Pid;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::hostile::Style;
use super::links::Flaw;
use super::store::{CHECKPOINT_THREAD, LOG_THREAD};
use super::{Draw, Kind, Stage};
use crate::cluster::process::{self, names};
use crate::cluster::{COPIES, Cut, MASTERS, Process};
use crate::load::Probe;
use crate::record::{Fault, Node, Reach};
use crate::time::{MILLISECOND, Nanos, SECOND, Span, now, pause, seconds, wait_until};

/// Lengths of faults, in milliseconds.
const BLINK: Range<u64> = 100..800;
/// From a restart before anyone has noticed, to one after the recovery.
const DOWNTIME: Range<u64> = 0..7000;
/// The lease runs out, but a pause of under 4 s is to fence nobody.
const SHORT_OF_A_FENCE: Range<u64> = 2200..3200;
const PAST_THE_LEASE: Range<u64> = 11_000..14_000;
/// Sometimes shorter than a lease and sometimes longer, to race the healing with the fence.
const ANY: Range<u64> = 1000..14_000;
const FAILOVER: Range<u64> = 14_000..15_000;
const BRIDGED: Range<u64> = 19_000..20_000;
const PAST_THE_CALL_LIMIT: Range<u64> = 36_000..40_000;

const CLOCK_OFFSET_SECONDS: [i64; 6] = [-86_400, -3600, -60, 60, 3600, 86_400];

pub struct Injection<'a> {
    pub stage: Stage<'a>,
    pub fault: Fault,
    /// Processes that this fault gives a reason to end by themselves.
    pub may_end: Vec<Process>,
    draw: Draw,
    is_alone: bool,
    pub random: StdRng,
}

impl<'a> Injection<'a> {
    pub fn new(stage: Stage<'a>, &draw: &Draw, is_alone: bool) -> Self {
        let fault = Fault { kind: draw.kind.name(), spares_clients: true, ..Fault::default() };
        Self {
            stage,
            fault,
            may_end: Vec::new(),
            draw,
            is_alone,
            random: StdRng::seed_from_u64(draw.seed),
        }
    }

    pub fn run(&mut self) -> Result<()> {
        pause(self.draw.delay)?;
        self.fault.active.from = now();
        let result = self.inject();
        self.fault.active.to = now();
        result
    }

    fn inject(&mut self) -> Result<()> {
        use Kind::*;
        use Reach::*;

        let cluster = self.stage.cluster;
        let number = self.random.random_range(0..cluster.nodes.max(1));
        let node = [Process::Node(number)];
        let master = [Process::Master(self.random.random_range(0..MASTERS))];
        let member = [Process::Etcd(self.random.random_range(0..cluster.etcd_members))];
        let store = [Process::Store];
        // Not from `random`, which would change what every recorded seed draws.
        let copy = (self.draw.seed % u64::from(COPIES)) as u16;
        let (osd, monitor) = (Process::Osd(copy), Process::Monitor(copy));
        let (etcd, masters, all) = (cluster.etcd(), cluster.masters(), cluster.processes());
        let nodes: Vec<_> = (0..cluster.nodes).map(Process::Node).collect();

        if !self.is_alone && self.draw.kind.weakens_its_node() {
            self.strike(number);
        }
        match self.draw.kind {
            KillDaemon => self.strike(number).restart(&node, DOWNTIME),
            KillMachine => self.strike(number).crash(&[], &[number]),
            KillDaemonAndSupervisor => self.strike(number).kill_daemon_and_supervisor(number),
            KillMaster => self.restart(&master, DOWNTIME),
            RestartStore => self.restart(&store, 0..1),
            KillEtcdMember => self.restart(&member, ANY),
            KillEverything => self.outage(Everyone).crash(&all, &Vec::from_iter(0..cluster.nodes)),
            KillMasterAndHolder => {
                self.strike(number).reach(NobodyElseFenced).crash(&master, &[number])
            }
            KillReplayer => self.strike(number).reach(NobodyElseFenced).kill_replayer(number),

            BlinkDaemon => self.freeze(&node, BLINK),
            StallDaemon => self.freeze(&node, SHORT_OF_A_FENCE),
            BlinkMaster => self.freeze(&master, BLINK),
            BlinkStore => self.freeze(&store, BLINK),
            FreezeDaemon => self.strike(number).freeze(&node, PAST_THE_LEASE),
            FreezeMachine => self.strike(number).freeze_machine(number),
            FreezeMaster => self.freeze(&master, PAST_THE_LEASE),
            FreezeStore => self.outage(OnlyWaits).ending_cleanly().freeze(&store, PAST_THE_LEASE),
            FreezeEtcdMember => self.freeze(&member, PAST_THE_LEASE),
            FreezeEverything => self.outage(Everyone).freeze(&all, PAST_THE_LEASE),

            CutNode => self.strike(number).cut(&node, &all, ANY),
            CutNodeOneWay => self.strike(number).cut_one_way(&node, &all),
            CutNodeFromMaster => self.cut(&node, &master, PAST_THE_LEASE),
            CutNodeFromStore => self.strike(number).cut(&node, &store, PAST_THE_LEASE),
            CutNodeFromEtcd => self.cut(&node, &etcd, PAST_THE_LEASE),
            CutNodeFromNodes => self.cut(&node, &nodes, PAST_THE_LEASE),
            // The one cut after which a node is fenced while its lease is still running.
            CutNodeFromAllButStore => {
                let others = [etcd, masters, nodes].concat();
                self.strike(number).cut(&node, &others, PAST_THE_LEASE)
            }
            CutMaster => self.cut(&master, &all, ANY),
            CutMasterOneWay => self.cut_one_way(&master, &all),
            CutMasterFromEtcd => self.cut(&master, &etcd, PAST_THE_LEASE),
            CutMasterFromNodes => self.cut(&master, &nodes, PAST_THE_LEASE),
            CutEtcdMember => self.cut(&member, &all, PAST_THE_LEASE),

            StoreOutage => self.outage(OnlyWaits).ending_cleanly().restart(&store, ANY),
            BridgedStoreOutage => self.outage(OnlyWaits).ending_cleanly().keeping_caches(|it| {
                match it.random.random() {
                    true => it.restart(&store, BRIDGED),
                    false => it.freeze(&store, BRIDGED),
                }
            }),
            KillInStoreOutage => self.strike(number).outage(OnlyWaits).keeping_caches(|it| {
                it.kill(&store)?;
                pause(it.length(DOWNTIME))?;
                it.kill(&node)?;
                pause(it.length(DOWNTIME))?;
                it.start(&[store, node].concat())
            }),
            FailOverPath => self.reach(OnlyWaits).with_a_devices_timing(|it| {
                it.keeping_caches(|it| it.cut(&node, &store, FAILOVER))
            }),
            EtcdOutage => self.outage(Unnoticed).restart(&etcd, ANY),
            MastersOutage => self.outage(NobodyElseFenced).restart(&masters, ANY),
            LongCutNode => self.strike(number).cut(&node, &all, PAST_THE_CALL_LIMIT),
            LongStoreOutage => self.outage(NobodyElseFenced).restart(&store, PAST_THE_CALL_LIMIT),
            LongEtcdOutage => self.outage(Unnoticed).restart(&etcd, PAST_THE_CALL_LIMIT),
            LongMastersOutage => {
                self.outage(NobodyElseFenced).restart(&masters, PAST_THE_CALL_LIMIT)
            }

            OldEtcdMember => self.reach(Everyone).return_with_old_disks(&member),
            EmptyEtcdMember => self.reach(Everyone).return_with_empty_disks(&member),
            OldEtcd => self.outage(Everyone).return_with_old_disks(&etcd),
            EmptyEtcd => self.outage(NobodyElseFenced).return_with_empty_disks(&etcd),
            OldStore => self.outage(Everyone).return_with_old_disks(&store),
            EmptyStore => self.outage(Everyone).return_with_empty_disks(&store),

            KillOsd => self.on_ceph(|it| it.restart(&[osd], ANY)),
            FreezeOsd => self.on_ceph(|it| it.freeze(&[osd], PAST_THE_CALL_LIMIT)),
            CutOsd => self.on_ceph(|it| it.cut_from_everything(osd)),
            OldOsd => self.on_ceph(|it| it.return_with_an_old_copy(osd)),
            EmptyOsd => self.on_ceph(|it| it.return_with_nothing(osd)),
            RottenOsd => self.on_ceph(|it| it.return_rotten(osd)),
            KillMonitor => self.on_ceph(|it| it.restart(&[monitor], PAST_THE_LEASE)),
            FreezeMonitor => self.on_ceph(|it| it.freeze(&[monitor], PAST_THE_CALL_LIMIT)),
            OldMonitor => self.on_ceph(|it| it.return_with_an_old_copy(monitor)),
            EmptyMonitor => self.on_ceph(|it| it.return_with_nothing(monitor)),
            KillManager => self.on_ceph(|it| it.restart(&[Process::Manager], PAST_THE_LEASE)),
            KillOsdAndNode => self.strike(number).on_ceph(|it| it.crash(&[osd], &[number])),
            // Nobody is fenced until the monitors that are left have chosen a leader.
            KillMonitorAndNode => {
                self.strike(number).reach(OnlyWaits).on_ceph(|it| it.crash(&[monitor], &[number]))
            }

            JumpClock => self.jump_clocks(),
            FillVolume => self.reach(NobodyElseFenced).fill_volume(number, Self::stay_full),
            SaturateCpus => self.reach(OnlyWaits).saturate_cpus(),
            HangDaemon => {
                let length = self.length(PAST_THE_LEASE);
                self.strike(number).hang(number, length)
            }

            FenceNode => self.strike(number).order_fence(number),
            DrainMaster => self.drain(master[0]),
            RollMasters => masters.iter().try_for_each(|&master| self.replace_gently(master)),
            GrowVolume => self.grow(),
            GrowFullVolume => self.reach(NobodyElseFenced).fill_volume(number, Self::grow_and_work),

            HostileFlood => self.let_a_hostile_user_loose(number, Style::Flood),
            HostileStall => self.let_a_hostile_user_loose(number, Style::Stall),
            HostileOddities => self.let_a_hostile_user_loose(number, Style::Odd),

            BlinkEtcdMember => self.freeze(&member, BLINK),
            BlinkEverything => self.freeze(&all, BLINK),
            KillOnFullVolume => {
                self.reach(NobodyElseFenced).fill_volume(number, Self::crash_while_full)
            }

            DelayNode => self.strike(number).spoil_machine(node[0], Flaw::Delay),
            LongDelayNode => self.strike(number).spoil_machine(node[0], Flaw::LongDelay),
            LossyNode => self.strike(number).spoil_machine(node[0], Flaw::Loss),
            SmallMtuNode => self.strike(number).spoil_machine(node[0], Flaw::SmallMtu),
            DelayMaster => self.spoil_machine(master[0], Flaw::Delay),
            LongDelayMaster => self.spoil_machine(master[0], Flaw::LongDelay),
            LossyMaster => self.spoil_machine(master[0], Flaw::Loss),
            SmallMtuMaster => self.spoil_machine(master[0], Flaw::SmallMtu),
            SpoilNodeToMaster => self.spoil_between(node[0], &master, None),
            SpoilNodeToStore => self.strike(number).spoil_between(node[0], &store, None),
            SpoilNodeToNodes => self.spoil_between(node[0], &nodes, None),
            LoseAnswersOfStore => self.strike(number).spoil_way(store[0], node[0], Flaw::Loss),
            SlightDelayNode => self.strike(number).spoil_machine(node[0], Flaw::SlightDelay),
            SlightDelayMaster => self.spoil_machine(master[0], Flaw::SlightDelay),
            SmallMtuToMaster => self.spoil_between(node[0], &master, Some(Flaw::SmallMtu)),
            ResetConnections => {
                let process = [node, master, store][self.random.random_range(0..3)];
                self.reset_connections(process[0])
            }
            SendGarbage => self.send_garbage(),
            SquatOnStore => self.squat_on_store(),
            BlinkFlushes => {
                let length = self.length(SHORT_OF_A_FENCE);
                self.stall_store(LOG_THREAD, length)
            }
            StallFlushes | StallCheckpoints => {
                let is_log = self.draw.kind == StallFlushes;
                let length = self.length(PAST_THE_LEASE);
                let thread = if is_log { LOG_THREAD } else { CHECKPOINT_THREAD };
                self.outage(OnlyWaits).stall_store(thread, length)
            }
            FillStore => self.reach(NobodyElseFenced).fill_store(number, Self::stay_full),
            KillOnFullStore => {
                self.reach(NobodyElseFenced).fill_store(number, Self::crash_while_full)
            }
        }
    }

    fn strike(&mut self, node: Node) -> &mut Self {
        self.fault.victims.push(node);
        self
    }

    fn reach(&mut self, reach: Reach) -> &mut Self {
        self.fault.reach = reach;
        self
    }

    fn outage(&mut self, reach: Reach) -> &mut Self {
        self.fault.prevents_fencing = true;
        self.reach(reach)
    }

    fn ending_cleanly(&mut self) -> &mut Self {
        self.fault.ends_cleanly = true;
        self
    }

    /// For a fault that has changed nothing, and so tested nothing. Among overlapping faults,
    /// another may have taken its target away.
    pub fn report_no_effect(&self, why: impl std::fmt::Display) {
        match self.is_alone {
            true => self.stage.events.trouble(format!("{} had no effect: {why}", self.fault.kind)),
            false => self.note(format!("had no effect: {why}")),
        }
    }

    pub fn note(&self, text: impl std::fmt::Display) {
        self.stage.events.note(format!("{}: {text}", self.fault.kind));
    }

    pub fn length(&mut self, milliseconds: Range<u64>) -> Nanos {
        self.random.random_range(milliseconds) * MILLISECOND
    }

    fn kill_pids(&self, pids: &[u32]) -> Result<()> {
        process::signal(pids, SIGKILL);
        wait_until(10 * SECOND, || !pids.iter().any(|&pid| process::is_alive(pid))).map(drop)
    }

    pub fn kill(&self, processes: &[Process]) -> Result<()> {
        self.note(format!("kill {}", names(processes)));
        self.kill_pids(&self.stage.cluster.pids(processes))
    }

    pub fn start(&self, processes: &[Process]) -> Result<()> {
        self.note(format!("start {}", names(processes)));
        self.stage.cluster.start(processes)
    }

    fn restart(&mut self, processes: &[Process], downtime: Range<u64>) -> Result<()> {
        self.kill(processes)?;
        pause(self.length(downtime))?;
        self.start(processes)
    }

    /// Applications come first, so that none of them runs on an unprotected mount.
    fn machine(&self, node: Node) -> Vec<u32> {
        [self.stage.crew.pids(node), self.stage.cluster.node_pids(node)].concat()
    }

    /// Cuts the power of whole machines, and kills other processes at the same moment.
    fn crash(&mut self, others: &[Process], machines: &[Node]) -> Result<()> {
        let mut processes = others.to_vec();
        let nodes = machines.iter().map(|&node| Process::Node(node));
        processes.extend(nodes.filter(|node| !others.contains(node)));
        self.note(format!("kill {}, with the nodes' applications", names(&processes)));

        self.fault.spares_clients = false;
        let mut pids: Vec<_> = machines.iter().flat_map(|&node| self.machine(node)).collect();
        pids.extend(self.stage.cluster.pids(others));
        // A machine that is off starts no program, and one that entered its dead mount would keep it.
        let held_back = self.stage.crew.hold_back();
        // Stopped first, so that no daemon gets to flush what its dying applications close.
        process::signal(&pids, SIGSTOP);
        self.kill_pids(&pids)?;
        machines.iter().for_each(|&node| self.stage.cluster.force_unmount(node));
        drop(held_back);
        pause(self.length(DOWNTIME))?;
        self.start(&processes)
    }

    /// The applications go on. Nothing is unmounted or started until both processes have ended,
    /// since that would free whatever is stuck.
    fn kill_daemon_and_supervisor(&mut self, node: Node) -> Result<()> {
        self.note(format!("kill node-{node} and its supervisor"));
        let pids = self.stage.cluster.node_pids(node);
        process::signal(&pids, SIGSTOP);
        self.kill_pids(&pids)?;
        if pids.iter().any(|&pid| process::is_alive(pid)) {
            self.stage.events.trouble(format!("node-{node}'s processes cannot be killed"));
        }
        pause(self.length(DOWNTIME))?;
        self.start(&[Process::Node(node)])
    }

    /// Kills a node, and then the first node that logs that it is replaying a journal.
    fn kill_replayer(&mut self, first: Node) -> Result<()> {
        let cluster = self.stage.cluster;
        let mut logs = Vec::new();
        for node in (0..cluster.nodes).filter(|&node| node != first) {
            let mut log = File::open(cluster.log_path(Process::Node(node)))?;
            log.seek(SeekFrom::End(0))?;
            logs.push((node, log));
        }
        let mut killed = vec![Process::Node(first)];
        self.kill(&killed)?;

        // No sleeping: a replay takes only milliseconds.
        let deadline = now() + 15 * SECOND;
        let mut news = String::new();
        while killed.len() == 1 && now() < deadline {
            for (node, log) in &mut logs {
                news.clear();
                if log.read_to_string(&mut news).is_ok() && news.contains("replaying") {
                    killed.push(Process::Node(*node));
                    self.strike(*node).kill(&killed[1..])?;
                    break;
                }
            }
        }
        if killed.len() == 1 {
            self.note("no node logged a replay");
        }
        pause(self.length(DOWNTIME))?;
        self.start(&killed)
    }

    fn stop_for(&self, pids: &[u32], length: Nanos) -> Result<()> {
        process::signal(pids, SIGSTOP);
        let paused = pause(length);
        process::signal(pids, SIGCONT);
        self.note("thaw");
        paused
    }

    fn freeze(&mut self, processes: &[Process], length: Range<u64>) -> Result<()> {
        let length = self.length(length);
        self.note(format!("freeze {} for {:.1} s", names(processes), seconds(length)));
        self.stop_for(&self.stage.cluster.pids(processes), length)
    }

    fn freeze_machine(&mut self, node: Node) -> Result<()> {
        let (length, from) = (self.length(PAST_THE_LEASE), now());
        self.note(format!("freeze all of node-{node}'s machine for {:.1} s", seconds(length)));
        self.stop_for(&self.machine(node), length)?;
        self.fault.frozen = Some((node, Span::new(from, now())));
        // Long enough for its supervisor to notice.
        pause(2 * SECOND)
    }

    fn cut(&mut self, one: &[Process], others: &[Process], length: Range<u64>) -> Result<()> {
        let length = self.ending_cleanly().length(length);
        let _cuts = (self.drop_packets(one, others)?, self.drop_packets(others, one)?);
        pause(length).inspect(|()| self.note("heal"))
    }

    /// Ceph's clients do not use their nodes' addresses.
    fn cut_from_everything(&mut self, process: Process) -> Result<()> {
        self.note(format!("drop all packets to and from {process}"));
        let (own, all) = (self.stage.cluster.addresses(&[process])?, ["127.0.0.0/8".into()]);
        let _cuts = (Cut::new(&own, &all)?, Cut::new(&all, &own)?);
        pause(self.length(PAST_THE_CALL_LIMIT)).inspect(|()| self.note("heal"))
    }

    fn cut_one_way(&mut self, one: &[Process], others: &[Process]) -> Result<()> {
        let (from, to) = if self.random.random() { (one, others) } else { (others, one) };
        let _cut = self.ending_cleanly().drop_packets(from, to)?;
        pause(self.length(PAST_THE_LEASE)).inspect(|()| self.note("heal"))
    }

    fn drop_packets(&self, from: &[Process], to: &[Process]) -> Result<Cut> {
        // A process can still reach itself.
        let apart = |these: &[Process], those: &[Process]| -> Vec<Process> {
            these.iter().filter(|it| these.len() == 1 || !those.contains(it)).copied().collect()
        };
        let (from, to) = (apart(from, to), apart(to, from));
        let brief = |them: &[Process]| match them.len() {
            ..=6 => names(them),
            count => format!("{count} others"),
        };
        self.note(format!("drop packets from {} to {}", brief(&from), brief(&to)));
        Cut::new(&self.stage.cluster.addresses(&from)?, &self.stage.cluster.addresses(&to)?)
    }

    /// The clocks stay where they land, so later faults meet skewed clocks. etcd is left out: Go
    /// reads the time without the C library, so nothing preloaded can shift it.
    fn jump_clocks(&mut self) -> Result<()> {
        let mut processes = self.stage.cluster.processes();
        processes.retain(|process| !matches!(process, Process::Etcd(_)));
        for process in processes.into_iter().choose_multiple(&mut self.random, 4) {
            let offset =
                CLOCK_OFFSET_SECONDS[self.random.random_range(0..CLOCK_OFFSET_SECONDS.len())];
            self.note(format!("set {process}'s wall clock to {offset:+} s"));
            self.stage.cluster.shift_clock(process, offset)?;
        }
        pause(6 * SECOND)
    }

    fn stay_full(&mut self) -> Result<()> {
        pause(self.length(PAST_THE_LEASE))
    }

    /// The replay, and the node's return, must need no room.
    fn crash_while_full(&mut self) -> Result<()> {
        pause(self.length(DOWNTIME))?;
        let victim = self.random.random_range(0..self.stage.cluster.nodes);
        self.strike(victim).crash(&[], &[victim])?;
        pause(self.length(DOWNTIME))
    }

    fn fill_volume(&mut self, node: Node, meanwhile: fn(&mut Self) -> Result<()>) -> Result<()> {
        let Stage { cluster, crew, events } = self.stage;
        self.fault.fills_volume = true;
        self.note(format!("fill the volume from node-{node}"));
        if !crew.run_once(Probe::Fill, [node])? {
            events.trouble("filling the volume did not end in ENOSPC");
        }
        meanwhile(self)?;
        self.note("delete the filler from another node");
        if !crew.run_once(Probe::Free, [(node + 1) % cluster.nodes])? {
            events.trouble("a file could not be deleted from the full volume");
        }
        // Space comes back "soon", not at once.
        pause(5 * SECOND)
    }

    /// Crowds the cluster's daemons onto a few cores with eight busy threads each, which is the
    /// same for them as a saturated machine and spares whatever else runs on this one.
    fn saturate_cpus(&mut self) -> Result<()> {
        let cluster = self.stage.cluster;
        let all = sched_getaffinity(Pid::this())?;
        let cores = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true));
        let cores = cores.choose_multiple(&mut self.random, usize::from(cluster.nodes / 4).max(2));
        let mut few = CpuSet::new();
        cores.iter().try_for_each(|&core| few.set(core))?;
        let confine =
            |cpus| cluster.all_pids().into_iter().for_each(|it| process::confine(it, cpus));

        self.note(format!("saturate cores {cores:?} and confine the daemons to them"));
        confine(&few);
        let deadline = now() + self.length(PAST_THE_LEASE);
        thread::scope(|scope| {
            for _ in 0..8 * cores.len() {
                scope.spawn(|| {
                    let _ = sched_setaffinity(Pid::from_raw(0), &few);
                    while now() < deadline {}
                });
            }
        });
        confine(&all);
        Ok(())
    }
}
