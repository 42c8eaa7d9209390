//! The table of a volume's quotas, which is a hidden extended attribute of its root.

mod largest;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, IntoBytes};

pub use self::largest::{Holding, largest};
use crate::Geometry;
use crate::counts::{Account, Amount};

pub const TABLE_NAME: &[u8] = b"system.glockworks.quotas";
/// So that the table fits in one attribute.
pub const QUOTAS_MAX: usize = 1500;
pub const NO_LIMIT: i64 = i64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    pub limit: Amount,
    /// For a tree, the id of its top directory.
    pub top: u64,
    /// For a tree, the next one around it, towards whose limit it counts too.
    pub within: Option<Account>,
}

impl Quota {
    pub fn has_a_limit(&self) -> bool {
        self.limit != Self::default().limit
    }
}

impl Default for Quota {
    fn default() -> Self {
        Self { limit: Amount { blocks: NO_LIMIT, files: NO_LIMIT }, top: 0, within: None }
    }
}

/// A directory has gained or lost its quota, and not all inodes beneath it name their new tree yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Walk {
    pub tree: Account,
    /// The id of its top directory.
    pub top: u64,
    /// The incarnation that is seeing to it.
    pub walker: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Rises with each change.
    pub version: u64,
    pub walk: Option<Walk>,
    pub quotas: BTreeMap<Account, Quota>,
}

/// The first has the version and the walk, and each of the others a quota.
type Row = [U64; 5];

impl Table {
    pub fn encode(&self) -> Vec<u8> {
        let [tree, top, walker] = self.walk.map_or([0; 3], |it| [it.tree.0, it.top, it.walker]);
        let rows = self.quotas.iter().map(|(account, Quota { limit, top, within })| {
            [account.0, *top, within.map_or(0, |it| it.0), limit.blocks as u64, limit.files as u64]
        });
        let rows = std::iter::once([self.version, tree, top, walker, 0]).chain(rows);
        rows.map(|row| row.map(U64::new)).collect::<Vec<Row>>().as_bytes().to_vec()
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let mut rows = <[Row]>::ref_from_bytes(value).ok()?.iter().map(|row| row.map(U64::get));
        let [version, walked, top, walker, _] = rows.next()?;
        let tree = |id| (id != 0).then_some(Account(id));
        let quotas = rows.map(|[account, top, within, blocks, files]| {
            let limit = Amount { blocks: blocks as i64, files: files as i64 };
            (Account(account), Quota { limit, top, within: tree(within) })
        });
        let walk = tree(walked).map(|tree| Walk { tree, top, walker });
        Some(Self { version, walk, quotas: quotas.collect() })
    }

    /// Whether each of its trees' tops could be an inode of the volume.
    pub fn fits(&self, geometry: &Geometry) -> bool {
        let tops = self.trees().map(|tree| self.quotas[&tree].top);
        let mut tops = tops.chain(self.walk.map(|walk| walk.top));
        self.quotas.len() <= QUOTAS_MAX && tops.all(|it| geometry.group_of_inode(it).is_some())
    }

    /// The account, and for a tree all those around it.
    pub fn outward(&self, from: Account) -> impl Iterator<Item = Account> {
        let next = |inner: &Account| {
            let within =
                || self.quotas.get(inner).and_then(|it| it.within).unwrap_or(Account::ROOT);
            (inner.user().is_none() && *inner != Account::ROOT).then(within)
        };
        // A damaged table could lead in a circle.
        std::iter::successors(Some(from), next).take(self.quotas.len() + 2)
    }

    /// The tree that a file belongs to if it is `tagged` with one, and is found `under` another.
    /// It leaves a tree with a quota only for one within that, so no limit ever loses it.
    pub fn tree_of_file(&self, tagged: Option<Account>, under: Option<Account>) -> Option<Account> {
        let is_around = |tree| under.is_some_and(|it| self.outward(it).any(|outer| outer == tree));
        tagged.filter(|&tree| self.quotas.contains_key(&tree) && !is_around(tree)).or(under)
    }

    /// What `counts` have for an account, and for all the trees within it.
    pub fn total(&self, counts: &[(Account, Amount)], of: Account) -> Amount {
        let inside = counts.iter().filter(|it| self.outward(it.0).any(|outer| outer == of));
        inside.map(|&(_, amount)| amount).sum()
    }

    /// The tree whose top is this directory.
    pub fn tree_at(&self, directory: u64) -> Option<Account> {
        self.trees().find(|tree| self.quotas[tree].top == directory)
    }

    /// As [`Self::tree_at`], with a tree whose quota is being taken away.
    pub fn tree_or_walk_at(&self, directory: u64) -> Option<Account> {
        self.tree_at(directory).or(self.walk.filter(|it| it.top == directory).map(|it| it.tree))
    }

    pub fn trees(&self) -> impl Iterator<Item = Account> {
        self.quotas.range(Account::LEAST_TREE..).map(|(&tree, _)| tree)
    }
}
