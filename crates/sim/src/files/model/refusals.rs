//! Which calls must fail, and with what.

use glockworks_fs::interface::{Error, ExtendedAttributeMode, InodeId, RenameMode};
use libc::S_IFDIR;

use super::Model;
use crate::files::call::{Call, Name};

const LONGEST_NAME: usize = 255;

impl Model {
    /// Every error that applies to `call`. Any one of them is a right answer.
    pub(super) fn refusals(&self, call: &Call) -> Vec<Error> {
        let has_extended = |id, name| {
            self.inodes[id].extended.get(name).is_some_and(|value| value.get().is_some())
        };
        let mut reasons = match call {
            Call::Create { at, .. } => vec![(self.target(at).is_some(), Error::Exists)],
            Call::Link(id, at) => vec![
                (self.target(at).is_some(), Error::Exists),
                (self.is_directory(Some(*id)), Error::NotPermitted),
                (!self.inodes[id].is_named(), Error::NotFound),
                (!self.inodes[id].is_named(), Error::Stale),
            ],
            Call::Unlink(at) => vec![
                (self.target(at).is_none(), Error::NotFound),
                (self.is_directory(self.target(at)), Error::IsDirectory),
            ],
            Call::RemoveDirectory(at) => vec![
                (self.target(at).is_none(), Error::NotFound),
                (self.is_other_than_directory(self.target(at)), Error::NotDirectory),
                (self.has_entries(self.target(at)), Error::NotEmpty),
            ],
            Call::Rename(from, to, mode) => self.reasons_not_to_rename(from, to, *mode),
            Call::Seek(id, offset, _) => {
                vec![(*offset >= self.inodes[id].size(), Error::PastTheEnd)]
            }
            Call::GetExtended(id, name)
            | Call::RemoveExtended(id, name)
            | Call::SetExtended(id, name, _, ExtendedAttributeMode::ReplaceOnly) => {
                vec![(!has_extended(id, name), Error::NoSuchAttribute)]
            }
            Call::SetExtended(id, name, _, ExtendedAttributeMode::CreateOnly) => {
                vec![(has_extended(id, name), Error::Exists)]
            }
            _ => Vec::new(),
        };
        let is_too_long = call.names().iter().any(|at| at.name.len() > LONGEST_NAME);
        reasons.push((is_too_long, Error::NameTooLong));
        reasons.into_iter().filter_map(|(applies, error)| applies.then_some(error)).collect()
    }

    fn reasons_not_to_rename(
        &self,
        from: &Name,
        to: &Name,
        mode: RenameMode,
    ) -> Vec<(bool, Error)> {
        let (moved, replaced) = (self.target(from), self.target(to));
        let exchanges = mode == RenameMode::Exchange;
        let replaces = mode == RenameMode::Replace && moved.is_some() && moved != replaced;
        let (moves_directory, onto_directory) =
            (self.is_directory(moved), self.is_directory(replaced));
        vec![
            (moved.is_none() || (exchanges && replaced.is_none()), Error::NotFound),
            (mode == RenameMode::NoReplace && replaced.is_some(), Error::Exists),
            (self.encloses(moved, to.directory), Error::Invalid),
            (exchanges && self.encloses(replaced, from.directory), Error::Invalid),
            (replaces && self.has_entries(replaced), Error::NotEmpty),
            (replaces && !moves_directory && onto_directory, Error::IsDirectory),
            (
                replaces && moves_directory && self.is_other_than_directory(replaced),
                Error::NotDirectory,
            ),
        ]
    }

    fn is_directory(&self, id: Option<InodeId>) -> bool {
        id.is_some_and(|id| self.inodes[&id].file_type == S_IFDIR)
    }

    fn is_other_than_directory(&self, id: Option<InodeId>) -> bool {
        id.is_some() && !self.is_directory(id)
    }

    fn has_entries(&self, id: Option<InodeId>) -> bool {
        id.is_some_and(|id| self.inodes[&id].entries().next().is_some())
    }

    fn encloses(&self, outer: Option<InodeId>, directory: InodeId) -> bool {
        outer == Some(directory)
            || self.path_to(directory).iter().any(|at| Some(at.directory) == outer)
    }
}
