//! Why a request to the disk failed.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    /// Final: this key has been preempted, and nothing more will succeed with it.
    #[error("this process has been fenced from the disk; it must join again with a new key")]
    Fenced,
    #[error("the disk is in use by a cluster, so only a registered key may change it")]
    Reserved,
    #[error("{length} bytes at offset {offset} are not whole sectors inside the disk")]
    OutOfRange { offset: u64, length: u64 },
    #[error(
        "the storage behind the disk is full; free some space on the store's host, the array or Ceph"
    )]
    NoSpace,
    /// Final: what answers at the disk's address is not the disk that this client was using.
    #[error(
        "refusing the block store: {0}; start it on the right directory, or else stop the whole \
         cluster and run fsck"
    )]
    Replaced(String),
    /// Final: the disk works, but what it holds is not for this process to use.
    #[error("{0}")]
    WrongVolume(String),
    #[error(
        "refusing a device that cannot fence: {0}; use one with SCSI-3 or NVMe persistent \
         reservations, or configure a fence agent and set fencing = \"agent\""
    )]
    CannotFence(String),
    /// Ceph, or this machine's way to it, is not as it must be. The text says what mends it.
    #[error("{0}")]
    Unfit(String),
    #[error("cannot use the shared disk: {0}")]
    Unreachable(String),
    #[error(
        "the store's hold ran out before the snapshot was taken; try again, or raise hold_seconds \
         under [snapshots]"
    )]
    HoldRanOut,
    #[error("the disk failed: {0}")]
    Failed(String),
}
