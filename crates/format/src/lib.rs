//! The structures on the shared disk. `docs/format.md` has the whole picture.
//!
//! Metadata blocks are plain bytes, named by a [`Place`]. One that comes from the disk must pass
//! [`Geometry::verify`], after which no view of it can panic; one that goes to the disk or into
//! the [`journal`] must first go through [`seal`].
//!
//! An *address* is a byte offset on the disk, and names metadata. A *block* number counts
//! [`BLOCK_BYTES`] from the start of the disk, and names data.

mod bitmap;
mod block;
mod geometry;
mod group;
mod group_map;
mod inode;
mod items;
pub mod journal;
mod superblock;
mod tree;

pub use block::{BlockKind, Damage, Header, Place, seal};
pub use geometry::{BLOCK_BYTES, CLUSTER_AREA, Geometry, Layout, LayoutError};
pub use group::{GroupHeader, Run};
pub use group_map::GroupMap;
pub use inode::{FileType, Inode, Time};
pub use items::{
    ItemKind, NAME_BYTES_MAX, directory, extended_attributes, extents, inline, orphans,
    pending_frees, pending_inodes, receipts, unsure_links,
};
pub use superblock::{FORMAT_VERSION, SUPERBLOCK_BYTES, SuperblockError};
pub use tree::{Blocks, BlocksMut, Key, Tree, VALUE_BYTES_MAX};
