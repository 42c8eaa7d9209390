//! `lsattr` and `chattr`. The only flag is the immutable one, and the kernel leaves it to us to enforce.

use glockworks_fs::interface::Operations;
use glockworks_fuse::abi::{IoctlIn, IoctlOut, ioctl};
use nix::errno::Errno;
use zerocopy::IntoBytes;

use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Outcome};
use crate::pages::WHOLE_FILE;
use crate::session::Session;

impl<F: Operations> Session<F> {
    /// Both forms of the flags begin with 32 bits of them. The rest of the longer is zeros here.
    pub(crate) async fn get_or_set_flags(&self, call: &mut Call) -> Outcome {
        let IoctlIn { command, out_bytes, .. } = call.request.take()?;
        let immutable = match command {
            ioctl::GET_EXTENDED_FLAGS | ioctl::SET_EXTENDED_FLAGS => ioctl::EXTENDED_IMMUTABLE,
            _ => ioctl::IMMUTABLE,
        };
        let (inode, filesystem) = (call.inode, &self.cx.filesystem);
        let mut answer = Vec::new();
        if ioctl::sets_flags(command) {
            let flags: u32 = call.request.take()?;
            if flags & !immutable != 0 || call.request.body.iter().any(|&byte| byte != 0) {
                return Err(Errno::EOPNOTSUPP.into());
            }
            in_time(self.pages.backlog.landed(inode, &WHOLE_FILE)).await?;
            let set = async |caller: &_| filesystem.set_immutable(caller, inode, flags != 0).await;
            self.cx.on_behalf_of(call, &[], set).await?;
            self.metadata.names.attributes_changed(inode);
        } else {
            let flags = if filesystem.is_immutable(inode).await? { immutable } else { 0 };
            answer.extend(flags.to_ne_bytes());
            answer.resize(out_bytes.min(ioctl::FLAGS_BYTES_MAX) as usize, 0);
        }
        call.deliver(IoctlOut::default().as_bytes(), &answer);
        Ok(())
    }
}
