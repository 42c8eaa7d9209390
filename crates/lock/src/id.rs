//! The names of locks, shards, processes and requests.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a lock protects. The lock layer treats all kinds alike, but for the methods below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    Inode,
    /// Held shared by every node that has the inode open.
    Open,
    /// Held shared by every node that must be told when the file grows, unless it has the inode's lock.
    Watch,
    /// Held by the one node that changes a hot inode for all others.
    Host,
    Page,
    Group,
    GroupMap,
    Rename,
    Slot,
    /// Held shared by every change to the names of some directories.
    Gate,
    /// A run of a hot file's pages. Exclusive, it covers them all. Shared, it lets each be locked.
    Span,
    /// A long run of a large file's pages. Held shared by a node that has them cached without the
    /// inode's lock, and exclusively by one that is about to change them.
    Zone,
    /// From level 16. Its index is the incarnation of the one node that uses it. Held shared, it
    /// says that this node's kernel shows nothing of the inode once the lease is over.
    Waiver,
}

impl Kind {
    /// See [`crate::message::Value`]. An inode's is its sector.
    pub fn has_value(self) -> bool {
        self == Self::Inode
    }

    /// No demote waits for these, since they come first in the order of locks. A node whose demotes
    /// have hung must not be excused by its callers' waits for them, which may be waits for itself.
    pub fn may_hold_up_a_demote(self) -> bool {
        !matches!(self, Self::Inode | Self::Rename | Self::Gate)
    }

    /// Hosts and allocators work without holders on their locks, which therefore look idle however
    /// busy they are. A host lock goes with its inode's, a node keeps only a few groups, and a
    /// waiver is never used at all.
    pub fn is_evictable(self) -> bool {
        !matches!(self, Self::Host | Self::Group | Self::Waiver)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LockId {
    pub kind: Kind,
    pub object: u64,
    pub index: u64,
}

impl LockId {
    pub const fn new(kind: Kind, object: u64, index: u64) -> Self {
        Self { kind, object, index }
    }

    pub const fn waiver(inode: u64, member: Incarnation) -> Self {
        Self::new(Kind::Waiver, inode, member.0)
    }

    /// The inode that this lock belongs to, if any.
    pub const fn inode(self) -> Option<u64> {
        match self.kind {
            Kind::Inode | Kind::Open | Kind::Watch | Kind::Host => Some(self.object),
            Kind::Page | Kind::Span | Kind::Zone | Kind::Waiver => Some(self.object),
            Kind::Group | Kind::GroupMap | Kind::Rename | Kind::Slot | Kind::Gate => None,
        }
    }

    /// All locks of one object share a shard, and so a master and a batch.
    pub const fn shard(self) -> ShardId {
        ShardId::of(self.object)
    }
}

impl fmt::Display for LockId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}/{}/{}", self.kind, self.object, self.index)
    }
}

/// Part of the protocol: every process of a cluster must agree on it.
pub const SHARD_COUNT: usize = 64;

/// The unit in which locks are given to masters. Below [`SHARD_COUNT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// Objects are often disk addresses with a common stride, so the bits are mixed first.
    pub const fn of(object: u64) -> Self {
        let mixed = (object ^ (object >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mixed = (mixed ^ (mixed >> 29)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        Self(((mixed >> 32) % SHARD_COUNT as u64) as u16)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        (0..SHARD_COUNT as u16).map(Self)
    }
}

macro_rules! number {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

number! {
    /// One life of a node or lock client, from joining until it leaves or is fenced. Never reused.
    Incarnation
}

number! {
    /// One life of a master. Only the driver gives it a meaning: it says where to send a message.
    MasterId
}

number! {
    /// Rises each time that a shard is given to a master, even to a new life of the same one.
    Epoch
}

number! {
    /// Numbers a request to a master. An incarnation never uses a number twice.
    RequestId
}

number! {
    /// Names a local caller's wait. An incarnation never uses a number twice.
    Ticket
}

/// One unbroken hold on a lock, named by the request that was granted. It survives a partial
/// demote and a change of master; an upgrade starts a new one.
pub type Tenure = RequestId;
