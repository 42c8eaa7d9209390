//! Only one node at a time may be a gateway's, since two servers would know nothing of each other's files.
//! And an NFS server must publish every folder of its side, since a handle says nothing of its folder.

use std::time::Duration;

use glockworks_cluster::records::RecordMode::Write;
use glockworks_cluster::records::{Family, Owner, Range, RecordError, Target, Waiting};
use glockworks_fs::interface::{Error, Operations, Side};
use glockworks_runtime::sleep;

use crate::{FileServer, Incarnation, MountError, Protocol};

const PAUSE: Duration = Duration::from_millis(250);
const LISTED_AT_ONCE: usize = 1024;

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
    server: &FileServer,
    stop: impl Future<Output = ()>,
) -> Result<(), MountError> {
    if !server.published.is_empty() && !node.filesystem.keeps_sides() {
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
                Ok(Holder::Us) => match withdrawn_folder(&node.filesystem, server).await {
                    Ok(None) | Err(Error::Fenced) => return Ok(()),
                    Ok(Some(folder)) => return Err(MountError::Withdrawn(folder)),
                    Err(error) => tracing::warn!(%error, "cannot learn which folders are ours"),
                },
                Err(RecordError::Fenced | RecordError::Stopped) => return Ok(()),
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

/// One that the server does not publish, and would let its clients write all the same.
async fn withdrawn_folder(
    filesystem: &impl Operations,
    server: &FileServer,
) -> Result<Option<String>, Error> {
    if server.protocol != Protocol::Nfs || server.published.is_empty() {
        return Ok(None);
    }
    let mut position = 0;
    loop {
        let entries = filesystem.list(filesystem.root(), position, LISTED_AT_ONCE).await?;
        let Some(last) = entries.last() else { return Ok(None) };
        position = last.next_position;
        // No hidden name can ever have been published. `remove` has such a folder, for root alone.
        let others = entries.iter().filter(|it| {
            it.file_type == libc::S_IFDIR
                && !it.name.starts_with(b".")
                && !server.publishes(&it.name)
        });
        for folder in others {
            match filesystem.attributes(folder.inode).await.map(|it| it.value) {
                Ok(it) if Side::of_inode(it.mode, it.device) == server.side => {
                    return Ok(Some(String::from_utf8_lossy(&folder.name).into()));
                }
                Ok(_) | Err(Error::Stale | Error::Damaged(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }
}
