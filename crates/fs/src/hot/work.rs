//! What one node can ask of an inode's host, and what it gets back.

use std::num::NonZeroU64;
use std::ops::Range;

use bytes::Bytes;
use glockworks_cluster::rivalry::Use;
use glockworks_format::counts::Account;
use glockworks_format::sums::Sum;
use serde::{Deserialize, Serialize};

use super::claims::{Claim, Delivery, Grant, Referral, Reservation};
use super::tails::Tail;
use super::tips::Tips;
use crate::interface::{AttributeChanges, Attributes, Error, InodeId, Interest, Listed, LossTally};
use crate::peers::watchers::Word;
use crate::scrub::Scrubbed;
use crate::setback::Attempt;
use crate::volume::contents::Segment;
use crate::volume::entries::Child;
use crate::volume::file::Layout;
use crate::volume::losses::Statement;
use crate::volume::promises::Payers;

/// It is followed by the host's time, in nanoseconds, and from level 16 by [a verdict](Work::brings_a_verdict).
pub(crate) type Reply = Attempt<Answer>;

/// Numbers work that must not be done twice. The host's receipt commits with the work itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Serial {
    pub(crate) slot: u32,
    pub(crate) sequence: u64,
}

/// Where a file must end, or else nothing is appended to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum End {
    Anywhere,
    At(u64),
    /// For a [told size](super::false_ends). From level 16.
    AtLeast(u64),
}

/// A rename of anything but a directory, between two that are both hot.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Move {
    pub(crate) from: (InodeId, Bytes),
    pub(crate) to: (InodeId, Bytes),
    pub(crate) child: Child,
    pub(crate) replaced: Option<Child>,
}

/// For each name that a piece of work changes, the sender holds the named inode's lock.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Work {
    Describe,
    /// As `Describe`, and the sender is to be told of any growth from now on.
    Watch(Word),
    /// As `Watch`, for a node's first look at a file, with its word's number. The host guesses the
    /// interest, so that the open which follows needs no call.
    Meet(u64),
    /// Anything but making a file shorter, dating its data, or changing owners or permissions.
    SetAttributes {
        changes: AttributeChanges,
        /// As in [`Segment`].
        last_page: Option<u64>,
        serial: Option<Serial>,
    },
    ExtendedAttribute(Bytes),
    /// One stretch of them.
    ExtendedAttributeNames {
        position: u64,
    },
    Find(Bytes),
    List {
        position: u64,
        limit: usize,
    },
    Insert {
        name: Bytes,
        child: Child,
    },
    Remove {
        name: Bytes,
        child: Child,
    },
    Rename {
        from: Bytes,
        to: Bytes,
        child: Child,
        replaced: Option<Child>,
    },
    /// For the host of either directory.
    Move(Box<Move>),
    /// The sender keeps moving files to or from this directory, which is not hot.
    Attract(InodeId),
    /// Where on the disk these pages are. The sender holds their locks.
    Locate(Range<u64>),
    /// The host takes the pages' locks for this and for `Append`.
    Read {
        offset: u64,
        length: u32,
    },
    Append {
        data: Bytes,
        end: End,
        drop_privileges: bool,
        serial: Option<Serial>,
    },
    Write(Vec<Segment>),
    /// As `Locate`, and the sender is about to hand out writable pages.
    MayStore(Range<u64>),
    /// Is answered once all stores that any node has made to mappings are durable.
    Gather,
    /// Is answered once every append that has been answered is durable.
    Commit,
    /// Is answered once every watcher has at least this size, or the file's if that is less. From
    /// level 16 it is then `Declined`.
    AwaitWatchers(u64),
    Claim(Box<Claim>),
    /// Is answered once the directory has committed these intents.
    Deliver(Delivery),
    /// The same for all intents that any node has for it.
    Collect,
    /// Is answered as `Find` is, unless it is granted.
    Reserve(Box<Reservation>),
    /// As `Describe`, but a directory's times may be behind, so it waits for nothing.
    Outline,
    /// Changes the sender's entry in the file's record of [losses](super::losses).
    Declare(Statement),
    CountLosses,
    /// Gives [blocks](super::loans) to the holes among these pages.
    Lend(Range<u64>),
    /// Makes holes again of those that are still unwritten.
    Repay(Vec<Range<u64>>),
    /// A second look at bytes that did not match their sums, which no write can overtake. The sender
    /// holds their pages' locks. From level 16.
    Reread {
        offset: u64,
        length: u32,
    },
    /// One step of a [scrub](crate::scrub), from this page on. From level 16.
    Scrub {
        from: u64,
        may_fill: bool,
    },
    /// All that a fault needs: `MayStore`, a `Declare` of stores if it `enters`, and an
    /// [advance](super::advances). From level 16.
    Prepare {
        pages: Range<u64>,
        enters: bool,
    },
    /// A `Declare` of nothing, which waits a while for a commit that is made anyway. From level 16.
    Withdraw,
    /// Which of these pages need [a promise](super::promises) of room. From level 17.
    Weigh(Range<u64>),
}

impl Work {
    pub(super) fn changes_inode(&self) -> bool {
        matches!(
            self,
            Self::SetAttributes { .. }
                | Self::Insert { .. }
                | Self::Remove { .. }
                | Self::Rename { .. }
                | Self::Move(_)
                | Self::Claim(_)
                | Self::Append { .. }
                | Self::Write(_)
        )
    }

    pub(super) fn kind_of_use(&self) -> Use {
        match self {
            Self::Write(segments) if segments.iter().any(|it| !it.may_grow) => Use::ChangeOfNames,
            Self::SetAttributes { .. } | Self::Append { .. } | Self::Write(_) => Use::Write,
            Self::Reserve(_) => Use::ChangeOfNames,
            _ if self.changes_inode() => Use::ChangeOfNames,
            _ => Use::Read,
        }
    }

    /// Its answer says whether the file has ever lost a change. These come before an open or an `msync`.
    pub(crate) fn brings_a_verdict(&self) -> bool {
        matches!(
            self,
            Self::Meet(_)
                | Self::Watch(_)
                | Self::Locate(_)
                | Self::MayStore(_)
                | Self::Prepare { .. }
                | Self::Write(_)
        )
    }

    pub(super) fn may_grow_file(&self) -> bool {
        match self {
            Self::SetAttributes { changes, .. } => changes.size.is_some(),
            Self::Write(segments) => segments.iter().any(|it| it.may_grow),
            work => matches!(work, Self::Append { .. }),
        }
    }

    pub(super) fn locks_other_inodes(&self) -> bool {
        matches!(self, Self::Move(_) | Self::Attract(_))
    }

    pub(super) fn locks_pages(&self) -> bool {
        matches!(self, Self::Read { .. } | Self::Append { .. })
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Done,
    Description(Attributes),
    Met((Attributes, Interest)),
    /// These stand for `Offset` and `Met`, once their tails have been kept.
    EarlyOffset(u64, Tail),
    EarlyMet(Attributes, Tail),
    Bytes(Bytes),
    /// Some names, and where the next stretch starts.
    Names((Vec<Bytes>, Option<u64>)),
    Found(Option<Child>),
    /// Stands for `Found`, once the tips have been kept.
    FoundWithTips(Child, Tips),
    Listed(Vec<Listed>),
    /// A rename was not done, because its new name stands for this instead.
    Occupied(Option<Child>),
    /// The host could not get the other directory of a move, or has no room to grant a claim.
    Declined,
    Layout(Layout),
    Offset(u64),
    /// One outcome for each segment, and the writer's turn after the last that was written.
    Written(Vec<Attempt<()>>, Option<u64>),
    Granted(Grant),
    Losses(LossTally),
    /// The runs of pages that were holes.
    Lent(Vec<Range<u64>>),
    /// Stands for `Layout`, with its sums. From level 16, which every node of a volume with sums has.
    SummedLayout(Layout, Vec<Sum>),
    Scrubbed(Scrubbed),
    /// These stand for `Description`, `Met` and `EarlyMet`, with a time of birth. From level 16 too.
    BornDescription(Extras, Attributes),
    BornMet(Extras, Attributes, Interest),
    BornEarlyMet(Extras, Attributes, Tail),
    /// A reservation is to be asked of a deputy. From level 16.
    Referred(Referral),
    /// With the layout's sums while it travels, and how many of the first pages have blocks.
    Prepared((Layout, Vec<Sum>, u64)),
    /// Replaces `Met` and `EarlyMet` from level 16, and [tells](super::proposals) a size. It has the
    /// extras only while it travels.
    Joined(Option<Extras>, Attributes, Interest, u64),
    /// The runs of pages that have no data, and who would be charged for writing them. From level 17.
    Unwritten((Vec<Range<u64>>, Option<Payers>)),
}

/// The attributes that an earlier release does not expect.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extras {
    born: Option<NonZeroU64>,
    quota_tree: Option<Account>,
    is_immutable: bool,
}

impl Extras {
    fn of(&Attributes { born, quota_tree, is_immutable, .. }: &Attributes) -> Option<Self> {
        Some(Self { born, quota_tree, is_immutable }).filter(|it| *it != Self::default())
    }
}

impl Answer {
    /// As it travels. One without sums or a time of birth goes as an earlier release expects it.
    pub(crate) fn packed(self) -> Self {
        match self {
            Self::Layout(mut layout) if !layout.sums.is_empty() => {
                let sums = std::mem::take(&mut layout.sums);
                Self::SummedLayout(layout, sums)
            }
            Self::Prepared((mut layout, _, with_blocks)) => {
                let sums = std::mem::take(&mut layout.sums);
                Self::Prepared((layout, sums, with_blocks))
            }
            Self::Description(it) if let Some(extras) = Extras::of(&it) => {
                Self::BornDescription(extras, it)
            }
            Self::Met((it, interest)) if let Some(extras) = Extras::of(&it) => {
                Self::BornMet(extras, it, interest)
            }
            Self::EarlyMet(it, tail) if let Some(extras) = Extras::of(&it) => {
                Self::BornEarlyMet(extras, it, tail)
            }
            Self::Joined(_, it, interest, size) => {
                Self::Joined(Extras::of(&it), it, interest, size)
            }
            other => other,
        }
    }

    pub(super) fn unpacked(self) -> Self {
        let with = |Extras { born, quota_tree, is_immutable }, attributes| Attributes {
            born,
            quota_tree,
            is_immutable,
            ..attributes
        };
        match self {
            Self::SummedLayout(mut layout, sums) => {
                layout.sums = sums;
                Self::Layout(layout)
            }
            Self::Prepared((mut layout, sums, with_blocks)) => {
                layout.sums = sums;
                Self::Prepared((layout, Vec::new(), with_blocks))
            }
            Self::BornDescription(extras, it) => Self::Description(with(extras, it)),
            Self::BornMet(extras, it, interest) => Self::Met((with(extras, it), interest)),
            Self::BornEarlyMet(extras, it, tail) => Self::EarlyMet(with(extras, it), tail),
            Self::Joined(Some(extras), it, interest, size) => {
                Self::Joined(None, with(extras, it), interest, size)
            }
            other => other,
        }
    }

    /// These have been compared with the durable view, and have waited for a commit if it differed.
    /// A hot inode nearly always has one under way, which is mostly of other names or pages.
    pub(super) fn is_borne_by_the_disk(&self) -> bool {
        matches!(
            self,
            Self::Found(_)
                | Self::FoundWithTips(..)
                | Self::Layout(_)
                | Self::Prepared(_)
                | Self::Granted(_)
        )
    }

    pub(crate) fn unexpected(self, wanted: &str) -> Error {
        tracing::error!(wanted, "a host gave the wrong kind of answer");
        Error::Unavailable("a host gave the wrong kind of answer".into())
    }
}

/// Unpacks the kind of [`Answer`] that a piece of work is known to have, or returns an error.
macro_rules! answer {
    ($variant:ident, $answer:expr) => {
        match $answer {
            $crate::hot::Answer::$variant(value) => value,
            other => return Err(other.unexpected(stringify!($variant)).into()),
        }
    };
}
pub(crate) use answer;

#[cfg(test)]
mod fuzz {
    use super::*;
    use crate::peers::messages::Message;

    #[test]
    fn calls() {
        glockworks_fuzz::decoder::<Message<Work>>(50_000);
    }

    #[test]
    fn replies() {
        glockworks_fuzz::decoder::<(Reply, u64)>(50_000);
    }
}
