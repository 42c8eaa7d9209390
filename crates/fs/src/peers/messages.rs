//! What one node's file system can send to another's, and sending it until it is heard.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::records::Target;
use glockworks_cluster::{CallError, Incarnation, Tenure};
use glockworks_format::counts::Account;
use glockworks_format::quotas::Table;
use glockworks_lock::claims::{Claimant, NameKey, SplitId};
use glockworks_runtime::{sleep, sleep_until, timeout_at};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Peers;
use super::allowances::{Draw, Recount};
use super::watchers::Word;
use crate::interface::{InodeId, MovedDirectory};
use crate::node::stillness::Promise;
use crate::volume::charges::Budget;
use crate::volume::file::SIZE_MAX;

const RETRY_PAUSE: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(crate) enum Message<W> {
    Call(Call<W>),
    /// For each node that knows the inode. Its answer is empty.
    ProtectionChanged(InodeId),
    /// For a watcher, which answers with a [`Word`].
    Grown(Growth),
    /// For the host with this tenure, from a watcher that has closed the file. It has no answer.
    Unwatched {
        inode: InodeId,
        tenure: Tenure,
        word: Word,
    },
    /// From a new host, for each holder of the deferred lock. The answer is its tail.
    ReportTail(InodeId),
    /// For a node that keeps a tail. It has no answer.
    Durable {
        inode: InodeId,
        series: u64,
        size: u64,
    },
    /// For a watcher, once the file has been made shorter and its lock is free.
    Shrunk(InodeId),
    /// The next four are from `peers::directories`. This one's answer may hold a receipt.
    Moving {
        from: (InodeId, Bytes),
        to: MovedDirectory,
    },
    HeardInTime {
        directory: InodeId,
        receipt: u64,
    },
    Removing(InodeId),
    Removed(InodeId),
    /// For the holder of a record lock that is in the way. Its answer is empty.
    ReportCloses(Target),
    /// For every node, from `calls::reaper::census`, with orphans that it may be using.
    Count(Vec<InodeId>),
    /// For a storer, which answers whether it still is one.
    SendStores(InodeId),
    /// The same, but it sends nothing.
    ReportStores(InodeId),
    Recall(Recall),
    /// For the home of these bytes in the [shared cache](super::shared_cache).
    ReadChunk(InodeId, Range<u64>),
    /// For a deputy, with the names that it must refuse. Each of these two is answered by whether it is
    /// granted. From level 16.
    Deputise(SplitId, Vec<NameKey>),
    Reserve(SplitId, NameKey),
    /// As `Count`, for the elder, which answers for every node. From level 16.
    CountAll(Vec<InodeId>),
    /// The answer is the receiver's own table, if that is newer. These four are from level 16.
    Quotas(Table),
    /// For the treasurer of [allowances](super::allowances).
    Draw(Draw),
    /// For every node. The answer is its slot's counts.
    Recount(Recount),
    /// For the walker of this tree, before the inode gets a new name in it. Its answer is empty.
    Unwalked(Account, InodeId),
    /// As `Shrunk`, for a size that was told and that the file never had. From level 16.
    TakenBack(InodeId),
    /// For a node that has promised pages room under this budget. Its answer is empty. From level 17.
    CallInPromises(Budget),
    /// As `Count` with no orphans, from the elder. The answer also says whether the node promises to keep
    /// [still](crate::node::stillness). From level 17.
    CountAndKeepStill,
    /// For the holder of such a promise. Its answer is empty.
    Stirred,
    /// From a quota's walker. The answer is the next of the node's [orphans](super::orphans). From level 17.
    Orphans {
        from: u64,
    },
}

impl<W: Serialize> Message<W> {
    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a message can always be encoded").into()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Call<W> {
    pub(crate) inode: InodeId,
    pub(crate) tenure: Tenure,
    /// In nanoseconds of the host's clock. Nothing is changed after that.
    pub(crate) until: u64,
    pub(crate) work: W,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Growth {
    pub(crate) inode: InodeId,
    pub(crate) size: u64,
    /// Is the same when it is sent again, and greater for the sender's next.
    pub(crate) number: u64,
}

impl Growth {
    pub(crate) fn is_well_formed(&self) -> bool {
        self.size <= SIZE_MAX
    }
}

/// For whoever has the claimant's slot. Its answer is a delivery, if one can be had just now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Recall {
    pub(crate) directory: InodeId,
    pub(crate) claimant: Claimant,
    pub(crate) through: u64,
}

impl Peers {
    /// Ends when the holder has heard, or the promise has run out.
    pub(crate) async fn tell_of_stirring(&self, Promise { holder, end }: Promise) {
        let told = self.node.member.call_until_gone(None, holder, Message::<()>::Stirred.encode());
        if !matches!(timeout_at(end, told).await, Ok(Ok(_))) {
            sleep_until(end).await;
        }
    }

    /// Returns the answer, unless `to` has gone. A node that is marked dead can answer from its
    /// caches until its lease has run out, which is certain only once it has been replayed.
    pub(crate) async fn tell<T: DeserializeOwned>(
        &self,
        to: Incarnation,
        inode: InodeId,
        message: Message<()>,
    ) -> Option<T> {
        loop {
            match self.node.member.call_until_gone(Some(inode.0), to, message.encode()).await {
                Err(CallError::PeerGone) => break,
                answer => match answer.ok().and_then(|it| postcard::from_bytes(&it).ok()) {
                    Some(answer) => return Some(answer),
                    // One of the two file systems has ended, and its member soon will.
                    None => sleep(RETRY_PAUSE).await,
                },
            }
        }
        self.node.member.outwait_replay(to).await;
        None
    }
}
