//! Matches directory entries with inodes: link counts, parents, and the way to the root.

use std::cell::RefCell;
use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;

use super::inodes::{Census, Listed, State, Summary};
use super::{Checker, Intended, Met, ProblemClass, READS_IN_FLIGHT};
use crate::block::{Check, require};
use crate::directory::{self, Target};
use crate::{FileType, Inode, ItemKind, claimants};

pub(crate) fn is_legal_name(name: &[u8]) -> bool {
    name != b"." && name != b".." && !name.contains(&b'/') && !name.contains(&0)
}

impl Checker<'_> {
    pub(super) async fn read_directories(
        &self,
        census: &mut Census,
        intents: &Intended,
    ) -> Result<(), DiskError> {
        let ids: Vec<u64> = census.directories.keys().copied().collect();
        self.meter.begin("directories", ids.len() as u64);
        let census = RefCell::new(census);
        stream::iter(ids)
            .map(|id| self.read_directory(id, &census, intents))
            .buffer_unordered(READS_IN_FLIGHT)
            .try_collect()
            .await
    }

    async fn read_directory(
        &self,
        id: u64,
        census: &RefCell<&mut Census>,
        intents: &Intended,
    ) -> Result<(), DiskError> {
        let Some(sector) = self.read_block(self.geometry.inode_place(id)).await? else {
            return Ok(());
        };
        // They come last in the tree, and decide which entries count.
        let mut claimants = Vec::new();
        if Inode::view(&sector).has_flag(Inode::CLAIMED) {
            let mut meet = |met: Met<'_>| match met {
                Met::Item(key, value) if ItemKind::of(key) == Some(ItemKind::Claimant) => {
                    claimants.push(claimants::decode(key.number, value));
                }
                _ => {}
            };
            self.volume.walk(&sector, &mut meet).await?;
        }
        let intended = intents.names(id, &claimants);
        let (mut entries, mut names, mut subdirectories) = (0, 0, 0);
        let mut count = |name: &[u8], target: Target, spelling: Check| {
            names += 1;
            subdirectories += u64::from(target.file_type == FileType::Directory);
            let meaning = census.borrow_mut().count_name(id, name, target);
            if let Err(problem) = spelling.and(meaning) {
                let (name, inode) = (name.escape_ascii(), target.inode);
                let description = format_args!("its entry \"{name}\" for inode {inode} {problem}");
                self.inode_problem(ProblemClass::Name, id, description);
            }
        };
        let visit = |kind, position, bucket: &[u8]| {
            if kind != ItemKind::Entry {
                return;
            }
            for (index, (name, target)) in directory::decode(bucket).enumerate() {
                entries += 1;
                if !intended.contains_key(name) {
                    count(name, target, self.check_spelling(name, position, bucket, index));
                }
            }
        };
        let unsure_links = self.examine_contents(&sector, visit).await?;
        for (name, outcome) in &intended {
            outcome.target.inspect(|&target| count(name, target, Ok(())));
            if outcome.is_contested {
                let name = name.escape_ascii();
                let description = format_args!("two slots mean to change its name \"{name}\"");
                self.inode_problem(ProblemClass::Name, id, description);
            }
        }
        let counted = Inode::view(&sector).entries.get();
        if counted != entries {
            let description = format_args!("counts {counted} entries but has {entries}");
            self.inode_problem(ProblemClass::Contents, id, description);
        }
        let mut census = census.borrow_mut();
        if !unsure_links.is_empty() {
            census.unsure_links.insert(id, unsure_links);
        }
        let directory = census.directories.entry(id).or_default();
        (directory.entries, directory.subdirectories) = (names, subdirectories);
        self.meter.advance(1);
        Ok(())
    }

    fn check_spelling(&self, name: &[u8], position: u64, bucket: &[u8], index: usize) -> Check {
        require(is_legal_name(name), "has a forbidden name")?;
        let hash = directory::position_of(self.geometry.volume_id(), name);
        require(hash == position, "is under the wrong hash")?;
        let repeated = directory::decode(bucket).take(index).any(|(other, _)| other == name);
        require(!repeated, "is there twice")
    }

    pub(super) fn check_links(&self, census: &Census, listed: &Listed) {
        for inode in &census.inodes {
            match inode.state {
                State::Damaged => {}
                State::Freed if listed.pending_inodes.contains(&inode.id) => {
                    self.report.borrow_mut().pending_inodes += 1;
                }
                State::Freed => {
                    self.inode_problem(ProblemClass::Leak, inode.id, "is freed but stays marked");
                }
                State::Dying | State::Live(_) => self.check_link_count(census, listed, inode),
            }
        }
        for &id in &listed.pending_inodes {
            let found = census.locate(id).map(|index| census.inodes[index]);
            if !found.is_some_and(|inode| inode.id == id && inode.state == State::Freed) {
                let description = "a slot means to clear its mark, but it is in use or not marked";
                self.inode_problem(ProblemClass::Ownership, id, description);
            }
        }
    }

    fn check_link_count(&self, census: &Census, listed: &Listed, inode: &Summary) {
        let links = u64::from(inode.links) + census.true_unsure_links(inode.id);
        // The superblock stands in for the root's name.
        let names = u64::from(inode.names) + u64::from(inode.id == self.geometry.root_inode());
        let directory = census.directories.get(&inode.id);
        let expected = match directory {
            // Removing a directory takes its `.` too, but an unsure link that fails does not.
            Some(directory) if names > 0 || links > 0 => names + 1 + directory.subdirectories,
            Some(_) | None => names,
        };
        if links != expected {
            let description = format_args!("counts {links} links but has {expected}");
            self.inode_problem(ProblemClass::LinkCount, inode.id, description);
        }
        let mut report = self.report.borrow_mut();
        if names > 0 && directory.is_some() {
            report.directories += 1;
        } else if names > 0 {
            report.files += 1;
        } else if listed.orphans.contains(&inode.id) {
            report.orphans += 1;
        } else {
            drop(report);
            self.inode_problem(ProblemClass::Leak, inode.id, "has no name, and is not an orphan");
        }
    }

    pub(super) fn check_hierarchy(&self, census: &Census) {
        let root = self.geometry.root_inode();
        let problem =
            |id, description| self.inode_problem(ProblemClass::Hierarchy, id, description);
        if !census
            .directories
            .get(&root)
            .is_some_and(|it| it.parent == root && it.named_by.is_none())
        {
            problem(root, "should be the root directory, with no name and itself for a parent");
        }
        let mut settled = BTreeSet::from([root]);
        for (&id, directory) in &census.directories {
            match directory.named_by {
                Some(named_by) if named_by != directory.parent => {
                    problem(id, "its parent is not the directory that names it");
                }
                None if id != root && directory.entries > 0 => {
                    problem(id, "has entries, but no name");
                }
                Some(_) | None => {}
            }
            // The way up ends at the root, at a directory without a name, or in a circle.
            let mut way = BTreeSet::new();
            let mut next = Some(id);
            while let Some(step) = next.filter(|step| !settled.contains(step)) {
                if !way.insert(step) {
                    problem(step, "is its own ancestor, and cannot be reached from the root");
                    break;
                }
                next = census.directories[&step].named_by;
            }
            settled.extend(way);
        }
    }
}

impl Census {
    fn count_name(&mut self, directory: u64, name: &[u8], target: Target) -> Check {
        let index = self.locate(target.inode).ok_or("points at a free inode")?;
        let inode = &mut self.inodes[index];
        let file_type = match inode.state {
            State::Damaged => return Err("points at a damaged inode"),
            State::Live(file_type) if inode.id == target.inode => file_type,
            State::Live(_) | State::Dying | State::Freed => {
                return Err("points at a deleted inode");
            }
        };
        inode.names = inode.names.saturating_add(1);
        if inode.unsure {
            self.names_of_unsure.insert((inode.id, directory, name.to_vec()));
        }
        if file_type == FileType::Directory {
            let named_by = &mut self.directories.entry(inode.id).or_default().named_by;
            require(named_by.replace(directory).is_none(), "is a second name for a directory")?;
        }
        require(file_type == target.file_type, "has the wrong file type")
    }

    fn true_unsure_links(&self, inode: u64) -> u64 {
        let links = self.unsure_links.get(&inode).into_iter().flatten();
        links
            .filter(|link| {
                self.names_of_unsure.contains(&(inode, link.directory, link.name.clone()))
            })
            .count() as u64
    }
}
