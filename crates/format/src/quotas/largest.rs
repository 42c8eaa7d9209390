//! Who has the most, for those who have the disk but no mount. It may be a few seconds old.

use std::cmp::Reverse;

use futures::future::try_join_all;
use glockworks_disk::Disk;

use super::{Quota, TABLE_NAME, Table};
use crate::counts::{self, Account, Amount, Totals};
use crate::{Geometry, InPlace, VolumeError, directory, extended_attributes, read_geometry};

/// A path is given up once so many names have been searched for it.
const NAMES_MAX: usize = 1 << 16;
const NAMES_AT_ONCE: usize = 256;

pub struct Holding {
    pub account: Account,
    /// A tree's, if it could be found.
    pub path: Option<Vec<u8>>,
    pub used: Amount,
    pub quota: Quota,
}

/// The largest trees below the root and then the largest users, `most` of each. A user has only what
/// lies in some tree.
pub async fn largest(disk: &dyn Disk, most: usize) -> Result<Vec<Holding>, VolumeError> {
    let geometry = &read_geometry(disk).await?;
    if !geometry.features().has_quotas() {
        return Ok(Vec::new());
    }
    let (root, mut blocks) = (geometry.root_inode(), InPlace::new(disk, geometry));
    let stored = blocks.run(|at| extended_attributes::get(at, geometry.tree(root), TABLE_NAME));
    let table = stored.await?.and_then(|it| Table::decode(&it));
    let table = table.filter(|it| it.fits(geometry)).unwrap_or_default();

    let range = geometry.slot_table();
    let slots = disk.read_sealed(range.start, (range.end - range.start) as usize).await?;
    let read = (0..)
        .zip(slots.chunks(geometry.sector_bytes()))
        .map(|(slot, sector)| counts::read_in_place(disk, geometry, slot, slots.slice_ref(sector)));
    let mut totals = Totals::default();
    totals.add(try_join_all(read).await?.into_iter().flatten());
    let counts = Vec::from_iter(totals.0);

    let trees = Vec::from_iter(table.trees().filter(|&it| it != Account::ROOT));
    let users = Vec::from_iter(counts.iter().map(|it| it.0).filter(|it| it.user().is_some()));
    let mut holdings = Vec::new();
    for accounts in [trees, users] {
        let mut all = Vec::from_iter(accounts.iter().map(|&it| (it, table.total(&counts, it))));
        all.retain(|(_, used)| used.files > 0);
        all.sort_by_key(|(_, used)| Reverse((used.blocks, used.files)));
        for (account, used) in all.into_iter().take(most) {
            let path = match account.user() {
                Some(_) => None,
                None => path_of(&mut blocks, geometry, table.quotas[&account].top).await,
            };
            let quota = table.quotas.get(&account).copied().unwrap_or_default();
            holdings.push(Holding { account, path, used, quota });
        }
    }
    Ok(holdings)
}

async fn path_of(blocks: &mut InPlace<'_>, geometry: &Geometry, mut id: u64) -> Option<Vec<u8>> {
    let (mut path, mut searched) = (Vec::new(), 0);
    while id != geometry.root_inode() {
        let inode = blocks.run(|at| geometry.tree(id).inode(at).copied()).await.ok()?;
        let (parent, mut position) = (inode.parent.get(), 0);
        geometry.group_of_inode(parent).filter(|_| inode.is(id))?;
        let name = loop {
            let list =
                |at: &mut _| directory::list(at, geometry.tree(parent), position, NAMES_AT_ONCE);
            let listed = blocks.run(list).await.ok()?;
            searched += listed.len();
            position = listed.last().filter(|_| searched < NAMES_MAX)?.next_position;
            if let Some(found) = listed.into_iter().find(|it| it.target.inode == id) {
                break found.name;
            }
        };
        (path, id) = ([b"/", &name[..], &path].concat(), parent);
    }
    Some(path)
}
