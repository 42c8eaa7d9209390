//! What members, masters and operators' commands say to each other, around the lock messages.

use std::time::Duration;

use bytes::Bytes;
use glockworks_disk::hearsay::{Milestone, Sighting};
use glockworks_disk::nbd::Witness;
use glockworks_lock::{Epoch, Incarnation, LockId, MasterId};
use glockworks_net::MAX_FRAME_BYTES;
use serde::{Deserialize, Serialize};

use crate::gauge::Grade;
use crate::lease::Revocation;
use crate::ledger::Renewal;
use crate::observer::Question;
use crate::view::{Candidate, HandBack, Mark, Update};
use crate::{Order, View};

/// Of a call or its reply. It leaves room in a frame for the headers.
pub const MAX_BODY_BYTES: usize = MAX_FRAME_BYTES - 128;
/// Far more than a view holds, since each needs a shard to be of any use.
const MOST_MASTERS: usize = 1024;
/// When one of the disk's servers fails, every member has a silent place, and all would probe them all.
pub const MOST_COMPARED_PLACES: usize = 4;

/// The first message to a master.
#[derive(Debug, Serialize, Deserialize)]
pub enum Opening {
    Member {
        to: MasterId,
        member: Incarnation,
        candidate: Candidate,
        view: Mark,
        /// The link must prove itself, since it was in trouble before.
        is_on_trial: bool,
    },
    /// Answered with one `MasterReport`.
    Inspect { lock_limit: usize },
    /// Answered with the host of each of these inodes that has one in this master's shards.
    Hosts(Vec<u64>),
    /// Answered with `()`.
    Order(Order),
    /// Answered with the `Duration` for which a lease may still rest on this master's word.
    Revoke(Revocation),
    /// Answered with what the view store holds, as a `Result<Option<Bytes>, String>`.
    ReadStore,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToMaster {
    Lock(glockworks_lock::ToMaster),
    Pulse(Pulse),
    /// Members carry views between masters, which have no connections to each other.
    View(Update),
    /// Asks what the view store holds now. Numbers rise.
    Confirm(u64),
    Relay {
        to: Incarnation,
        frame: CallFrame,
    },
    /// Gives the link something to carry. One with padding is answered with as much.
    Probe(Bytes),
    /// Asks the master to vouch for a lease from now, which is this time on the member's clock.
    Plea(u64),
    /// Repeated with each pulse, until the view has passed that duty on.
    HandBack(HandBack),
    /// It is about to give up, and has given its kernel nothing.
    ServedNothing,
    /// The disk is silent at this address. Repeated for as long as that lasts.
    CannotReach(u64),
    /// Answers [`ToMember::TryToReach`].
    Reached(u64),
    /// If it has changed, it comes before each pulse and each message about a lock.
    Saw(Sighting),
    /// From level 16. It has read its renewal of this number back from a device.
    ReadBack(u64),
    /// From level 16. Of that dead member's fencing. It comes before each pulse while the duty lasts.
    Progress(Incarnation, Progress),
    /// From level 16. Answers [`ToMember::Inquire`], unless that inode may be a regular file.
    Pageless {
        member: Incarnation,
        inode: u64,
        /// That member's kernel may still have attributes with a long timeout.
        has_timeouts: bool,
    },
    /// From level 16. See [`View::watchdog_of`]. It comes before each pulse until the view has it.
    Watchdog(Duration),
    /// From level 16. It comes before each pulse of a member that is at all slow.
    Lag(Lag),
    /// From level 16. These members have long left its calls unanswered. It comes with each pulse.
    KeptWaitingBy(Vec<Incarnation>),
    /// From level 16. The locks belong to one shard, which the member knows by this epoch.
    WhoHolds {
        number: u64,
        locks: [LockId; 3],
        epoch: Epoch,
    },
    /// From level 17. A sync waits for a durable note of this state of the block store.
    Note(Witness),
}

/// What a member knows of its own slowness.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    /// How late this pulse is.
    pub pause: Duration,
    /// Its shortest round trip to a master.
    pub distance: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Progress {
    /// Its lease is over, and its journal has been replayed.
    Replayed,
    /// The agent has cut its machine's power.
    PoweredOff,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToMember {
    Lock(glockworks_lock::ToClient),
    /// Answers the opening and each pulse.
    Echo(Echo),
    /// Always sent before anything that follows from it.
    View(Update),
    /// The store held this view at some time after the `Confirm` was sent.
    Confirmed {
        number: u64,
        stored: Mark,
    },
    /// That member may soon be marked dead, and given to this one to fence: post a notice.
    Suspect(Incarnation),
    /// Another master has this address now, or this one is in another era. Closes the connection.
    Stranger,
    Relayed {
        from: Incarnation,
        frame: CallFrame,
    },
    /// Frames to or from this peer may have been lost.
    RelayBroken(Incarnation),
    /// Answers a wish to leave. The master has read all that came before it, and will remember it.
    Farewell,
    Probe(Bytes),
    /// Grants the plea of that time.
    Vouched(u64),
    RevokedCertificates(Vec<glockworks_net::Serial>),
    /// That member has left cleanly, though the view may not say so yet.
    Left(Incarnation),
    /// Another member cannot reach this address of the disk.
    TryToReach(u64),
    /// What another member saw of the store. It comes before each echo and each message about a
    /// lock, but before level 16 only to a member that has sent [`ToMaster::Saw`].
    StoreReached(Milestone),
    /// From level 16. The device has had these renewals, each in its slot. It comes before the first
    /// echo.
    DeviceHad(Vec<(u32, Renewal)>),
    /// From level 16. That replayed member has this inode's lock. Can a kernel have pages of it?
    Inquire {
        member: Incarnation,
        inode: u64,
    },
    /// From level 16. Answers [`ToMaster::WhoHolds`] of that number, if the shard is granting.
    Holders(u64, Option<Vec<Incarnation>>),
    /// From level 17. Answers [`ToMaster::Note`], with that state or a later one of the same run.
    Noted(Witness),
    /// From level 17. The last state that a sync has had noted. It comes before the first echo.
    StoreHad(Witness),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Echo {
    /// Of the master's view.
    pub epoch: u64,
    /// Of the link from the master to the member, whose losses only the master can count.
    pub grade: Grade,
    /// Another member's link to the disk is bad. Find out whether this one's is too.
    pub wants_comparison: bool,
    /// Some member's flush has stalled. Find out whether this one's do too.
    pub wants_flush: bool,
    /// The master must have a member fenced, and cannot change the view. Ask another to take over.
    pub wants_relief: bool,
}

/// All that a member wants and has seen. It is repeated in full, so a lost one, or a new master,
/// needs no special care. Sent regularly, and at once when it has news.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pulse {
    /// Of the member's view.
    pub epoch: u64,
    pub wish: Wish,
    /// Counts the disk's answers to its lease renewals.
    pub renewals: u64,
    pub disk_serial: u64,
    pub lost_masters: Vec<Loss>,
    /// The links to masters that are not good, each by the worse of its two directions.
    pub troubled_links: Vec<(MasterId, Grade)>,
    /// The masters whose last echoes asked for relief.
    pub masters_to_relieve: Vec<MasterId>,
    pub disk_link: Grade,
    /// The disk answers its reads, and keeps back a flush.
    pub has_stalled_flush: bool,
    /// Counts the flushes that it has completed because a master asked.
    pub flushes: u64,
    /// Dead members that it has fenced and replayed.
    pub recovered: Vec<Incarnation>,
    pub swept: bool,
    /// It is the elder, and holds back its reports until the disk and the view store have answered.
    pub anchoring: bool,
    /// The ledger shows views that this line of views has forgotten.
    pub saw_fork: bool,
}

impl Pulse {
    pub fn grade_of(&self, master: MasterId) -> Grade {
        let found = self.troubled_links.iter().find(|&&(other, _)| other == master);
        found.map_or(Grade::Good, |&(_, grade)| grade)
    }

    /// Whether its links to most serving masters are in trouble or silent, which puts the fault at
    /// its own end.
    pub fn has_trouble_with_most(&self, view: &View) -> bool {
        let is_lost = |master| self.lost_masters.iter().any(|loss| loss.master == master);
        let troubled = view.serving().filter(|&it| self.grade_of(it) != Grade::Good || is_lost(it));
        let is_all_well = self.troubled_links.is_empty() && self.lost_masters.is_empty();
        !is_all_well && troubled.count() * 2 > view.serving().count()
    }

    /// False for what no member sends, and would be slow to judge.
    pub fn is_well_formed(&self) -> bool {
        [self.lost_masters.len(), self.troubled_links.len(), self.masters_to_relieve.len()]
            .iter()
            .all(|&count| count <= MOST_MASTERS)
    }

    /// Whether a master should think again at once. What merely grows with time can wait for its
    /// next regular look; otherwise every pulse from every member would cost it a whole judgement.
    pub fn is_news_after(&self, before: &Self) -> bool {
        let refusals = |pulse: &Self| pulse.lost_masters.iter().filter(|it| it.refused).count();
        let deeds = |pulse: &Self| (pulse.wish, pulse.disk_serial, pulse.swept, pulse.saw_fork);
        deeds(self) != deeds(before)
            || self.recovered != before.recovered
            || refusals(self) != refusals(before)
            || self.lost_masters.len() > before.lost_masters.len()
            || (self.wish == Wish::Join && self.epoch != before.epoch)
            || (before.renewals == 0 && self.renewals > 0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    #[default]
    Nothing,
    Join,
    /// It has given up its locks, its slot and its key, and wrote this epoch in the ledger.
    Leave {
        anchored_epoch: u64,
    },
    Quit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub master: MasterId,
    pub silence: Duration,
    /// Its machine says that nothing listens there.
    pub refused: bool,
}

/// The first message to a member.
#[derive(Debug, Serialize, Deserialize)]
pub enum CallOpening {
    Peer {
        from: Incarnation,
        to: Incarnation,
        roster_epoch: u64,
    },
    Inspect {
        to: Incarnation,
        question: Question,
    },
    /// Two more messages follow, to begin the hold and to end it. Each of the three is answered with
    /// whether all is well.
    Hold {
        to: Incarnation,
        length: std::time::Duration,
    },
}

/// The receiver acts on a request or reply only once its view has reached `roster_epoch`, and so
/// knows of every departure that the sender knew of.
#[derive(Debug, Serialize, Deserialize)]
pub enum CallFrame {
    Request {
        number: u64,
        roster_epoch: u64,
        body: Bytes,
    },
    /// No body means that it was too large to send.
    Reply {
        number: u64,
        roster_epoch: u64,
        body: Option<Bytes>,
    },
    /// Tells a slow handler from a dead link.
    Ping,
    Pong,
    /// Gives the link something to carry.
    Probe,
    /// It carries TCP's acknowledgement of a probe, which would otherwise be held back.
    ProbeAnswer,
}

impl CallFrame {
    /// False for one that might not fit in a frame when it is passed on, and would then break the
    /// connection of the member that it is for.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Request { body, .. } | Self::Reply { body: Some(body), .. } => {
                body.len() <= MAX_BODY_BYTES
            }
            Self::Reply { body: None, .. }
            | Self::Ping
            | Self::Pong
            | Self::Probe
            | Self::ProbeAnswer => true,
        }
    }
}

/// Whether the address's machine answered that no process is there: quick evidence of a death.
pub fn is_refusal(error: &glockworks_net::NetError) -> bool {
    matches!(error, glockworks_net::NetError::Connect { source, .. }
        if source.kind() == std::io::ErrorKind::ConnectionRefused)
}
