//! Has every member hold its writes, so that a snapshot of the disk is of one instant.
//!
//! A member ends its hold by itself, when the time is up or the connection breaks. So nothing that
//! goes wrong here can keep the farm waiting. It can only spoil the snapshot, and [`Hold::end`] says so.

use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use glockworks_disk::{Disk, DiskError};
use glockworks_net::{Connection, NetError, Network, Service};
use glockworks_runtime::timeout;

use crate::ledger::{self, Ledger, Use};
use crate::protocol::CallOpening;
use crate::{StoreError, View, ViewStore, read_view};

/// Well short of the time after which a waiting call fails.
pub const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// For the steps in which nobody is held up.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum HoldError {
    #[error("cannot learn who is in the cluster ({0}); see `glockworks status`")]
    View(#[from] StoreError),
    #[error("etcd knows of no cluster; start the masters")]
    NoCluster,
    #[error(
        "a failed node is still being recovered; try again when `glockworks status` is content"
    )]
    Recovering,
    #[error("{0} does not answer; see `glockworks status`, and try again")]
    Silent(String),
    #[error(
        "the hold ran out on {0} before the snapshot was taken; try again, or raise hold_seconds \
         under [snapshots]"
    )]
    RanOut(String),
    #[error("a node joined, left or failed meanwhile; try again")]
    RosterChanged,
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Dropping it lets the members go on.
pub struct Hold {
    disk: Rc<dyn Disk>,
    view: View,
    other_slots: Ledger,
    members: Vec<(String, Connection)>,
}

impl Hold {
    /// Returns once all that the members have written is durable, and they write no more, apart from
    /// their leases. Nobody is held until all have answered, so a frozen member costs the others nothing.
    pub async fn begin(
        network: &dyn Network,
        store: &dyn ViewStore,
        disk: Rc<dyn Disk>,
        length: Duration,
    ) -> Result<Self, HoldError> {
        let view = settled_view(store).await?;
        let other_slots = slots_outside(&view, &*disk).await?;
        if other_slots.used_slots().any(|slot| other_slots.usage(slot) != Use::Free) {
            return Err(HoldError::Recovering);
        }
        let greetings = view.live().map(async |(to, entry)| {
            let greeting = async {
                let mut connection = network.connect(entry.address, Service::Calls).await?;
                connection.sender.send(&CallOpening::Hold { to, length });
                let has_joined: bool = connection.receiver.receive().await?;
                Ok(has_joined.then(|| (entry.name.clone(), connection)))
            };
            answer_of(&entry.name, greeting).await?.ok_or(HoldError::RosterChanged)
        });
        let members = try_join_all(greetings).await?;
        let mut hold = Self { disk, view, other_slots, members };
        hold.take_step().await?;
        Ok(hold)
    }

    /// Succeeds only if the volume has not changed since [`Self::begin`] returned.
    pub async fn end(mut self, store: &dyn ViewStore) -> Result<(), HoldError> {
        self.take_step().await?;
        // A newcomer writes, and a fencer replays, only once the store has the view that lets them.
        let (before, after) = (&self.view, settled_view(store).await?);
        let is_same = (before.era, before.roster_epoch) == (after.era, after.roster_epoch)
            && slots_outside(before, &*self.disk).await? == self.other_slots;
        if is_same { Ok(()) } else { Err(HoldError::RosterChanged) }
    }

    /// Each member takes its next step, and says whether it was still holding.
    async fn take_step(&mut self) -> Result<(), HoldError> {
        let answers = self.members.iter_mut().map(async |(name, connection)| {
            connection.sender.send(&true);
            match answer_of(name, connection.receiver.receive()).await? {
                true => Ok(()),
                false => Err(HoldError::RanOut(name.clone())),
            }
        });
        try_join_all(answers).await.map(drop)
    }
}

async fn answer_of<T>(
    name: &str,
    exchange: impl Future<Output = Result<T, NetError>>,
) -> Result<T, HoldError> {
    let answer = timeout(PATIENCE, exchange).await.ok().and_then(Result::ok);
    answer.ok_or_else(|| HoldError::Silent(name.to_owned()))
}

/// The store may have come back from a backup, and lack members. The ledger has every writer.
async fn slots_outside(view: &View, disk: &dyn Disk) -> Result<Ledger, HoldError> {
    let slots = view.members.values().map(|entry| entry.volume_slots).max();
    let read = timeout(PATIENCE, Ledger::read(disk, slots.unwrap_or(ledger::capacity(disk))));
    let ledger = read.await.or(Err(HoldError::Silent("the disk".to_owned())))??;
    Ok(ledger.without(view.live().filter_map(|(_, entry)| entry.slot)))
}

/// A replay is never held, since locks wait for it. So there must be none to do.
async fn settled_view(store: &dyn ViewStore) -> Result<View, HoldError> {
    let view = read_view(store).await?.ok_or(HoldError::NoCluster)?;
    let has_work = !view.swept || view.dead().next().is_some();
    if has_work && view.live().next().is_some() { Err(HoldError::Recovering) } else { Ok(view) }
}
