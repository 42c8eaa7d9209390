//! The first bytes on a connection, by which each side makes sure that it has the right peer,
//! and that the path between them carries packets of every size.

use std::pin::pin;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use glockworks_runtime::timeout;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Build, Levels, NetError, Service, Stream};

const MAGIC: [u8; 8] = *b"glockwrk";
/// The layout never changes, so that any two versions can tell each other apart.
const HELLO_BYTES: usize = 27;
/// From level 14 on, the padding begins with the number of earlier levels that its sender speaks.
const REACH_BYTES: usize = 2;

/// More than a jumbo frame, so that TCP sends this much in the largest packets that it uses.
pub const FULL_SIZE_BYTES: usize = 16 << 10;
const PADDING_PATIENCE: Duration = Duration::from_secs(2);

/// A path whose MTU is smaller than its ends believe passes greetings and heartbeats, and then
/// swallows the first long message for good. So no connection is trusted before it has carried this.
pub fn full_size_padding() -> Bytes {
    Bytes::from_static(&[0; FULL_SIZE_BYTES])
}

/// Both sides speak first, so both learn what is wrong and can log it.
pub async fn exchange(
    stream: &mut Stream,
    cluster_id: u128,
    service: Service,
) -> Result<(), NetError> {
    let levels = Build::this().levels;
    let mut ours = MAGIC.to_vec();
    ours.put_u16(levels.newest);
    ours.put_u128(cluster_id);
    ours.put_u8(service as u8);
    ours.put_u16(levels.newest - levels.oldest);
    stream.write_all(&ours).await?;
    stream.flush().await?;

    let mut theirs = [0; HELLO_BYTES];
    stream.read_exact(&mut theirs).await?;
    let mut theirs = theirs.strip_prefix(&MAGIC).ok_or(NetError::Stranger)?;
    let newest = theirs.get_u16();
    let reach = if newest < 14 { 0 } else { stream.read_u16().await? };
    let spoken = Levels { oldest: newest.saturating_sub(reach), newest };
    match (spoken, theirs.get_u128(), theirs.get_u8()) {
        (theirs, ..) if !theirs.overlap(levels) => {
            Err(NetError::WrongVersion { ours: levels, theirs })
        }
        (_, theirs, _) if theirs != cluster_id => {
            Err(NetError::WrongCluster { ours: cluster_id, theirs })
        }
        (.., theirs) if theirs != service as u8 => Err(NetError::WrongService(service)),
        _ => exchange_padding(stream).await,
    }
}

async fn exchange_padding(stream: &mut Stream) -> Result<(), NetError> {
    let mut exchange = pin!(async {
        stream.write_all(&full_size_padding()[REACH_BYTES..]).await?;
        stream.flush().await?;
        stream.read_exact(&mut vec![0; FULL_SIZE_BYTES - REACH_BYTES]).await
    });
    if let Ok(outcome) = timeout(PADDING_PATIENCE, &mut exchange).await {
        return Ok(outcome.map(drop)?);
    }
    tracing::warn!("a peer's small packets arrive, but not its large ones; check the path's MTU");
    Ok(exchange.await.map(drop)?)
}
