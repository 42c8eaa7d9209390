//! The rules of access, as Linux has them. They are pure: nothing here reads, locks or waits.
//!
//! Each rule asks first what the request alone can answer, so that it fails with
//! [`Error::Undecided`] as seldom as it can.

use std::ops::BitOr;

use libc::{S_IFMT, S_IFREG, S_IRWXG, S_ISGID, S_ISUID, S_ISVTX, S_IWGRP, S_IWOTH, S_IXGRP};

use super::{Capabilities, Credentials, ListKind, Permissions, Protection, Tag};
use crate::interface::{AttributeChanges, Error, NewInode, NewTime, Result};

const EXECUTABLE_BY_ANYONE: u32 = 0o111;
/// With either bit alone, a program does not run with its group's privileges.
const RUNS_AS_GROUP: u32 = S_ISGID | S_IXGRP;

/// A set of rights, with the bits that a mode has for each class of users.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rights(u32);

impl Rights {
    pub const NONE: Self = Self(0);
    pub const READ: Self = Self(4);
    pub const WRITE: Self = Self(2);
    /// For a directory, this is the right to search it.
    pub const EXECUTE: Self = Self(1);

    pub(crate) fn include_writing(self) -> bool {
        Self::WRITE.are_among(self.0)
    }

    fn are_among(self, bits: u32) -> bool {
        bits & self.0 == self.0
    }
}

impl BitOr for Rights {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Credentials {
    pub fn may_access(&self, file: &Permissions, wanted: Rights) -> Result<()> {
        self.require(file, Error::Denied, || self.has_rights(file, wanted))
    }

    pub fn may_search(&self, directory: &Permissions) -> Result<()> {
        self.may_access(directory, Rights::EXECUTE)
    }

    pub fn may_change_names(&self, directory: &Permissions) -> Result<()> {
        self.may_access(directory, Rights::WRITE | Rights::EXECUTE)
    }

    /// For an unlink, for the source of a rename, and for what a rename replaces. The kernel's
    /// verdict on the sticky bit never stands, because it may have been about another child.
    pub fn may_remove(&self, directory: &Permissions, child: &Protection) -> Result<()> {
        self.may_change_names(directory)?;
        let is_allowed = directory.mode & S_ISVTX == 0
            || self.is_root()
            || [child.user, directory.user].contains(&self.user)
            || self.has_over(child, Capabilities::FOWNER)?;
        if is_allowed { Ok(()) } else { Err(Error::NotPermitted) }
    }

    /// A directory that gets a new parent has its `..` rewritten.
    pub fn may_move_elsewhere(&self, child: &Permissions) -> Result<()> {
        if child.is_directory() { self.may_access(child, Rights::WRITE) } else { Ok(()) }
    }

    /// A link would let a user keep hold of a file that is not theirs to use.
    pub fn may_link(&self, file: &Permissions) -> Result<()> {
        let is_harmless =
            file.mode & (S_IFMT | S_ISUID) == S_IFREG && file.mode & RUNS_AS_GROUP != RUNS_AS_GROUP;
        self.require(file, Error::NotPermitted, || {
            Ok(self.user == file.user
                || is_harmless && self.has_rights(file, Rights::READ | Rights::WRITE)?
                || self.acts_as_owner(file)?
                || !self.details()?.protects_hard_links)
        })
    }

    /// For `O_CREAT` that finds a file, which another user may have planted in a shared directory.
    /// This rule binds root too.
    pub fn may_reuse(&self, directory: &Protection, file: &Protection) -> Result<()> {
        if directory.mode & S_ISVTX == 0 || [self.user, directory.user].contains(&file.user) {
            return Ok(());
        }
        let shared_with = match self.details()?.protects_regular_files {
            0 => 0,
            1 => S_IWOTH,
            _ => S_IWOTH | S_IWGRP,
        };
        if directory.mode & shared_with == 0 { Ok(()) } else { Err(Error::Denied) }
    }

    /// For reading or changing an extended attribute. Outside `user.`, the caller needs a capability
    /// that has nothing to do with the inode, so the kernel's verdict cannot be out of date.
    pub fn may_use_extended(&self, file: &Permissions, name: &[u8], wanted: Rights) -> Result<()> {
        if !name.starts_with(b"user.") {
            return Ok(());
        }
        if wanted == Rights::WRITE && file.is_directory() && file.mode & S_ISVTX != 0 {
            self.require(file, Error::NotPermitted, || self.acts_as_owner(file))?;
        }
        self.may_access(file, wanted)
    }

    /// The kernel has asked the same, but only if the flag differed when it looked.
    pub fn may_set_immutable(&self) -> Result<()> {
        let is_allowed =
            self.is_root() || self.has_over_everything(Capabilities::LINUX_IMMUTABLE)?;
        if is_allowed { Ok(()) } else { Err(Error::NotPermitted) }
    }

    /// Returns the bits of the mode that may stay once an access list has been set.
    pub fn may_set_list(&self, file: &Protection) -> Result<u32> {
        self.require(file, Error::NotPermitted, || self.acts_as_owner(file))?;
        let loses_bit = file.mode & S_ISGID != 0 && !self.speaks_for(file.group, file)?;
        Ok(if loses_bit { !S_ISGID } else { u32::MAX })
    }

    /// Returns the inode to make, which may not run as a group that its maker is not in.
    pub fn may_create(&self, directory: &Permissions, new: &NewInode) -> Result<NewInode> {
        self.may_change_names(directory)?;
        let loses_bit = new.mode & RUNS_AS_GROUP == RUNS_AS_GROUP
            && new.mode & S_IFMT != libc::S_IFDIR
            && directory.mode & S_ISGID != 0
            && !self.speaks_for(directory.group, directory)?;
        Ok(NewInode { mode: new.mode & !if loses_bit { S_ISGID } else { 0 }, ..new.clone() })
    }

    /// Returns the changes to make. They differ from those asked for only in the set-id bits.
    pub fn may_change(
        &self,
        file: &Permissions,
        asked: AttributeChanges,
    ) -> Result<AttributeChanges> {
        self.may_change_owners(file, &asked)?;
        let only_touches =
            matches!((asked.accessed, asked.modified), (Some(NewTime::Now), Some(NewTime::Now)));
        let owner_only = || self.require(file, Error::NotPermitted, || self.acts_as_owner(file));
        if asked.size.is_some() {
            // The times that come with a truncate are only its side effect.
            if !asked.through_handle {
                self.may_access(file, Rights::WRITE)?;
            }
        } else if only_touches {
            self.require(file, Error::Denied, || {
                Ok(self.user == file.user
                    || self.has_rights(file, Rights::WRITE)?
                    || self.acts_as_owner(file)?)
            })?;
        } else if asked.accessed.or(asked.modified).is_some() {
            owner_only()?;
        }
        if asked.permissions.is_some() {
            owner_only()?;
        }
        self.settle_set_id_bits(file, asked)
    }

    /// What `chown(-1, -1)` asks for. If it takes a bit away, it is a change of group like any other.
    pub fn chown_of_nothing(&self, file: &Protection) -> Result<AttributeChanges> {
        let nothing = AttributeChanges::default();
        let asked = AttributeChanges { group: Some(file.group), drop_privileges: true, ..nothing };
        Ok(if self.settle_set_id_bits(file, asked)?.drop_privileges { asked } else { nothing })
    }

    fn may_change_owners(&self, file: &Protection, asked: &AttributeChanges) -> Result<()> {
        if asked.user.or(asked.group).is_none() {
            return Ok(());
        }
        self.require(file, Error::NotPermitted, || {
            let keeps_it = self.user == file.user && asked.user.is_none_or(|it| it == file.user);
            let group = asked.group.unwrap_or(file.group);
            Ok(keeps_it && (group == file.group || self.is_in(group)? == Some(true))
                || self.has_over(file, Capabilities::CHOWN)?)
        })
    }

    fn settle_set_id_bits(
        &self,
        file: &Protection,
        mut changes: AttributeChanges,
    ) -> Result<AttributeChanges> {
        if changes.drop_privileges && file.has_set_id_bits() {
            let gives_privileges =
                file.mode & S_ISUID != 0 || file.mode & RUNS_AS_GROUP == RUNS_AS_GROUP;
            // Without the group's right to execute, the bit gives nothing. A member may leave it.
            let loses_idle_bit =
                file.mode & RUNS_AS_GROUP == S_ISGID && !self.speaks_for(file.group, file)?;
            let changes_owners = changes.user.or(changes.group).is_some();
            changes.drop_privileges = (gives_privileges || loses_idle_bit)
                && (changes_owners || !self.has_over_everything(Capabilities::FSETID)?);
            if loses_idle_bit {
                changes.permissions.get_or_insert(file.mode & !(S_IFMT | S_ISUID | S_ISGID));
            }
        } else {
            changes.drop_privileges = false;
        }
        if let Some(bits) = changes.permissions.as_mut().filter(|bits| **bits & S_ISGID != 0)
            && !self.has_passed(file)
            && !self.speaks_for(changes.group.unwrap_or(file.group), file)?
        {
            *bits &= !S_ISGID;
        }
        Ok(changes)
    }

    /// Whether `file` may have the set-group-id bit for `group` on the caller's word.
    fn speaks_for(&self, group: u32, file: &Protection) -> Result<bool> {
        Ok(self.is_in(group)? == Some(true) || self.has_over(file, Capabilities::FSETID)?)
    }

    fn has_rights(&self, file: &Permissions, wanted: Rights) -> Result<bool> {
        let is_granted = match self.is_judged_by_list(file) {
            true => self.list_grants(file, wanted)?,
            false => self.mode_grants(file, wanted)?,
        };
        if is_granted {
            return Ok(true);
        }
        let only_looks = match file.is_directory() {
            true => Rights::READ | Rights::EXECUTE,
            false => Rights::READ,
        };
        let runs_a_non_program = !file.is_directory()
            && Rights::EXECUTE.are_among(wanted.0)
            && file.mode & EXECUTABLE_BY_ANYONE == 0;
        Ok(wanted.are_among(only_looks.0) && self.has_over(file, Capabilities::DAC_READ_SEARCH)?
            || !runs_a_non_program && self.has_over(file, Capabilities::DAC_OVERRIDE)?)
    }

    fn mode_grants(&self, file: &Protection, wanted: Rights) -> Result<bool> {
        let [owner, members, others] = [6, 3, 0].map(|shift| wanted.are_among(file.mode >> shift));
        Ok(if self.user == file.user {
            owner
        } else if members == others {
            others
        } else {
            self.is_in(file.group)?
                .is_some_and(|is_member| if is_member { members } else { others })
        })
    }

    /// Whether any rule will read the file's access list.
    pub(crate) fn needs_list(&self, file: &Protection) -> bool {
        self.is_judged_by_list(file) && !self.is_exempt(file)
    }

    /// The owner's rights are in the mode. And Linux does not look at a list whose mask is empty.
    fn is_judged_by_list(&self, file: &Protection) -> bool {
        file.lists.has(ListKind::Access) && self.user != file.user && file.mode & S_IRWXG != 0
    }

    /// The user's own entry decides. Without one, those of the user's groups do, of which a single one
    /// must give all that is wanted. Only a user who matches no entry is among the others.
    fn list_grants(&self, file: &Permissions, wanted: Rights) -> Result<bool> {
        let list = file.list.as_ref().ok_or(Error::Undecided)?;
        let grants = |(_, rights): (u32, u32)| wanted.are_among(rights & file.mode >> 3);
        if let Some(own) = list.entries(Tag::User).find(|&(user, _)| user == self.user) {
            return Ok(grants(own));
        }
        let owning = list.entries(Tag::OwningGroup).map(|(_, rights)| (file.group, rights));
        let groups = owning.chain(list.entries(Tag::Group));
        let mut as_another = wanted.are_among(file.mode);
        if groups.clone().any(|entry| entry.0 == self.group && grants(entry))
            || as_another && groups.clone().all(grants)
        {
            return Ok(true);
        }
        for entry in groups {
            match (self.is_in(entry.0)?, grants(entry)) {
                (Some(true), true) => return Ok(true),
                (Some(true) | None, false) => as_another = false,
                (Some(false), _) | (None, true) => {}
            }
        }
        Ok(as_another)
    }

    /// Whether no rule that the kernel applies too need be applied again.
    fn is_exempt(&self, file: &Protection) -> bool {
        self.is_root() || self.has_passed(file)
    }

    fn has_passed(&self, file: &Protection) -> bool {
        self.passed.contains(file)
    }

    /// For a rule that the kernel applies too, and that depends on no inode but `file`.
    fn require(
        &self,
        file: &Protection,
        refusal: Error,
        is_allowed: impl FnOnce() -> Result<bool>,
    ) -> Result<()> {
        if self.is_exempt(file) || is_allowed()? { Ok(()) } else { Err(refusal) }
    }
}
