//! What members, masters and operators' commands say to each other, around the lock messages.

use std::time::Duration;

use bytes::Bytes;
use glockworks_lock::{Incarnation, MasterId};
use serde::{Deserialize, Serialize};

use crate::observer::Question;
use crate::view::{Candidate, Mark, Update};
use crate::{Order, View};

/// The first message to a master.
#[derive(Debug, Serialize, Deserialize)]
pub enum Opening {
    Member {
        to: MasterId,
        member: Incarnation,
        candidate: Candidate,
        view: Mark,
    },
    /// Answered with one `MasterReport`.
    Inspect {
        lock_limit: usize,
    },
    /// Answered with the host of each of these inodes that has one in this master's shards.
    Hosts(Vec<u64>),
    /// Answered with `()`.
    Order(Order),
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
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToMember {
    Lock(glockworks_lock::ToClient),
    /// Answers the opening and each pulse, with the epoch of the master's view.
    Echo(u64),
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
    /// The masters whose links are lagging, and for how long they have been.
    pub lags: Vec<(MasterId, Duration)>,
    /// Dead members that it has fenced and replayed.
    pub recovered: Vec<Incarnation>,
    pub swept: bool,
    /// It is the elder, and holds back its reports until the disk and the view store have answered.
    pub anchoring: bool,
    /// The ledger shows views that this line of views has forgotten.
    pub saw_fork: bool,
}

impl Pulse {
    pub fn lag_behind(&self, master: MasterId) -> Option<Duration> {
        self.lags.iter().find(|&&(other, _)| other == master).map(|&(_, lasted)| lasted)
    }

    /// Whether its links to most serving masters have lagged for this long.
    pub fn lags_behind_most(&self, view: &View, lasting: Duration) -> bool {
        let lagging = view.serving().filter(|&master| self.lag_behind(master) >= Some(lasting));
        !self.lags.is_empty() && lagging.count() * 2 > view.serving().count()
    }

    /// Whether a master should think again at once. What merely grows with time can wait for its
    /// next regular look; otherwise every pulse from every member would cost it a whole judgement.
    pub fn is_news_after(&self, before: &Self) -> bool {
        let refusals = |pulse: &Self| pulse.lost_masters.iter().filter(|it| it.refused).count();
        let deeds = |pulse: &Self| (pulse.wish, pulse.disk_serial, pulse.swept, pulse.saw_fork);
        deeds(self) != deeds(before)
            || self.recovered != before.recovered
            || refusals(self) != refusals(before)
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
    Peer { from: Incarnation, to: Incarnation, roster_epoch: u64 },
    Inspect { to: Incarnation, question: Question },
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
}

/// Whether the address's machine answered that no process is there: quick evidence of a death.
pub fn is_refusal(error: &glockworks_net::NetError) -> bool {
    matches!(error, glockworks_net::NetError::Connect { source, .. }
        if source.kind() == std::io::ErrorKind::ConnectionRefused)
}
