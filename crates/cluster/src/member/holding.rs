//! A member's part in a [`Hold`](crate::Hold).

use std::time::Duration;

use glockworks_net::Connection;
use glockworks_runtime::timeout;

use super::Standing;
use crate::LONGEST_HOLD;

/// For the tool to reach every other member.
const PATIENCE: Duration = Duration::from_secs(20);

impl Standing {
    pub(super) async fn hold_writes(&self, length: Duration, connection: Connection) {
        let Connection { sender, mut receiver, .. } = connection;
        if sender.is_to_a_node() {
            return tracing::warn!("refused a hold under a node's certificate");
        }
        sender.send(&self.anchor.epoch().is_some());
        let Ok(Ok(true)) = timeout(PATIENCE, receiver.receive()).await else { return };
        let holding = async {
            let _held = self.life.owners_disk.hold().await.ok()?;
            sender.send(&true);
            receiver.receive::<bool>().await.ok()?;
            self.life.disk.learn_of_snapshots().await.ok()?;
            // Without a lease it may have been fenced, and another may be replaying its journal.
            (!self.life.lease.left().is_zero()).then_some(())
        };
        let outcome = timeout(length.min(LONGEST_HOLD), holding).await;
        if outcome.is_err() {
            tracing::warn!(node = self.life.candidate.name, "the hold for a snapshot has run out");
        }
        sender.send(&outcome.is_ok_and(|ended| ended.is_some()));
    }
}
