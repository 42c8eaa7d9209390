//! Leaves every inode within reach of the root, by names that are true, and counts its links.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use super::census::Counted;
use super::{Contents, Mender, RepairError};
use crate::directory::Target;
use crate::fsck::{Intended, Met, READS_IN_FLIGHT};
use crate::{FileType, ItemKind, intents};

const LOST_AND_FOUND: &str = "lost+found";
/// The permissions of all but the owner.
const OTHERS_ACCESS: u32 = 0o077;

/// Where inodes without a name go: the root itself, if there is no inode left for a directory.
struct Refuge {
    directory: u64,
    path: String,
    prefix: &'static str,
}

fn variants_of(name: &str) -> impl Iterator<Item = String> {
    std::iter::once(name.to_owned()).chain((1_u64..).map(move |suffix| format!("{name}.{suffix}")))
}

impl Mender<'_> {
    pub(super) async fn read_directories(&mut self) -> Result<(), RepairError> {
        let (volume, (intents, damaged_slots)) = (self.volume, self.read_intents().await?);
        // A name may lead to a directory that no bitmap marked, which takes another round.
        while !self.census.unread.is_empty() {
            self.meter.begin("planning: directories", self.census.unread.len() as u64);
            let mut directories = stream::iter(std::mem::take(&mut self.census.unread))
                .map(|id| Contents::read_again(volume, id))
                .buffered(READS_IN_FLIGHT);
            while let Some(mut contents) = directories.try_next().await? {
                for (name, outcome) in intents.names(contents.inode().id(), &contents.claimants) {
                    match outcome.target {
                        Some(target) => contents.entries.insert(name.to_vec(), target),
                        None => contents.entries.remove(name),
                    };
                }
                let slots = Vec::from_iter(contents.claimants.iter().map(|it| it.slot));
                for slot in slots.into_iter().filter(|slot| damaged_slots.contains(slot)) {
                    contents.lose(format_args!(
                        "give up any last changes to its names that the damaged slot {slot} held"
                    ));
                }
                self.count_names(&mut contents).await?;
                self.claim_blocks(contents);
                self.meter.advance(1);
            }
        }
        Ok(())
    }

    /// Also returns the slots that are damaged. A lost intent undoes a rename, or leaves an inode
    /// without its name, or the reverse.
    async fn read_intents(&mut self) -> Result<(Intended, BTreeSet<u32>), RepairError> {
        let mut damaged = BTreeSet::new();
        let (range, mut found) = (self.geometry.slot_table(), Intended::default());
        let table = self.volume.read(range.start, (range.end - range.start) as usize).await?;
        for (slot, sector) in (0..).zip(table.chunks(self.geometry.sector_bytes())) {
            let place = self.geometry.inode_place(self.geometry.slot_inode(slot));
            let (mut nodes, mut has_intents) = (Vec::new(), false);
            let mut meet = |met: Met<'_>| match met {
                Met::Item(key, value) if ItemKind::of(key) == Some(ItemKind::Intent) => {
                    found.add(slot, intents::decode(key.number, value));
                    has_intents = true;
                }
                Met::Node(run) => nodes.push(run),
                Met::BadNode(..) | Met::OtherCopy(_) => _ = damaged.insert(slot),
                Met::Item(..) | Met::Miscounted(_) => {}
            };
            if self.geometry.verify(sector, place).is_ok() {
                self.volume.walk(sector, &mut meet).await?;
            } else {
                damaged.insert(slot);
            }
            // Should this repair be interrupted, the next must find them too.
            nodes.into_iter().filter(|_| has_intents).for_each(|it| self.space.note_dropped(it));
        }
        Ok((found, damaged))
    }

    async fn count_names(&mut self, contents: &mut Contents) -> Result<(), RepairError> {
        let id = contents.inode().id();
        for (name, target) in std::mem::take(&mut contents.entries) {
            let shown = name.escape_ascii();
            let Some(file_type) = self.resolve(target.inode).await? else {
                contents.lose(format_args!("drop the name \"{shown}\", whose inode is gone"));
                continue;
            };
            if file_type != target.file_type {
                contents.mend(format_args!("correct the type of \"{shown}\""));
            }
            self.note_name(id, &name, target.inode);
            contents.entries.insert(name, Target { file_type, ..target });
        }
        let directory = self.census.directories.get_mut(&id).expect("it came from the census");
        directory.has_entries = !contents.entries.is_empty();
        Ok(())
    }

    fn note_name(&mut self, directory: u64, name: &[u8], inode: u64) {
        self.census.at(inode).expect("it is in the census").names += 1;
        if let Some(named) = self.census.directories.get_mut(&inode) {
            named.named_by.push((directory, name.to_vec()));
        }
    }

    pub(super) async fn place_every_inode(&mut self) -> Result<(), RepairError> {
        self.drop_second_names().await?;
        self.break_circles().await?;
        let root = self.geometry.root_inode();
        let nameless = self.census.live().filter(|(_, inode)| inode.names == 0 && inode.id != root);
        let nameless: Vec<_> = nameless.map(|(_, &inode)| inode).collect();
        let (mut lost_and_found, mut deleted) = (None, 0);
        let has_every_name = !self.actions.iter().any(|action| action.loses)
            && self.changed.values().all(|contents| contents.faults.is_empty());
        for inode in nameless {
            let has_entries =
                self.census.directories.get(&inode.id).is_some_and(|it| it.has_entries);
            // An unsure link may have been true, in a directory that has been lost.
            let own_link = u32::from(inode.file_type == Some(FileType::Directory));
            let is_deleted = match inode.unsure {
                true => has_every_name && inode.links <= own_link,
                false => inode.links == 0,
            };
            if is_deleted && !has_entries {
                self.free(inode.id).await?;
                deleted += 1;
                continue;
            }
            if lost_and_found.is_none() {
                lost_and_found = Some(self.lost_and_found().await?);
            }
            let Refuge { directory, path, prefix } = lost_and_found.as_ref().expect("it was found");
            let name =
                self.add_name(*directory, &format!("{prefix}{}", inode.id), inode.id).await?;
            self.mend(format_args!("inode {}: has no name; make it {path}/{name}", inode.id));
            self.writes.rescued.insert(self.geometry.inode_address(inode.id));
            if *directory == root {
                self.change(inode.id).await?.inode_mut().mode &= !OTHERS_ACCESS;
                self.mend(format_args!("inode {}: close it to all but its owner", inode.id));
            }
        }
        if deleted > 0 {
            self.mend(format_args!("free {deleted} inodes that had been deleted"));
        }
        Ok(())
    }

    /// A directory keeps the name that agrees with its parent, or else its first. The root has none.
    async fn drop_second_names(&mut self) -> Result<(), RepairError> {
        let mut surplus = Vec::new();
        for (&id, directory) in &mut self.census.directories {
            directory.named_by.sort_by_key(|(named_by, _)| *named_by != directory.parent);
            let kept = usize::from(id != self.geometry.root_inode());
            surplus.extend((kept..directory.named_by.len()).map(|_| id));
        }
        for id in surplus {
            self.drop_last_name(id, "is one too many for a directory").await?;
        }
        Ok(())
    }

    async fn break_circles(&mut self) -> Result<(), RepairError> {
        let (directories, mut settled, mut circles) =
            (&self.census.directories, BTreeSet::new(), Vec::new());
        for &id in directories.keys() {
            let (mut way, mut next) = (BTreeSet::new(), Some(id));
            while let Some(step) = next.filter(|step| !settled.contains(step)) {
                if !way.insert(step) {
                    circles.push(step);
                    break;
                }
                next = directories[&step].named_by.first().map(|(named_by, _)| *named_by);
            }
            settled.extend(way);
        }
        for id in circles {
            self.drop_last_name(id, "makes a directory its own ancestor").await?;
        }
        Ok(())
    }

    async fn drop_last_name(&mut self, id: u64, why: &str) -> Result<(), RepairError> {
        let directory = self.census.directories.get_mut(&id).expect("it came from the census");
        let (named_by, name) = directory.named_by.pop().expect("the caller saw a name");
        self.census.at(id).expect("it is in the census").names -= 1;
        let contents = self.change(named_by).await?;
        contents.entries.remove(&name);
        contents.mend(format_args!("drop the name \"{}\", which {why}", name.escape_ascii()));
        Ok(())
    }

    /// Its files may come from directories that shielded them, so only root may have any access.
    /// It gets another name if anything else has the usual one.
    async fn lost_and_found(&mut self) -> Result<Refuge, RepairError> {
        let root = self.geometry.root_inode();
        let refuge =
            |directory, name: &str| Refuge { directory, path: format!("/{name}"), prefix: "" };
        for name in variants_of(LOST_AND_FOUND) {
            let Some(&found) = self.change(root).await?.entries.get(name.as_bytes()) else { break };
            if found.file_type == FileType::Directory {
                let inode = self.change(found.inode).await?.inode();
                if inode.user == 0 && inode.mode.get() & OTHERS_ACCESS == 0 {
                    return Ok(refuge(found.inode, &name));
                }
            }
        }
        let Some(id) = self.unused_inode() else {
            return Ok(Refuge { directory: root, path: String::new(), prefix: "lost+found-" });
        };
        self.make_directory(id, 0o700);
        let tree = self.change(root).await?.inode().quota_tree();
        self.change(id).await?.inode_mut().set_quota_tree(tree);
        let name = self.add_name(root, LOST_AND_FOUND, id).await?;
        self.mend(format_args!("make the directory /{name}"));
        Ok(refuge(id, &name))
    }

    /// Returns the name, which gets a suffix if it is taken.
    async fn add_name(&mut self, parent: u64, name: &str, id: u64) -> Result<String, RepairError> {
        let file_type = self.census.at(id).and_then(|it| it.file_type).expect("it is alive");
        let contents = self.change(parent).await?;
        let name = variants_of(name)
            .find(|name| !contents.entries.contains_key(name.as_bytes()))
            .expect("a directory has only so many names");
        contents.entries.insert(name.clone().into(), Target { inode: id, file_type });
        contents.needs_new_tree = true;
        self.note_name(parent, name.as_bytes(), id);
        Ok(name)
    }

    pub(super) async fn count_links(&mut self) -> Result<(), RepairError> {
        let (directories, root) = (&self.census.directories, self.geometry.root_inode());
        let mut subdirectories = BTreeMap::<u64, u32>::new();
        for (parent, _) in directories.values().flat_map(|directory| &directory.named_by) {
            *subdirectories.entry(*parent).or_default() += 1;
        }
        let mut wrong = Vec::new();
        for (_, inode) in self.census.live() {
            let directory = directories.get(&inode.id);
            let links = match directory {
                Some(_) => 2 + subdirectories.get(&inode.id).unwrap_or(&0),
                None => inode.names,
            };
            let new_parent = directory.and_then(|directory| {
                let parent = directory.named_by.first().map_or(root, |(parent, _)| *parent);
                (parent != directory.parent).then_some(parent)
            });
            if links != inode.links || new_parent.is_some() {
                wrong.push((*inode, links, new_parent));
            }
        }
        for (Counted { id, links: before, unsure, .. }, links, new_parent) in wrong {
            let inode = self.change(id).await?.inode_mut();
            inode.links.set(links);
            if let Some(parent) = new_parent {
                inode.parent.set(parent);
                self.mend(format_args!("inode {id}: set its parent to {parent}"));
            }
            // Settling an unsure link is routine, and not worth a line.
            if links != before && !unsure {
                self.mend(format_args!("inode {id}: set its links from {before} to {links}"));
            }
        }
        Ok(())
    }
}
