//! Everything that can go wrong, and how each thing is put right again.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;

use super::{Farm, eventually};
use crate::devices::{Flaw, Host, Route};
use crate::world::{fault, world};

/// How long the workers hurry before a fault, and after it begins or ends.
const LONGEST_RUN_UP: Duration = Duration::from_millis(200);
pub(super) const AFTERMATH: Duration = Duration::from_millis(50);

/// Long enough for a part of the farm to give up on the rest.
const TIME_TO_TAKE_OVER: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The process dies, and its peers' connections are reset.
    Kill(Host),
    /// The machine vanishes without a word.
    PowerOff(Host),
    Pause(Host),
    /// The node's demotes make no progress, though it goes on sending heartbeats.
    Hang(Host),
    /// All that the host sends takes this many milliseconds longer.
    Lag(Host, u64),
    /// All of the host's links have a flaw.
    Spoil(Host, Direction, Flaw),
    SpoilLink(Host, Host, Flaw),
    /// Only what the disk sends to the host meets the flaw.
    SpoilAnswers(Host, Flaw),
    /// The disk answers the host this many milliseconds later, over a link that is sound.
    SlowPath(Host, u64),
    /// The disk's link is full, and each connection gets this many KiB a second.
    FillDiskLink(u64),
    /// Each of the host's ports gets a connection that talks nonsense.
    Garbage(Host),
    Isolate(Host),
    /// The host hears everyone, and nobody hears it.
    Mute(Host),
    /// Everyone hears the host, and it hears nobody.
    Deafen(Host),
    CutLink(Host, Host),
    CutOneWay(Host, Host),
    /// The machines are split in two at random.
    Partition,
    ResetConnections(Host),
    Congestion,
    JumpWallClock(Host),
    /// The node leaves cleanly and joins again.
    Remount(Host),
    /// Whichever node makes one of the next few writes dies before it hears the answer.
    KillAtWrite,
    /// The node dies, and so does the survivor that is replaying its journal.
    KillWithReplayer(Host),
    /// Every process dies, and the disk loses what was not flushed.
    PowerCut,
    StallDisk,
    /// The disk goes on reading and writing, but makes nothing durable.
    StallFlushes,
    /// The same, except that leases and short journal records get through.
    StallLongFlushes,
    /// The disk makes nothing durable for this host, and serves the others as usual.
    StallFlushesOf(Host),
    /// The storage behind the disk has only so many KiB left. Its reserve may be too small, too.
    FillStore(u64),
    LoseQuorum,
    EraseView,
    RestoreOldView,
    /// The view store goes back while all who know better are cut off from it, though not from the
    /// disk. The rest restart, and go on from the old view.
    ForkView,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Out,
    In,
    Both,
}

/// A sector and its header pass, and so do most messages about locks.
pub const SMALL_MTU: Flaw = Flaw::SmallMtu(1400);
pub const FLAWS: [Flaw; 4] = [Flaw::Delay(200), Flaw::Delay(3000), Flaw::Loss(25), SMALL_MTU];

impl Fault {
    pub fn draw(farm: &Farm) -> Self {
        let world = world();
        let dice = &world.dice;
        let node = || Host::Node(dice.below(farm.plan.nodes.into()) as u16);
        let master = || Host::Master(dice.below(farm.plan.masters.into()) as u8);
        let process = || if dice.percent(55) { node() } else { master() };
        let machine = || dice.pick(&[node(), master(), master(), Host::Disk, Host::ViewStore]);
        if farm.may_fill_store.get() && dice.one_in(4) {
            return Self::FillStore(dice.pick(&[0, 64, 1024]));
        }
        if dice.one_in(20) {
            return dice.pick(&[Self::StallFlushes, Self::StallLongFlushes]);
        }
        match dice.below(41) {
            0..4 => Self::Kill(process()),
            4 => Self::PowerOff(process()),
            5..8 => Self::Pause(process()),
            8..10 => Self::Isolate(process()),
            10 => Self::Mute(process()),
            11 => Self::Deafen(process()),
            12..14 => Self::CutLink(process(), machine()),
            14 => Self::CutOneWay(process(), machine()),
            15 => Self::CutOneWay(machine(), process()),
            16 => Self::Partition,
            17..20 => Self::ResetConnections(process()),
            20 => dice.pick(&[Self::Congestion, Self::JumpWallClock(process())]),
            21..23 => Self::Remount(node()),
            23..26 => Self::KillAtWrite,
            26 => Self::KillWithReplayer(node()),
            27 => Self::PowerCut,
            28 => Self::StallDisk,
            29 => Self::LoseQuorum,
            30 => Self::EraseView,
            31 => Self::RestoreOldView,
            32..34 => Self::ForkView,
            34..36 => Self::Hang(node()),
            36..39 => {
                let direction = dice.pick(&[Direction::Out, Direction::In, Direction::Both]);
                Self::Spoil(process(), direction, dice.pick(&FLAWS))
            }
            39 => Self::SpoilLink(
                node(),
                dice.pick(&[node(), master(), Host::Disk]),
                dice.pick(&FLAWS),
            ),
            _ => Self::Garbage(process()),
        }
    }

    /// Makes the fault happen, and mends it after `duration`.
    pub async fn inflict(self, farm: &Rc<Farm>, duration: Duration) {
        let world = world();
        let run_up = world.dice.duration(Duration::ZERO..LONGEST_RUN_UP);
        farm.tempo.hurry_for(run_up + AFTERMATH);
        world.sleep(run_up).await;
        fault(format_args!("{self:?}, for {duration:?}"));
        world.count("faults", 1);
        let routes = self.routes_struck(farm);
        routes.iter().for_each(|&route| match self.flaw() {
            Some(flaw) => farm.links.spoil(route, flaw),
            None => farm.links.cut(route),
        });
        let wait = world.sleep(duration);
        match self {
            Self::Kill(host) | Self::PowerOff(host) => kill_for(farm, host, duration).await,
            Self::Pause(host) => {
                let process = farm.process(host).inspect(|&process| world.pause(process));
                wait.await;
                process.inspect(|&process| world.resume(process));
            }
            Self::Hang(host) => {
                let mut lives = farm.lives.unfinished();
                lives.retain(|life| life.host == host);
                lives.iter().for_each(|life| life.is_hung.set(true));
                wait.await;
                lives.iter().for_each(|life| life.is_hung.set(false));
            }
            Self::Isolate(_) | Self::Mute(_) | Self::Deafen(_) => wait.await,
            Self::CutLink(..) | Self::CutOneWay(..) | Self::Partition => wait.await,
            Self::ResetConnections(host) => {
                for _ in 0..world.dice.within(1..6) {
                    farm.switch.reset_connections(host, world.dice.pick(&[30, 100]));
                    world.sleep(world.dice.delay(duration / 5)).await;
                }
            }
            Self::Lag(..) | Self::Spoil(..) | Self::SpoilLink(..) | Self::SpoilAnswers(..) => {
                wait.await
            }
            Self::SlowPath(host, milliseconds) => {
                farm.disk.slow_path(host, Duration::from_millis(milliseconds), wait).await
            }
            Self::FillDiskLink(kibibytes) => farm.disk.fill_link(kibibytes << 10, wait).await,
            Self::Garbage(host) => farm.switch.send_garbage(host),
            Self::Congestion => {
                farm.links.congest();
                wait.await;
                farm.links.decongest();
            }
            Self::JumpWallClock(host) => {
                farm.process(host).inspect(|&process| world.jump_wall_clock(process));
            }
            Self::Remount(host) => {
                let lives = farm.lives.unfinished();
                lives.iter().filter(|life| life.host == host).for_each(|life| life.ask_to_leave());
            }
            Self::KillAtWrite => kill_at_write(farm, duration).await,
            Self::KillWithReplayer(host) => kill_with_replayer(farm, host, duration).await,
            Self::PowerCut => power_cut(farm, duration).await,
            Self::ForkView => fork_view(farm, duration).await,
            Self::StallDisk => {
                farm.disk.stall();
                wait.await;
                farm.disk.resume();
            }
            Self::StallFlushes => farm.disk.stall_flushes(0, wait).await,
            Self::StallLongFlushes => farm.disk.stall_flushes(16 << 10, wait).await,
            Self::StallFlushesOf(host) => farm.disk.stall_flushes_of(host, wait).await,
            Self::FillStore(kibibytes) => {
                // A commit waits once the reserve is gone, which is a stall for whoever needs it.
                let reserve_bytes =
                    if duration < super::nemesis::BRIEF_STALL { 0 } else { 1 << 30 };
                farm.plan.medium.run_short(kibibytes << 10, reserve_bytes);
                wait.await;
                farm.plan.medium.end_shortage();
            }
            Self::LoseQuorum | Self::EraseView | Self::RestoreOldView => {
                farm.view_store.lose_quorum();
                wait.await;
                match self {
                    Self::EraseView => farm.view_store.erase(),
                    Self::RestoreOldView => farm.view_store.restore_backup(),
                    _ => {}
                }
                farm.view_store.regain_quorum();
            }
        }
        routes.iter().for_each(|&route| match self.flaw() {
            Some(flaw) => farm.links.restore(route, flaw),
            None => farm.links.mend(route),
        });
        farm.tempo.hurry_for(AFTERMATH);
        fault(format_args!("{self:?} is over"));
    }

    /// What is wrong with the routes that it strikes, if they are not simply cut.
    pub fn flaw(self) -> Option<Flaw> {
        match self {
            Self::Lag(_, milliseconds) => Some(Flaw::Delay(milliseconds)),
            Self::Spoil(.., flaw) | Self::SpoilLink(.., flaw) | Self::SpoilAnswers(_, flaw) => {
                Some(flaw)
            }
            _ => None,
        }
    }

    fn routes_struck(self, farm: &Farm) -> Vec<Route> {
        let machines: Vec<Host> =
            farm.nodes().chain(farm.masters()).chain([Host::Disk, Host::ViewStore]).collect();
        let mut side = machines.clone();
        if self == Self::Partition {
            side.retain(|_| world().dice.one_in(2));
            fault(format_args!("one side is {side:?}"));
        }
        let is_cut = |from: Host, to: Host| match self {
            Self::PowerOff(host) | Self::Isolate(host) | Self::Spoil(host, Direction::Both, _) => {
                from == host || to == host
            }
            Self::Mute(host) | Self::Lag(host, _) | Self::Spoil(host, Direction::Out, _) => {
                from == host
            }
            Self::Deafen(host) | Self::Spoil(host, Direction::In, _) => to == host,
            Self::CutLink(one, other) | Self::SpoilLink(one, other, _) => {
                [(one, other), (other, one)].contains(&(from, to))
            }
            Self::SpoilAnswers(host, _) => (Host::Disk, host) == (from, to),
            Self::CutOneWay(one, other) => (one, other) == (from, to),
            Self::Partition => side.contains(&from) != side.contains(&to),
            _ => false,
        };
        let pairs = machines.iter().flat_map(|&from| machines.iter().map(move |&to| (from, to)));
        let cut = pairs.filter(|&(from, to)| from != to && is_cut(from, to));
        cut.map(|(from, to)| (from.address(), to.address())).collect()
    }
}

async fn kill_for(farm: &Rc<Farm>, host: Host, duration: Duration) {
    farm.kill(host);
    world().sleep(duration).await;
    farm.start(host);
}

async fn kill_at_write(farm: &Rc<Farm>, duration: Duration) {
    let world = world();
    let (killed, victim) = futures::channel::oneshot::channel();
    let wired = Rc::clone(farm);
    farm.disk.after_writes(world.dice.magnitude(0..40), move |process| {
        if let Some(host) = wired.nodes().find(|&host| wired.process(host) == Some(process)) {
            fault(format_args!("{host} dies at a write"));
            wired.alibis.suspect(host);
            wired.kill(host);
            _ = killed.send(host);
        }
    });
    match glockworks_runtime::timeout(Duration::from_secs(5), victim).await {
        Ok(Ok(host)) => {
            world.sleep(duration).await;
            farm.start(host);
        }
        // Another fault has taken the wire over.
        Ok(Err(_)) => {}
        Err(_) => farm.disk.disarm(),
    }
}

async fn kill_with_replayer(farm: &Rc<Farm>, host: Host, duration: Duration) {
    let world = world();
    let (started, replayer) = futures::channel::oneshot::channel();
    farm.on_replay.set(Some(started));
    let strike_replayer = async {
        let replayer = glockworks_runtime::timeout(Duration::from_secs(15), replayer).await;
        if let Ok(Ok(replayer)) = replayer {
            world.sleep(world.dice.delay(Duration::from_millis(30))).await;
            let second = world.dice.pick(&[Fault::Kill, Fault::Kill, Fault::Pause, Fault::Isolate]);
            Box::pin(second(replayer).inflict(farm, duration)).await;
        }
    };
    futures::join!(kill_for(farm, host, duration), strike_replayer);
}

async fn fork_view(farm: &Rc<Farm>, duration: Duration) {
    let world = world();
    let (restarted, knowing): (Vec<Host>, Vec<Host>) =
        farm.nodes().chain(farm.masters()).partition(|_| world.dice.one_in(2));
    fault(format_args!("only {knowing:?} remember the latest view"));
    let mut routes = Vec::new();
    for one in knowing.iter().map(|host| host.address()) {
        let others = restarted.iter().chain([&Host::ViewStore]).map(|host| host.address());
        routes.extend(others.flat_map(|other| [(one, other), (other, one)]));
    }
    routes.iter().for_each(|&route| farm.links.cut(route));
    farm.view_store.restore_backup();
    join_all(restarted.into_iter().map(|host| kill_for(farm, host, Duration::ZERO))).await;
    world.sleep(duration + TIME_TO_TAKE_OVER).await;
    routes.iter().for_each(|&route| farm.links.mend(route));
}

async fn power_cut(farm: &Rc<Farm>, duration: Duration) {
    let world = world();
    let hosts = || farm.nodes().chain(farm.masters());
    let cut = Rc::new(std::cell::Cell::new(false));
    let struck = Rc::clone(&cut);
    let wired = Rc::clone(farm);
    let strike = move || {
        if !struck.replace(true) {
            fault(format_args!("the power fails"));
            wired.nodes().chain(wired.masters()).for_each(|host| wired.kill(host));
            wired.plan.medium.power_cut(crate::world::world().dice.roll());
        }
    };
    world.after(Duration::from_secs(1), strike.clone());
    farm.disk.after_writes(world.dice.magnitude(0..40), move |_| strike());
    eventually("the power has failed", Duration::from_secs(2), || cut.get()).await;
    world.sleep(duration).await;
    hosts().for_each(|host| farm.start(host));
}
