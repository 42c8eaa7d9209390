//! A restart, in which one incarnation leaves its programs' locks to the next.
//!
//! The first writes everything back and gives up its slot and key, as in any leave. But it is marked dead,
//! which keeps what it still holds. Its *heir* takes its place in one change of the view, unless a
//! fencing has been assigned first. So a daemon that dies in between is fenced like any other.

use std::cell::RefCell;
use std::net::SocketAddr;

use glockworks_lock::{Bequest, Incarnation};
use glockworks_net::{NetError, Network, Sender, Service};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::{Holder, Member};
use crate::protocol::{CallOpening, Wish};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Estate {
    pub member: Incarnation,
    pub locks: Bequest,
}

/// The operators who are waiting for this process to be replaced.
#[derive(Default)]
pub struct RestartOrders {
    waiting: RefCell<Vec<Sender>>,
    came: Notify,
}

impl RestartOrders {
    pub(super) fn take(&self, from: Sender) {
        if from.is_to_a_node() {
            return from.send("a node's certificate cannot give orders; run this on a server");
        }
        self.waiting.borrow_mut().push(from);
        self.came.notify_one();
    }

    /// Ends at once while an order stands.
    pub async fn next(&self) {
        while self.waiting.borrow().is_empty() {
            self.came.notified().await;
        }
    }

    pub fn refuse(&self, why: &str) {
        for operator in self.waiting.take() {
            tracing::warn!(why, "this daemon stays");
            operator.send(why);
        }
    }
}

/// Gives the reason why the daemon stays, or nothing if it has hung up. It waits while the daemon is silent.
pub async fn order_restart(
    network: &dyn Network,
    (to, address): (Incarnation, SocketAddr),
) -> Result<Option<String>, NetError> {
    let mut connection = network.connect(address, Service::Calls).await?;
    connection.sender.send(&CallOpening::Restart { to });
    Ok(connection.receiver.receive().await.ok())
}

impl Member {
    /// A master that has never seen this member could not pass on the locks that it has inherited.
    pub fn can_bequeath(&self) -> bool {
        let (core, view) = (&self.core, self.view());
        view.serving().all(|master| core.masters.in_touch(&view).contains(&master))
            && core.locks.client.borrow().has_met_every_shard()
            && !self.lease_left().is_zero()
    }

    /// As [`Self::leave`], but its record locks and the `kept` ones stay. `None` if it was fenced instead.
    pub async fn bequeath(&self, kept: Vec<Holder>) -> Option<Estate> {
        self.core.leave(self.slot, Some(kept.len())).await;
        let locks = self.core.locks.client.borrow().bequest()?;
        let has_left = self.core.masters.wish.get() == Wish::Bequeath;
        has_left.then(|| Estate { member: self.incarnation(), locks })
    }

    /// The glocks of [`MemberSettings::estate`](super::MemberSettings::estate). Only once.
    pub fn take_inherited(&self) -> Vec<Holder> {
        self.inherited.take()
    }
}
