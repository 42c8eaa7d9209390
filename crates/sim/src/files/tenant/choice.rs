//! What a tenant does next.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::interface::{
    ExtendedAttributeMode, InodeId, PAGE_BYTES, RenameMode, Seek, SpaceChange, WriteAt,
};
use libc::{S_IFDIR, S_IFIFO, S_IFLNK, S_IFREG};

use super::Tenant;
use crate::files::call::{Call, Data, Name, Ownership};
use crate::files::model::{Inode, signature};
use crate::world::{Dice, world};

const MOST_HANDLES: usize = 6;

/// Tenants differ, so that some grow large directories, some fragment files, and some keep to one
/// node for long enough to build up changes that are not safe yet.
pub struct Habits {
    pub calls_per_visit: u64,
    names_percent: u64,
    distinct_names: u64,
    name_padding: u64,
    longest_write: u64,
    /// Where writes usually fall.
    span_bytes: u64,
    /// Otherwise files are left to gather fragments.
    truncates_often: bool,
    /// A store to a mapping has nowhere to report that the volume is full.
    maps_files: bool,
}

impl Habits {
    pub fn draw(must_fill_volume: bool) -> Self {
        let world = world();
        let dice = &world.dice;
        Self {
            calls_per_visit: dice.pick(&[1, 4, 20, 200]),
            names_percent: dice.pick(&[5, 40, 90]),
            distinct_names: dice.pick(&[3, 10, 300]),
            name_padding: dice.pick(&[0, 20, 250]),
            longest_write: if must_fill_volume {
                1 << 20
            } else {
                dice.pick(&[600, 9000, 200_000])
            },
            span_bytes: dice.pick(&[1000, 20_000, 4 << 20]),
            truncates_often: dice.one_in(2),
            maps_files: !must_fill_volume,
        }
    }
}

impl Tenant {
    pub(super) fn choose(&mut self) -> Call {
        let world = world();
        let dice = &world.dice;
        if self.handles.len() > dice.index(MOST_HANDLES * 8) + 1
            || self.handles.len() > MOST_HANDLES
        {
            let (mount, inode) = dice.pick(&self.handles);
            self.mount = mount;
            return Call::Close(inode);
        }
        match self.any_inode(|inode| inode.file_type == S_IFREG) {
            _ if dice.one_in(8) => self.choose_for_any_inode(dice),
            Some(file) if !dice.percent(self.habits.names_percent) => {
                self.choose_for_file(dice, file)
            }
            _ => self.choose_for_names(dice),
        }
    }

    /// One that has a name, or that is open on the node in use.
    fn any_inode(&self, is_suitable: impl Fn(&Inode) -> bool) -> Option<InodeId> {
        let open_here = self.handles.iter().filter(|(mount, _)| Rc::ptr_eq(mount, &self.mount));
        let named = self.model.inodes.iter().filter(|(_, inode)| inode.is_named());
        let mut ids: Vec<_> = open_here.map(|(_, id)| id).chain(named.map(|(id, _)| id)).collect();
        ids.retain(|id| is_suitable(&self.model.inodes[id]));
        // Favouring the first few makes some files and directories grow.
        ids.get(world().dice.magnitude(0..ids.len() as u64 + 1) as usize)
            .or(ids.first())
            .map(|id| **id)
    }

    fn any_directory(&self) -> InodeId {
        self.any_inode(|inode| inode.file_type == S_IFDIR).unwrap_or(self.model.top)
    }

    fn any_name(&self, dice: &Dice) -> Name {
        let number = dice.below(self.habits.distinct_names);
        let padding =
            if dice.one_in(300) { 255 } else { number * 37 % (self.habits.name_padding + 1) };
        Name::new(self.any_directory(), format!("{number}{}", "_".repeat(padding as usize)))
    }

    fn likely_name(&self, dice: &Dice) -> Name {
        let directory = self.any_directory();
        let names: Vec<_> = self.model.inodes[&directory].entries().collect();
        match names.get(dice.index(names.len() + 1)) {
            Some((name, _)) => Name::new(directory, (*name).clone()),
            None => self.any_name(dice),
        }
    }

    fn choose_for_names(&self, dice: &Dice) -> Call {
        let (new, old) = (self.any_name(dice), self.likely_name(dice));
        match dice.below(32) {
            0..9 => {
                let link_target = Data(Bytes::new());
                Call::Create { at: new, file_type: S_IFREG, link_target, open: dice.one_in(3) }
            }
            9..11 => Call::create(new, S_IFDIR),
            11 => Call::create(new, S_IFIFO),
            12 => {
                let link_target = pattern(dice, self.model.top, dice.magnitude(1..4096));
                Call::Create { at: new, file_type: S_IFLNK, link_target, open: false }
            }
            13..15 => Call::Link(self.any_inode(|_| true).unwrap_or(self.model.top), new),
            15..19 => Call::Unlink(old),
            19..21 => Call::RemoveDirectory(old),
            21..27 => {
                let onto = if dice.one_in(2) { new } else { self.likely_name(dice) };
                use RenameMode::{Exchange, NoReplace, Replace};
                Call::Rename(old, onto, dice.pick(&[Replace, Replace, NoReplace, Exchange]))
            }
            27..30 => Call::Lookup(dice.pick(&[new, old])),
            _ => Call::List(old.directory),
        }
    }

    fn choose_for_any_inode(&self, dice: &Dice) -> Call {
        let id = self.any_inode(|_| true).unwrap_or(self.model.top);
        let name = Bytes::from(format!("user.{}", dice.below(4)));
        match dice.below(12) {
            0 if self.model.inodes[&id].file_type == S_IFLNK => Call::ReadLink(id),
            0..3 => Call::Stat(id),
            3 => Call::Sync(id),
            4..6 => {
                let [permissions, user, group] = [0; 3].map(|_| dice.below(0o1000) as u32);
                Call::SetOwnership(id, Ownership { permissions, user, group })
            }
            6..9 => {
                use ExtendedAttributeMode::{CreateOnly, ReplaceOnly, Set};
                let value = pattern(dice, id, dice.magnitude(0..65_537));
                Call::SetExtended(id, name, value, dice.pick(&[Set, Set, CreateOnly, ReplaceOnly]))
            }
            9 => Call::GetExtended(id, name),
            10 => Call::RemoveExtended(id, name),
            _ => Call::ListExtended(id),
        }
    }

    fn choose_for_file(&self, dice: &Dice, inode: InodeId) -> Call {
        let bytes = self.any_bytes(dice, inode);
        let (offset, size) = (bytes.start, self.model.inodes[&inode].size());
        let data = |length| pattern(dice, inode, length);
        match dice.below(32) {
            0..7 => Call::Write(inode, WriteAt::Offset(offset), data(bytes.end - offset)),
            7..10 => Call::Write(inode, WriteAt::End, data(bytes.end - offset)),
            10..15 if self.habits.maps_files && offset < size => {
                let end = bytes.end.min(size).min((offset + 1).next_multiple_of(PAGE_BYTES));
                Call::Store(inode, offset, data(end - offset))
            }
            10..21 => Call::Read { inode, bytes, cached: dice.percent(70) },
            21..23 if self.habits.truncates_often || dice.one_in(16) => {
                Call::Truncate(inode, dice.pick(&[0, offset, offset, size]))
            }
            21..26 => {
                let keep_size = dice.one_in(2);
                use SpaceChange::{Allocate, PunchHole, Zero};
                let changes = [Allocate { keep_size }, PunchHole, Zero { keep_size }];
                Call::ChangeSpace(inode, bytes, dice.pick(&changes))
            }
            26 => Call::Seek(inode, offset, dice.pick(&[Seek::Data, Seek::Hole])),
            27..30 => Call::Sync(inode),
            30 => Call::Open(inode),
            _ => Call::Stat(inode),
        }
    }

    /// Never empty.
    fn any_bytes(&self, dice: &Dice, id: InodeId) -> Range<u64> {
        let file = &self.model.inodes[&id];
        let written = file.contents.pages.keys().nth(dice.index(file.contents.pages.len()));
        let start = match (dice.below(64), written) {
            (0, _) => dice.magnitude(0..1 << 42),
            (1..8, _) => file.size().saturating_sub(dice.magnitude(0..PAGE_BYTES)),
            (8..32, Some(page)) => page * PAGE_BYTES + dice.below(PAGE_BYTES),
            _ => dice.below(self.habits.span_bytes),
        };
        let longest = self.habits.longest_write;
        let length =
            if dice.one_in(2) { dice.within(1..longest) } else { dice.magnitude(1..longest) };
        match dice.one_in(3) {
            true => {
                let start = start / PAGE_BYTES * PAGE_BYTES;
                start..start + length.next_multiple_of(PAGE_BYTES)
            }
            false => start..start + length,
        }
    }
}

/// Bytes that are signed by their file, and that change often enough for a shift to show.
fn pattern(dice: &Dice, inode: InodeId, length: u64) -> Data {
    let (signature, mut bytes) = (signature(inode), Vec::with_capacity(length as usize));
    while bytes.len() < length as usize {
        let run = (dice.within(1..200) as usize).min(length as usize - bytes.len());
        bytes.resize(bytes.len() + run, (dice.below(16) as u8) << 4 | signature);
    }
    Data(bytes.into())
}
