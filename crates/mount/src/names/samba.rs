//! Keeping Samba from removing a file that it has never seen.
//!
//! It looks at a name, and acts on it later: for a deletion, at the file's last close. Its own locks
//! keep only its clients away meanwhile. But it has a descriptor of whatever it has found there.

use glockworks_fs::interface::{Operations, RenameMode};
use nix::errno::Errno;

use super::Names;
use crate::callers::call::{Call, Outcome};
use crate::callers::file_servers::FileServer;
use crate::metadata::changes::Place;

impl<F: Operations> Names<F> {
    pub(super) async fn check_sambas_unlink(&self, call: &Call, place: Place<'_>) -> Outcome {
        let is_samba = self.cache.callers.is_samba(call.thread());
        if is_samba && !Box::pin(self.has_seen_occupant(call, place)).await? {
            // The file that it means has lost this name already.
            self.note_discards(call, place, None);
            return Err(Errno::ENOENT.into());
        }
        Ok(())
    }

    /// Samba does not pass on that its client has forbidden replacing.
    pub(super) async fn mode_of_sambas_rename(
        &self,
        call: &Call,
        to: Place<'_>,
        asked: RenameMode,
    ) -> Outcome<RenameMode> {
        // An older one keeps no descriptor of what it has found under the new name.
        let server = self.cache.callers.file_server(call.thread());
        let is_blind = asked == RenameMode::Replace
            && matches!(server, Some(FileServer::Samba { is_recent: true, .. }))
            && !Box::pin(self.has_seen_occupant(call, to)).await?;
        Ok(if is_blind { RenameMode::NoReplace } else { asked })
    }

    async fn has_seen_occupant(&self, call: &Call, place: Place<'_>) -> Outcome<bool> {
        let Some(inode) = self.filesystem.resolve(place.0, place.1).await? else {
            return Ok(false);
        };
        Ok(self.cache.callers.has_descriptor_of(call, inode).await?)
    }
}
