//! The structures on the shared disk. `docs/internals/format.md` has the whole picture.
//!
//! Metadata blocks are plain bytes, named by a [`Place`]. One that comes from the disk must pass
//! [`Geometry::verify`], after which no view of it can panic; one that goes to the disk or into
//! the [`journal`] must first go through [`seal`].
//!
//! An *address* is a byte offset on the disk, and names metadata. A *block* number counts
//! [`BLOCK_BYTES`] from the start of the disk, and names data.

mod adopt;
mod bitmap;
mod block;
mod features;
mod fsck;
mod geometry;
mod group;
mod group_map;
mod grow;
mod in_place;
mod inode;
mod items;
pub mod journal;
mod mkfs;
pub mod quotas;
mod repair;
mod scan;
mod sides;
mod superblock;
mod tool_claim;
mod tool_key;
mod tree;
mod upgrade;
mod volume;
mod witness;

pub use adopt::{Adopted, adopt, read_cluster_id};
pub use block::{BlockKind, Damage, Header, Place, seal};
pub use features::Features;
pub use fsck::{Problem, ProblemClass, Progress, Report, find_damage_in_slot, fsck};
pub use geometry::{BLOCK_BYTES, CLUSTER_AREA, Geometry, Layout, LayoutError};
pub use group::{GroupHeader, Run};
pub use group_map::GroupMap;
pub use grow::{Growth, OldGroups, grow};
pub use in_place::{InPlace, Lack};
pub use inode::{FileType, Inode, Time};
pub use items::inode_lists::{InodeList, ORPHANS, PENDING_INODES};
pub use items::{
    ItemKind, NAME_BYTES_MAX, access_lists, claimants, counts, directory, extended_attributes,
    extents, inline, intents, losses, offcuts, pending_frees, receipts, sums, unsure_links,
};
pub use journal::{Replayed, replay};
pub use mkfs::{MkfsError, MkfsOptions, check_blank, mkfs};
pub use repair::{Action, RedoFolder, Repair, RepairError, read_cluster_area};
pub use scan::{ScanError, Scanned, scan};
pub use sides::{HandOverError, Side, hand_over};
pub use superblock::{
    FORMAT_VERSION, FORMAT_VERSION_WITH_FEATURES, PLACE_OF_VOLUME_ID, SUPERBLOCK_BYTES,
    SuperblockError,
};
pub use tool_claim::{ToolClaim, read_tool_claim};
pub use tool_key::{ToolKey, fence_tools, is_tool_key};
pub use tree::{Blocks, BlocksMut, Branch, Key, Tree, VALUE_BYTES_MAX};
pub use upgrade::{Upgrade, UpgradeError};
pub use volume::{VolumeError, check_cluster, read_geometry, read_superblock};
pub use witness::InodeWitness;
