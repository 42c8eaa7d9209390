//! Only one node at a time may be a gateway's, since two servers would know nothing of each other's files.

use std::time::Duration;

use glockworks_cluster::records::RecordMode::Write;
use glockworks_cluster::records::{Family, Owner, Range, RecordError, Target, Waiting};
use glockworks_fs::interface::Operations;
use glockworks_runtime::sleep;

use crate::{FileServer, Incarnation, MountError};

const PAUSE: Duration = Duration::from_millis(250);

enum Holder {
    Us,
    Living,
    /// Its lock stays until it has been fenced. It may be this node's last incarnation.
    Gone,
}

/// Locks the side's byte of the root, which no program can lock, for as long as the incarnation lasts.
/// It also succeeds if the node is fenced or stopped first, and so will serve nothing.
pub async fn take_side(
    node: &Incarnation,
    server: FileServer,
    stop: impl Future<Output = ()>,
) -> Result<(), MountError> {
    if server.publishes && !node.filesystem.keeps_sides() {
        return Err(MountError::NoSides);
    }
    let (records, byte) = (node.member.records(), server.side.number().into());
    let target = Target { file: node.filesystem.root().0, family: Family::Execution };
    let (owner, range) = (Owner { id: 0, pid: 0 }, Range { first: byte, last: byte });
    let holder = async || match records.set(target, owner, Write, range, Waiting::No, 0).await {
        Ok(_) => Ok(Holder::Us),
        Err(RecordError::WouldBlock) => match records.test(target, owner, Write, range).await? {
            Some(other) if node.filesystem.is_answered_by(other.member).await => Ok(Holder::Living),
            _ => Ok(Holder::Gone),
        },
        Err(error) => Err(error),
    };
    let take = async {
        loop {
            match holder().await {
                Ok(Holder::Us) | Err(RecordError::Fenced | RecordError::Stopped) => return Ok(()),
                Ok(Holder::Living) => return Err(MountError::GatewayRunsElsewhere),
                Ok(Holder::Gone) => {}
                Err(error) => {
                    tracing::warn!(?error, "cannot learn whether this gateway runs elsewhere")
                }
            }
            sleep(PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        () = stop => Ok(()),
        outcome = take => outcome,
    }
}
