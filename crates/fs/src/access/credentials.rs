//! Who is calling.

use std::ops::Range;

use smallvec::SmallVec;

use super::Protection;
use crate::interface::{Error, Result};

/// A request names only its caller's user and group, and most calls can be decided by those. A rule
/// that needs more fails with [`Error::Undecided`], before the call has changed anything. Whoever
/// made the call then finds the [`Details`], with no lock held, and makes it again.
#[derive(Clone, Debug)]
pub struct Credentials {
    pub user: u32,
    pub group: u32,
    pub details: Option<Details>,
    /// The kernel has certainly judged this call by these, and let it pass. Its verdict stands for
    /// an inode that still matches, so most members of a group never need their details found.
    pub passed: SmallVec<[Protection; 2]>,
    /// The caller takes a change for durable once it is answered.
    pub never_syncs: bool,
}

#[derive(Clone, Debug)]
pub struct Details {
    /// The supplementary groups. `None` if they cannot be found out: the caller then gets only
    /// what both a member of a group and a stranger to it would get.
    pub groups: Option<Vec<u32>>,
    pub capabilities: Capabilities,
    pub namespace: Namespace,
    /// The caller's machine has `fs.protected_hardlinks` set.
    pub protects_hard_links: bool,
    /// Its value of `fs.protected_regular`.
    pub protects_regular_files: u32,
}

/// A set of capabilities, with a bit for each as Linux numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capabilities(pub u64);

impl Capabilities {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u64::MAX);
    pub const CHOWN: Self = Self(1 << 0);
    pub const DAC_OVERRIDE: Self = Self(1 << 1);
    pub const DAC_READ_SEARCH: Self = Self(1 << 2);
    pub const FOWNER: Self = Self(1 << 3);
    pub const FSETID: Self = Self(1 << 4);
    pub const LINUX_IMMUTABLE: Self = Self(1 << 9);

    fn include(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}

/// The user namespace in which the caller has its capabilities.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Namespace {
    Ours,
    /// Any user can have every capability in a namespace of their own. They count only for the
    /// files of the users and groups that are mapped into it.
    Inner {
        users: Vec<Range<u64>>,
        groups: Vec<Range<u64>>,
    },
}

impl Namespace {
    fn maps(&self, user: u32, group: Option<u32>) -> bool {
        let Self::Inner { users, groups } = self else { return true };
        let within =
            |ranges: &[Range<u64>], id: u32| ranges.iter().any(|it| it.contains(&id.into()));
        within(users, user) && group.is_none_or(|group| within(groups, group))
    }
}

impl Details {
    /// What to assume of a caller that cannot be looked at: the least, unless it is root.
    pub const fn assumed(user: u32) -> Self {
        Self {
            groups: None,
            capabilities: if user == 0 { Capabilities::ALL } else { Capabilities::NONE },
            namespace: Namespace::Ours,
            protects_hard_links: true,
            protects_regular_files: 2,
        }
    }
}

impl Credentials {
    /// For what the node does by itself.
    pub const ROOT: &Self = &Self {
        user: 0,
        group: 0,
        details: Some(Details::assumed(0)),
        passed: SmallVec::new_const(),
        never_syncs: false,
    };

    pub fn new(user: u32, group: u32) -> Self {
        Self { user, group, details: None, passed: SmallVec::new(), never_syncs: false }
    }

    /// Root can read the cluster's keys whatever its capabilities are, so a second check of its
    /// calls would protect nothing.
    pub(crate) fn is_root(&self) -> bool {
        self.user == 0
    }

    pub(super) fn details(&self) -> Result<&Details> {
        self.details.as_ref().ok_or(Error::Undecided)
    }

    /// `None` if that cannot be found out.
    pub(super) fn is_in(&self, group: u32) -> Result<Option<bool>> {
        if self.group == group {
            return Ok(Some(true));
        }
        Ok(self.details()?.groups.as_ref().map(|groups| groups.contains(&group)))
    }

    pub(super) fn has_over(&self, file: &Protection, wanted: Capabilities) -> Result<bool> {
        let Details { capabilities, namespace, .. } = self.details()?;
        Ok(capabilities.include(wanted) && namespace.maps(file.user, Some(file.group)))
    }

    pub(super) fn has_over_everything(&self, wanted: Capabilities) -> Result<bool> {
        let Details { capabilities, namespace, .. } = self.details()?;
        Ok(capabilities.include(wanted) && *namespace == Namespace::Ours)
    }

    /// Whether the caller owns the file, or may act as if it did. The file's group does not matter.
    pub(super) fn acts_as_owner(&self, file: &Protection) -> Result<bool> {
        if self.user == file.user {
            return Ok(true);
        }
        let Details { capabilities, namespace, .. } = self.details()?;
        Ok(capabilities.include(Capabilities::FOWNER) && namespace.maps(file.user, None))
    }
}
