//! Making sure that a record lock's holder has not closed its file already.
//!
//! The kernel tells the mount of a file's last close only after `close` has returned. Its program
//! may by then have told another node to go ahead, which would find the lock still held.

use futures::future::join_all;
use glockworks_cluster::Incarnation;
use glockworks_cluster::records::{Owner, Range, RecordMode, Target};

use super::Peers;
use super::messages::Message;
use crate::interface::InodeId;

impl Peers {
    pub(crate) async fn await_closes(&self, holder: Incarnation, target: Target) {
        if holder == self.node.member.incarnation() {
            return self.report_closes(target).await;
        }
        let message = Message::<()>::ReportCloses(target).encode();
        let _heard_or_out =
            self.node.member.call_until_gone(Some(target.file), holder, message).await;
    }

    pub(crate) async fn await_everyones_closes(&self, target: Target) {
        join_all(self.listeners().into_iter().map(|peer| self.await_closes(peer, target))).await;
    }

    /// The holder's side. Ends when the master knows of every unlock that was due.
    pub(crate) async fn report_closes(&self, target: Target) {
        self.locks.upper.hear_closes(InodeId(target.file)).await;
        // The master answers in order, so any question will do.
        let (nobody, byte) = (Owner { id: 0, pid: 0 }, Range { first: 0, last: 0 });
        let _answered =
            self.node.member.records().test(target, nobody, RecordMode::Read, byte).await;
    }
}
