//! Every interval that membership depends on, side by side, because they must fit together.
//!
//! One failure may add ten seconds to a wait. A silent node costs its waiters `NODE_SILENCE` and a
//! replay, since its lease runs out meanwhile (`NOTICE + LEASE`). One that keeps a lock costs the
//! masters' patience (`glockworks_lock::MasterSettings`), `LEASE` and a replay. A bad link must be pinned on its master
//! ([`Timing::bad_link`]) before it can be pinned on its node (`NODE_SILENCE`). docs/failures.md tells
//! operators the result. Those that a farm can change are in [`Timing`], and here are their defaults.

use std::time::Duration;

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How long one successful write to the disk lets a member answer from its caches, by default.
pub const LEASE: Duration = milliseconds(2_000);
pub const RENEWALS_PER_LEASE: u32 = 4;
/// For how long after the last renewal the masters can bridge a lease.
pub const DISK_OUTAGE: Duration = milliseconds(30_000);
/// The most that may be set, and the default on a hard mount. A storage server boots in less.
pub const LONGEST_DISK_OUTAGE: Duration = milliseconds(900_000);

/// No name or attribute stays in a kernel for longer. A dead member's directories wait for that, so all
/// members must agree on it.
pub const LONG_TIMEOUT: Duration = milliseconds(15_000);

/// However long the lease is, masters and `fsck` take a pause in renewals to mean something.
pub(crate) fn renewal_interval(lease: Duration) -> Duration {
    PULSE.min(lease / RENEWALS_PER_LEASE)
}

/// How often a member reports to each master.
pub const PULSE: Duration = glockworks_runtime::BEAT;
/// How often a master weighs its evidence when nothing urgent has come.
pub const JUDGEMENT: Duration = milliseconds(250);
/// Between two writes of a master's notes, unless a sync waits for one.
pub const NOTING: Duration = milliseconds(250);
/// When a master has not noted a sync for this long, the other masters are asked too.
pub const PROMPT_NOTE: Duration = milliseconds(100);
/// Silence that is worth mentioning, though nothing is done about it yet.
pub const LATE: Duration = milliseconds(1_500);

/// A master loses its shards when most members have not heard it for this long, and have heard another.
/// It is also the least that a farm can choose: one pulse, and the time that a busy master needs to answer.
pub const MASTER_SILENCE: Duration = milliseconds(1_250);
/// A master that lost its shards asks for them again no sooner than this.
pub const PROBATION: Duration = milliseconds(3_000);
/// How long a master that is told to stop spends on handing over.
pub const RETIREMENT: Duration = milliseconds(1_200);
/// A standby master that nobody can reach is dropped from the view.
pub const FORGET_MASTER: Duration = milliseconds(300_000);

/// After this much silence, towards a master or the disk, a member is served a notice, by default.
pub const NOTICE: Duration = milliseconds(2_000);
/// A master accuses a member that it has not heard for this long.
pub const NODE_SILENCE: Duration = milliseconds(5_000);
/// A member is fenced when it has renewed no lease for this long, while most others did.
pub const DISK_SILENCE: Duration = milliseconds(6_000);
/// The same on a SAN. By their defaults, iSCSI and multipath take up to 15 s to leave a silent path.
pub const DEVICE_SILENCE: Duration = milliseconds(18_000);
/// A link whose round trips take this long is slow. An acknowledgement that TCP holds back adds up
/// to 40 ms to a healthy one.
pub const LAG: Duration = milliseconds(100);
/// A link is bad when it has been slow, or has kept losing packets or connections, for this long.
/// By then the other links that have the same trouble are known to have it.
pub const LASTING_TROUBLE: Duration = milliseconds(2_000);
/// A link can be quicker than `LAG` and still slow everyone down. From the first of these round trips
/// it is in doubt, and from the second it is bad once that has lasted for the third. The gap keeps a
/// node from standing out on a network where all links are near the limit.
pub const DOUBTFUL_DELAY: Duration = milliseconds(50);
pub const SLIGHT_LAG: Duration = milliseconds(70);
pub const LASTING_SLIGHT_LAG: Duration = milliseconds(4_000);
/// Links that were in trouble together recover at different times, and the last must not be blamed.
/// So each counts as being in trouble for this much longer.
pub const CONVALESCENCE: Duration = milliseconds(5_000);
/// A member lags if its pulse is this late, or if all its round trips take this long.
pub const LONG_PAUSE: Duration = milliseconds(500);
pub const FAR: Duration = milliseconds(25);
/// From these it reports that it falters. The gap keeps a member from standing out on a machine or a
/// network where all are near the limit.
pub const SHORT_PAUSE: Duration = milliseconds(125);
pub const NEAR: Duration = milliseconds(10);
/// A member that has lagged hosts for no other until it has been prompt for this long.
pub const PAROLE: Duration = milliseconds(30_000);
/// How often a link in trouble is probed.
pub const PROBING: Duration = milliseconds(25);
/// How long the other members get to test their links to the disk, when one's is bad.
pub const COMPARISON: Duration = milliseconds(1_750);
/// When most members are in the same trouble, the cause is probably not theirs, and the limits
/// on silence are multiplied by this.
pub const CROWD_PATIENCE: u32 = 3;

/// How long a dead member's locks wait, after its lease, for a machine that says it is still dropping
/// pages. With the time to notice the death, the farm works again within a minute.
pub const LONGEST_PURGE: Duration = milliseconds(40_000);

/// A watchdog that takes longer than this to be proof counts as none.
pub const LONGEST_RESET: Duration = milliseconds(3_600_000);

/// A member hands a duty back when it has failed at it, or waited for a preempt, for this long.
pub const FIRST_TURN: Duration = milliseconds(4_000);

/// After a power cut of the whole farm, how long after the first machine the others may mount before
/// the fence agent switches them off.
pub const BOOT: Duration = milliseconds(180_000);

/// How often the oldest member advances the ledger, which dates the disk and shows a live farm.
pub const LEDGER_REFRESH: Duration = milliseconds(5_000);
/// How long a member of a large farm waits for the elder to check the ledger, before doing so itself.
pub const ELDERS_CHECK: Duration = milliseconds(500);
/// With no advance of the ledger for this long, silent members no longer count as voters.
pub const ABANDONED: Duration = milliseconds(15_000);

/// Joins and leaves are gathered for this long after the last change. Every change is sent to every
/// member, so a thousand joins must not be a thousand changes.
pub const GATHERING: Duration = milliseconds(40);
/// No view follows another by less than this for each member, which bounds the messages that views
/// cost a master in a second, whatever the size of the farm.
pub const SPACING_PER_MEMBER: Duration = Duration::from_micros(150);
/// How often a master reads the view store unprompted.
pub const STORE_POLL: Duration = milliseconds(1_000);
/// The limit on one request to the view store, or one attempt to connect.
pub const ATTEMPT: Duration = milliseconds(3_000);

/// Calls fail after 25 s, and a preempt and a replay need some of that.
const LONGEST_STALL: Duration = milliseconds(22_000);

/// The intervals that a farm can choose. Processes that disagree about them stay safe, since a member
/// writes its own lease and bridge on the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    pub lease: Duration,
    pub disk_outage: Duration,
    pub master_silence: Duration,
    pub node_silence: Duration,
    pub disk_silence: Duration,
    pub boot: Duration,
    // With this, an outage of the disk of any length fails no call. It is off because a call can then
    // outlast the promised 30 s. Turn it on where a job that waits is better than one that dies.
    // See journal/waiting-for-the-disk.md.
    pub is_hard: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TimingError {
    #[error("lease must be at least 1 s, or a node could not empty its kernel's cache in time")]
    ShortLease,
    #[error(
        "disk_outage must be at most 900 s, since a node that is lost with all the masters holds \
         its locks for that long"
    )]
    LongOutage,
    #[error("master_silence must be at least 1.25 s, or one late heartbeat would move shards")]
    HastyWithMasters,
    #[error(
        "node_silence must be at least 1.25 s more than master_silence, or a master's bad link \
         would get nodes fenced"
    )]
    HastyWithNodes,
    #[error(
        "disk_silence must be at least 2 s more than lease, or nodes would be fenced as the disk \
         goes away and comes back"
    )]
    HastyWithDisk,
    #[error(
        "{0} and lease must add up to at most 22 s, or one node's failure would fail calls on the \
         others"
    )]
    LongStall(&'static str),
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            lease: LEASE,
            disk_outage: DISK_OUTAGE,
            master_silence: MASTER_SILENCE,
            node_silence: NODE_SILENCE,
            disk_silence: DISK_SILENCE,
            boot: BOOT,
            is_hard: false,
        }
    }
}

impl Timing {
    pub fn check(self) -> Result<Self, TimingError> {
        let notable = LATE + PULSE;
        let stalls = |silence: Duration| silence.saturating_add(self.lease) > LONGEST_STALL;
        let faults = [
            (self.lease < 2 * PULSE, TimingError::ShortLease),
            (self.disk_outage > LONGEST_DISK_OUTAGE, TimingError::LongOutage),
            (self.master_silence < MASTER_SILENCE, TimingError::HastyWithMasters),
            (
                self.node_silence.saturating_sub(self.master_silence) < MASTER_SILENCE,
                TimingError::HastyWithNodes,
            ),
            (self.disk_silence.saturating_sub(self.lease) < notable, TimingError::HastyWithDisk),
            (stalls(self.node_silence), TimingError::LongStall("node_silence")),
            (stalls(self.disk_silence), TimingError::LongStall("disk_silence")),
        ];
        faults.into_iter().find(|&(is_so, _)| is_so).map_or(Ok(self), |(_, error)| Err(error))
    }

    /// A master loses its shards when even one member, otherwise in touch, has not heard it for this long.
    pub fn bad_link(self) -> Duration {
        self.node_silence.saturating_sub(2 * PULSE)
    }

    /// The silence after which a member is served a notice, so that its lease is over when it is accused.
    pub fn notice(self) -> Duration {
        self.node_silence.saturating_sub(self.lease + PULSE).clamp(2 * PULSE, NOTICE)
    }
}

/// Waits between attempts: short at first, since most faults are, and never long.
pub(crate) struct Backoff(Duration);

impl Backoff {
    pub fn new() -> Self {
        Self(milliseconds(10))
    }

    pub async fn wait(&mut self) {
        glockworks_runtime::sleep(self.0).await;
        self.0 = (self.0 * 2).min(PULSE);
    }
}
