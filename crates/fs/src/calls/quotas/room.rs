//! What `statfs` says inside a tree that has a limit.

use glockworks_format::BLOCK_BYTES;
use glockworks_format::counts::Account;
use glockworks_format::quotas::NO_LIMIT;

use super::Quotas;
use crate::calls::names::borders::glance;
use crate::interface::{Error, InodeId, Usage};
use crate::peers::allowances::recent_counts;
use crate::setback::{Attempt, Setback};
use crate::volume::charges::Measure;

impl Quotas {
    pub(crate) fn has_limited_trees(&self) -> bool {
        let table = self.node.space.limits.table();
        table.is_some_and(|table| table.trees().any(|tree| table.quotas[&tree].has_a_limit()))
    }

    /// What is used is the innermost limited tree's. What is free is the least that the `volume` or
    /// any tree around the inode has.
    pub(crate) async fn narrow(&self, inode: InodeId, volume: Usage) -> Attempt<Usage> {
        let limits = &self.node.space.limits;
        let inner = match inode == self.root() {
            true => Some(Account::ROOT),
            false => match glance(&self.calls, inode).await {
                Err(Setback::Failed(Error::Stale)) => None,
                seen => seen?.quota_tree,
            },
        };
        let table = limits.table().unwrap_or_default();
        let around = inner.into_iter().flat_map(|it| table.outward(it));
        let around = around.filter_map(|tree| Some((tree, *table.quotas.get(&tree)?)));
        let limited = Vec::from_iter(around.filter(|(_, quota)| quota.has_a_limit()));
        if limited.is_empty() {
            return Ok(volume);
        }
        let counts = recent_counts(&self.peers).await?;
        let narrow = |measure: Measure, unit: u64, (total, mut free): (u64, u64)| {
            let mut innermost = None;
            for (tree, quota) in limited.iter().filter(|it| measure.of(it.1.limit) != NO_LIMIT) {
                let units = |amount| (measure.of(amount).max(0) as u64).saturating_mul(unit);
                let used = units(table.total(&counts, *tree));
                free = free.min(units(quota.limit).saturating_sub(used));
                innermost.get_or_insert(used);
            }
            (innermost.map_or(total, |used| used.saturating_add(free)), free)
        };
        let (total_bytes, free_bytes) =
            narrow(Measure::Blocks, BLOCK_BYTES, (volume.total_bytes, volume.free_bytes));
        let (total_inodes, free_inodes) =
            narrow(Measure::Files, 1, (volume.total_inodes, volume.free_inodes));
        Ok(Usage { total_bytes, free_bytes, total_inodes, free_inodes })
    }
}
