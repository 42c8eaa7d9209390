//! Counts what an earlier volume holds, and settles the link counts that a crash has left open.

use std::collections::BTreeMap;
use std::future::ready;
use std::pin::pin;

use futures::{TryStreamExt, stream};

use super::UpgradeError;
use super::earlier::{Earlier, LOOSE};
use crate::fsck::{Meter, READS_IN_FLIGHT};
use crate::repair::Contents;
use crate::tree::Node;
use crate::{BlockKind, FileType, Inode};

#[derive(Default)]
pub(super) struct Survey {
    /// Those that have inodes, in order.
    pub(super) groups: Vec<u32>,
    pub(super) inodes: u64,
    pub(super) blocks: u64,
    /// What they can come to in the copy, whose pointers are longer and whose extents end elsewhere.
    pub(super) blocks_at_most: u64,
    /// For each inode whose own count of links cannot be trusted, how many names it has.
    pub(super) names_of_unsure: BTreeMap<u64, u32>,
}

impl Survey {
    pub(super) async fn take(volume: Earlier<'_>, meter: &Meter<'_>) -> Result<Self, UpgradeError> {
        let (mut survey, in_use) = (Self::default(), volume.groups_in_use().await?);
        meter.begin("surveying groups", in_use.len() as u64);
        let mut groups = pin!(volume.inodes(&in_use));
        while let Some((group, sectors)) = groups.try_next().await? {
            survey.groups.extend((!sectors.is_empty()).then_some(group));
            sectors.iter().for_each(|sector| survey.count(sector));
            meter.advance(1);
        }
        survey.blocks_at_most += survey.blocks + survey.blocks / 64;
        if !survey.names_of_unsure.is_empty() {
            survey.count_names(volume, meter).await?;
        }
        Ok(survey)
    }

    fn count(&mut self, sector: &[u8]) {
        let inode = Inode::view(sector);
        self.inodes += 1;
        self.blocks += inode.blocks.get();
        // A root holds fewer pointers now, so its tree may need another level.
        self.blocks_at_most += u64::from(Node::within(sector, BlockKind::Inode).level() > 0);
        if inode.has_flag(Inode::UNSURE | LOOSE) {
            self.names_of_unsure.insert(inode.id(), 0);
        }
    }

    async fn count_names(
        &mut self,
        volume: Earlier<'_>,
        meter: &Meter<'_>,
    ) -> Result<(), UpgradeError> {
        meter.begin("settling links", self.inodes);
        let directories = volume
            .inodes(&self.groups)
            .map_ok(|(_, sectors)| stream::iter(sectors.into_iter().map(Ok)))
            .try_flatten()
            .inspect_ok(|_| meter.advance(1))
            .try_filter(|it| ready(Inode::view(it).file_type() == Some(FileType::Directory)))
            .map_ok(|sector| volume.contents(sector))
            .try_buffered(READS_IN_FLIGHT);
        let mut directories = pin!(directories);
        while let Some(directory) = directories.try_next().await? {
            for target in directory.entries.values() {
                self.names_of_unsure.entry(target.inode).and_modify(|names| *names += 1);
            }
        }
        Ok(())
    }

    pub(super) fn last_group(&self) -> u32 {
        self.groups.last().copied().unwrap_or(0)
    }

    /// Whether it has a name. Any other was deleted while it was open, or its creation did not finish.
    pub(super) fn is_named(&self, inode: &Inode) -> bool {
        match self.names_of_unsure.get(&inode.id()) {
            Some(&names) => names > 0,
            // A directory whose unsure link failed still counts its `.`.
            None => inode.links.get() > u32::from(inode.file_type() == Some(FileType::Directory)),
        }
    }

    /// Takes an inode that has a name.
    pub(super) fn links(&self, contents: &Contents) -> u32 {
        match self.names_of_unsure.get(&contents.inode().id()) {
            None => contents.inode().links.get(),
            Some(_) if contents.file_type() == FileType::Directory => {
                let below = contents.entries.values();
                2 + below.filter(|it| it.file_type == FileType::Directory).count() as u32
            }
            Some(&names) => names,
        }
    }
}
