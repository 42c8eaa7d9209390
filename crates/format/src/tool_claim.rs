//! What stands in for a tool's key on a disk that has no keys.
//!
//! Such a disk takes anybody's write, so a repair or a format that has stood still cannot be
//! stopped. But it can be *seen*. It first writes its claim, and only then checks that the volume is
//! as it found it. A node first writes the ledger, and only then looks for a claim. So one of the two
//! gives way, wherever either stands still. A claim stays until its tool has ended, or an operator
//! says that it has.
//!
//! Tools keep each other out in the same way, but they share the claim's sector, and a disk has no
//! compare-and-swap. So each signs a second sector first, and has won only if nobody has signed
//! after it by the time that its claim is written. This is the fast path of Lamport's mutex.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use glockworks_disk::{Disk, DiskError};

use crate::block::checksum;
use crate::{BLOCK_BYTES, CLUSTER_AREA, VolumeError};

/// The end of the cluster's area. A format leaves it alone.
pub(crate) const TOOL_AREA: Range<u64> = CLUSTER_AREA.end - 2 * BLOCK_BYTES..CLUSTER_AREA.end;
const SIGNATURE_ADDRESS: u64 = TOOL_AREA.start;
const CLAIM_ADDRESS: u64 = TOOL_AREA.start + BLOCK_BYTES;

const MAGIC: [u8; 4] = *b"GWtc";

/// One run of a tool.
pub struct ToolClaim {
    /// Tells it from every other run.
    pub random: u64,
    /// Tells an operator where to look for it.
    pub holder: String,
}

impl ToolClaim {
    /// Until [`Self::release`], no other tool works and no node can mount. The caller must go on to
    /// check that nobody has used the volume since it last looked.
    pub async fn take(&self, disk: &dyn Disk, earlier_has_ended: bool) -> Result<(), VolumeError> {
        let own = self.to_sector(disk.sector_bytes());
        disk.write_forced(SIGNATURE_ADDRESS, own.clone()).await?;
        if !earlier_has_ended {
            refuse_claimed(disk).await?;
        }
        disk.write_forced(CLAIM_ADDRESS, own.clone()).await?;
        // The loser leaves its claim, which may have replaced the winner's.
        let last = disk.read_sealed(SIGNATURE_ADDRESS, own.len()).await?;
        if last == own { Ok(()) } else { Err(VolumeError::ToolsCollided) }
    }

    /// Only after [`Self::take`] has succeeded. The claim may bear the name of a loser by now.
    pub async fn release(&self, disk: &dyn Disk) -> Result<(), DiskError> {
        disk.write_forced(CLAIM_ADDRESS, vec![0; disk.sector_bytes()].into()).await
    }

    fn to_sector(&self, sector_bytes: usize) -> Bytes {
        let mut sector = [MAGIC, [0; 4]].concat();
        sector.put_u64_le(self.random);
        sector.put_slice(self.holder.as_bytes());
        sector.resize(sector_bytes, 0);
        let checksum = checksum(&sector);
        sector[4..8].copy_from_slice(&checksum.to_le_bytes());
        sector.into()
    }
}

/// Who has the claim, if anybody. A disk that held something else may have anything there.
pub async fn read_tool_claim(disk: &dyn Disk) -> Result<Option<String>, DiskError> {
    let sector = disk.read_sealed(CLAIM_ADDRESS, disk.sector_bytes()).await?;
    let is_claim = sector[..4] == MAGIC && (&sector[4..]).get_u32_le() == checksum(&sector);
    Ok(is_claim.then(|| String::from_utf8_lossy(&sector[16..]).trim_end_matches('\0').to_owned()))
}

pub(crate) async fn refuse_claimed(disk: &dyn Disk) -> Result<(), VolumeError> {
    read_tool_claim(disk).await?.map_or(Ok(()), |holder| Err(VolumeError::Claimed { holder }))
}
