//! Which files a caller has descriptors of. One with `O_PATH` has no handle, so only `/proc` shows it.

use glockworks_fs::interface::InodeId;
use nix::errno::Errno;

use super::memory::Process;
use crate::callers::Callers;
use crate::callers::call::Call;

impl Callers {
    /// For a caller that is sure to have some descriptor.
    pub(crate) async fn has_descriptor_of(
        &self,
        call: &Call,
        inode: InodeId,
    ) -> Result<bool, Errno> {
        let look = async move |process: Process| {
            let mut is_any_seen = false;
            for descriptor in process.worker.descriptors(process.thread).await {
                match process.about_descriptor(descriptor, "ino:").await {
                    Some(number) if number == inode.0 => return Ok(true),
                    number => is_any_seen |= number.is_some(),
                }
            }
            if is_any_seen { Ok(false) } else { Err(Errno::EIO) }
        };
        self.read_in_turn(call, look).await?
    }
}
