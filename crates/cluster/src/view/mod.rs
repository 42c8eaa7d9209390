//! The view: which members and masters are in, who has which slot and shard, and who is being
//! fenced. Everything here is pure.

mod change;
mod duty;

mod encoding;
mod history;
mod origin;
mod shards;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

pub(crate) use change::{Change, Draft};
pub(crate) use duty::HandBack;
use duty::Rota;
pub use duty::{Course, Duty};
use glockworks_lock::{Epoch, Incarnation, LockId, MasterId, MasterView, SHARD_COUNT, ShardId};
use glockworks_net::Build;
use history::History;
pub(crate) use history::{Kinship, Mark, Update};
pub use origin::Origin;
use serde::{Deserialize, Serialize};
use stages::Stages;

/// One unbroken line of views. A new era begins when the line is lost: the view store is empty, or
/// has gone back and then another way. It has no members, and gives out no slot until everything
/// that earlier eras left on the disk has been fenced and replayed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Era(pub u64);

impl Era {
    const OWN_BITS: u32 = 43;
    const TAG_MASK: u64 = (1 << 20) - 1;

    /// An incarnation is also a reservation key. Its high bits name its era, so that a sweep can
    /// tell a newcomer's key from a leftover without asking anyone.
    pub(crate) fn incarnation(self, random: u64) -> Incarnation {
        let own = (random & ((1 << Self::OWN_BITS) - 1)).max(1);
        Incarnation((self.0 & Self::TAG_MASK) << Self::OWN_BITS | own)
    }

    pub fn includes(self, incarnation: Incarnation) -> bool {
        incarnation.0 >> Self::OWN_BITS == self.0 & Self::TAG_MASK
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    /// Of the protocol. All members and masters speak it. It comes first, so that any release can read it.
    pub level: u16,
    pub era: Era,
    /// Rises by one with each change.
    pub epoch: u64,
    /// The last epoch in which a member came, died, lost locks or went.
    pub roster_epoch: u64,
    /// Whether the leftovers of earlier eras are gone from the disk.
    pub swept: bool,
    /// The highest serial number known to be in the disk's ledger. A disk with less is an old one.
    pub disk_serial: u64,
    pub members: BTreeMap<Incarnation, MemberEntry>,
    pub masters: BTreeMap<MasterId, MasterEntry>,
    /// By shard number. `None` only while no master is serving.
    pub shards: Vec<Option<(MasterId, Epoch)>>,
    history: History,
    rota: Rota,
    #[serde(skip)]
    stages: Stages,
    #[serde(skip)]
    laggards: BTreeSet<Incarnation>,
}

/// What a member says about itself when it asks to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Candidate {
    pub name: String,
    pub build: Build,
    pub address: SocketAddr,
    pub lease: Duration,
    pub volume_slots: u32,
    pub shunned_slots: Vec<u32>,
    pub has_mount: bool,
    pub sentry: Option<crate::Sentry>,
    pub origin: Option<Origin>,
    pub predecessors: Vec<Incarnation>,
}

/// How many slots one member may refuse to be given.
pub const SHUNNED_SLOTS_MAX: usize = 64;
/// How many members one may say that it comes after.
const PREDECESSORS_MAX: usize = 64;
const LONGEST_LEASE: Duration = Duration::from_secs(3600);

impl Candidate {
    /// Every view would carry its name, and a survivor would have to wait out its lease.
    pub fn is_well_formed(&self) -> bool {
        self.name.len() <= 255
            && self.lease <= LONGEST_LEASE
            && self.shunned_slots.len() <= SHUNNED_SLOTS_MAX
            && self.predecessors.len() <= PREDECESSORS_MAX
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberEntry {
    pub name: String,
    pub build: Build,
    /// Where it takes calls.
    pub address: SocketAddr,
    pub lease: Duration,
    pub volume_slots: u32,
    /// It has found these damaged, and is given none of them.
    pub shunned_slots: Vec<u32>,
    /// If so, its machine's kernel caches pages of the volume.
    pub has_mount: bool,
    pub sentry: Option<crate::Sentry>,
    /// A member with no kernel behind it has none.
    pub origin: Option<Origin>,
    /// The earlier members of its machine that it answers for.
    pub predecessors: Vec<Incarnation>,
    pub joined_epoch: u64,
    /// Without one, a member takes no locks. It can still fence others, and so free a slot.
    pub slot: Option<u32>,
    pub state: MemberState,
    /// The serving masters that have lost it. A majority marks it dead.
    pub accusers: Vec<MasterId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberState {
    Live,
    /// It keeps its locks and its slot until its journal has been replayed.
    Dead {
        cause: Cause,
        recoverer: Option<Incarnation>,
        /// Earlier recoverers, whose writes must be stopped before the replay starts again.
        displaced: Vec<Incarnation>,
    },
}

/// Why a member was marked dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    ProcessGone,
    Silent,
    LostDisk,
    GaveUp,
    LeftDuringRebuild,
    IgnoredCallback(LockId),
    NoReport(ShardId),
    ConflictingReport(LockId),
    Ordered,
    SlowLink,
    StalledFlushes,
    /// From level 16.
    HeldOthersUp,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ProcessGone => formatter.write_str("its process is gone"),
            Self::Silent => formatter.write_str("most masters cannot hear it"),
            Self::LostDisk => formatter.write_str("it cannot reach the disk, though others can"),
            Self::SlowLink => {
                formatter.write_str("its network link is slow or loses packets, and others' do not")
            }
            Self::StalledFlushes => formatter.write_str("its flushes stall, and others' do not"),
            Self::HeldOthersUp => {
                formatter.write_str("it keeps pausing or its link is bad, and others wait for it")
            }
            Self::GaveUp => formatter.write_str("it gave up; its own log says why"),
            Self::LeftDuringRebuild => formatter.write_str("it left while shards were moving"),
            Self::Ordered => formatter.write_str("an operator asked for it"),
            Self::IgnoredCallback(lock) => write!(formatter, "it would not give up {lock}"),
            Self::NoReport(shard) => write!(formatter, "it would not report on shard {}", shard.0),
            Self::ConflictingReport(lock) => write!(formatter, "it claimed another's {lock}"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MasterEntry {
    pub name: String,
    pub build: Build,
    pub address: SocketAddr,
    /// Otherwise it is a standby: it has no shards until every member can reach it.
    pub serving: bool,
}

impl MemberEntry {
    pub fn is_live(&self) -> bool {
        self.state == MemberState::Live
    }
}

impl View {
    /// The first view of an era.
    pub(crate) fn dawn(era: Era, disk_serial: u64) -> Self {
        Self {
            // An older level has bugs that the newest cures, and nobody would know to raise it.
            level: Build::this().levels.newest,
            era,
            epoch: 0,
            roster_epoch: 0,
            swept: false,
            disk_serial,
            members: BTreeMap::new(),
            masters: BTreeMap::new(),
            shards: vec![None; SHARD_COUNT],
            history: History::new(),
            rota: Rota::default(),
            stages: Stages::default(),
            laggards: BTreeSet::new(),
        }
    }

    /// The names of the masters and members that keep the cluster from rising to `level`.
    pub fn unable_to_speak(&self, level: u16) -> impl Iterator<Item = &str> {
        let masters = self.masters.values().map(|it| (&*it.name, it.build));
        let all = masters.chain(self.members.values().map(|it| (&*it.name, it.build)));
        all.filter(move |(_, build)| !build.speaks(level)).map(|(name, _)| name)
    }

    pub fn is_live(&self, member: Incarnation) -> bool {
        self.members.get(&member).is_some_and(MemberEntry::is_live)
    }

    /// Whether it has lately paused or been slow to reach, while the others were not. They then
    /// take over whatever it hosts.
    pub fn is_lagging(&self, member: Incarnation) -> bool {
        self.laggards.contains(&member)
    }

    pub fn live(&self) -> impl Iterator<Item = (Incarnation, &MemberEntry)> {
        self.members.iter().filter(|(_, entry)| entry.is_live()).map(|(&id, entry)| (id, entry))
    }

    /// Those that are marked dead and not yet removed.
    pub fn dead(&self) -> impl Iterator<Item = (Incarnation, &MemberEntry)> {
        self.members.iter().filter(|(_, entry)| !entry.is_live()).map(|(&id, entry)| (id, entry))
    }

    pub fn is_serving(&self, master: MasterId) -> bool {
        self.masters.get(&master).is_some_and(|entry| entry.serving)
    }

    pub fn serving(&self) -> impl Iterator<Item = MasterId> {
        self.masters.iter().filter(|(_, entry)| entry.serving).map(|(&id, _)| id)
    }

    pub fn shards_of(&self, master: MasterId) -> Vec<(ShardId, Epoch)> {
        let own = |(shard, owner): (_, &Option<(MasterId, Epoch)>)| {
            owner.filter(|&(owner, _)| owner == master).map(|(_, epoch)| (shard, epoch))
        };
        ShardId::all().zip(&self.shards).filter_map(own).collect()
    }

    /// The last epoch in which any shard moved.
    pub(crate) fn shard_epoch(&self) -> u64 {
        self.shards.iter().flatten().map(|(_, epoch)| epoch.0).max().unwrap_or(0)
    }

    /// The member that does what only one should: it is the first to sweep, and keeps the ledger up to date.
    /// It stays the same until it dies or leaves.
    pub fn elder(&self) -> Option<Incarnation> {
        self.live()
            .filter(|(_, entry)| entry.slot.is_some() || !self.swept)
            .min_by_key(|&(id, entry)| (entry.joined_epoch, id))
            .map(|(id, _)| id)
    }

    pub(crate) fn elders_slot(&self) -> Option<u32> {
        self.members[&self.elder()?].slot
    }

    pub(crate) fn for_master(&self, master: MasterId) -> MasterView {
        MasterView {
            live: self.live().map(|(id, _)| id).collect(),
            dead: self.dead().map(|(id, _)| id).collect(),
            shards: self.shards_of(master),
        }
    }
}
