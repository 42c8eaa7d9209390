//! Extended attributes, and the access control lists that travel as such.
//!
//! The kernel asks for a list when it judges anybody but the owner, and keeps the answer until it next
//! asks for the inode's attributes or checks its name. A change of lists is a change of the inode's
//! protection, so [`super::installs`] rids every kernel of the old ones.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::access::{AccessList, Credentials, ListKind, Tag};
use glockworks_fs::interface::{Error, ExtendedAttributeMode, Operations};
use glockworks_fs::quotas::Subject;
use glockworks_fuse::abi::{GetExtendedAttributeIn, LengthOut, SetExtendedAttributeIn};
use nix::errno::Errno;

use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Outcome};
use crate::pages::WHOLE_FILE;
use crate::session::Session;

const CAPABILITIES: &[u8] = b"security.capability";
/// Each further one means that a list has been removed and set again meanwhile.
const MOST_TRIES: usize = 64;

/// File capabilities would be stored but not enforced. `otherwise` is the error for them.
fn take_supported_name(call: &mut Call, otherwise: Errno) -> Result<Bytes, Errno> {
    let name = call.request.take_name()?;
    let namespaces: [&[u8]; 3] = [b"user.", b"trusted.", b"security."];
    if !namespaces.iter().any(|namespace| name.starts_with(namespace))
        && ListKind::named(&name).is_none()
        && Subject::named(&name).is_none()
    {
        return Err(Errno::EOPNOTSUPP);
    }
    if name == CAPABILITIES { Err(otherwise) } else { Ok(name) }
}

/// For a request of which only the name is left.
fn is_about_capabilities(call: &Call) -> bool {
    call.request.body.strip_suffix(&[0]) == Some(CAPABILITIES)
}

/// Likewise.
fn asks_for_a_scrub(call: &Call) -> bool {
    call.request.body.strip_suffix(&[0]).and_then(glockworks_fs::scrub::offset_in).is_some()
}

fn reply_within(call: &mut Call, room: u32, value: &[u8]) -> Outcome {
    match room {
        0 => call.reply(&LengthOut { length: value.len() as u32, padding: 0 }),
        _ if value.len() > room as usize => Err(Errno::ERANGE.into()),
        _ => call.reply(value),
    }
}

impl<F: Operations> Session<F> {
    pub(crate) async fn get_extended(&self, call: &mut Call) -> Outcome {
        let GetExtendedAttributeIn { room, .. } = call.request.take()?;
        // This makes the kernel give notice of a truncate. No program sees the answer: for one that
        // asks, the kernel goes on to fetch the value, and is then told that there is none.
        if room == 0 && is_about_capabilities(call) {
            return call.reply(&LengthOut { length: 1, padding: 0 });
        }
        let name = match asks_for_a_scrub(call) {
            true => call.request.take_name()?,
            false => take_supported_name(call, Errno::ENODATA)?,
        };
        let kind = ListKind::named(&name);
        let inode = call.inode;
        let may_follow_a_mask = || {
            kind == Some(ListKind::Access)
                && self.metadata.protections.borrow().may_have_shown_a_mask(inode)
        };
        // Most of these requests end here, so they take no lock.
        let lacks = |kind| self.metadata.protections.borrow().is_sure_to_lack(call.inode, kind);
        if kind.is_some_and(lacks) && !may_follow_a_mask() {
            return Err(Errno::ENODATA.into());
        }
        let get =
            async |caller: &_| self.cx.filesystem.extended_attribute(caller, inode, &name).await;
        for _ in 0..MOST_TRIES {
            match self.cx.on_behalf_of(call, &[call.inode], &get).await {
                Err(Error::NoSuchAttribute) if may_follow_a_mask() => {}
                value => return reply_within(call, room, &value?),
            }
            if let Some(list) = Box::pin(self.stand_in_for_list(call)).await? {
                return reply_within(call, room, &list.encode());
            }
        }
        Err(Errno::EIO.into())
    }

    /// The kernel reads the mode before it asks for the list. Told that there is none, it would take
    /// the old mask for the group's rights. So for a verdict it gets the present mode as a list.
    /// `None` if there is a real one again.
    async fn stand_in_for_list(&self, call: &Call) -> Outcome<Option<AccessList>> {
        let is_being_judged = call.is_being_judged().await;
        let now = self.cx.filesystem.protection(call.inode).await?;
        if now.lists.has(ListKind::Access) {
            return Ok(None);
        }
        // What follows would make the kernel drop an install's reply.
        while let Some(install) = self.metadata.install_under_way(call.inode) {
            in_time(install).await?;
        }
        // The kernel then keeps neither answer, each of which is wrong for the other kind of caller.
        let _not_cached = self.gateway.machine.invalidate_attributes(call.request.header.node);
        let entries = [Tag::Owner, Tag::OwningGroup, Tag::Others].map(|tag| (tag, None, 0));
        let list = AccessList::new(&entries).expect("it is well formed").under_mode(now.mode);
        if is_being_judged { Ok(Some(list)) } else { Err(Errno::ENODATA.into()) }
    }

    pub(crate) async fn list_extended(&self, call: &mut Call) -> Outcome {
        let GetExtendedAttributeIn { room, .. } = call.request.take()?;
        let mut list = Vec::new();
        for name in self.cx.filesystem.extended_attribute_names(call.inode).await? {
            if call.request.header.user == 0 || !name.starts_with(b"trusted.") {
                list.extend_from_slice(&name);
                list.push(0);
            }
        }
        reply_within(call, room, &list)
    }

    pub(crate) async fn set_extended(&self, call: &mut Call) -> Outcome {
        let SetExtendedAttributeIn { flags, .. } = call.request.take()?;
        let name = take_supported_name(call, Errno::EOPNOTSUPP)?;
        let mode = match flags as i32 {
            0 => ExtendedAttributeMode::Set,
            libc::XATTR_CREATE => ExtendedAttributeMode::CreateOnly,
            libc::XATTR_REPLACE => ExtendedAttributeMode::ReplaceOnly,
            _ => return Err(Errno::EINVAL.into()),
        };
        let set = async |caller: &_| {
            self.cx
                .filesystem
                .set_extended_attribute(caller, call.inode, &name, &call.request.body, mode)
                .await
        };
        self.change_extended(call, &name, set).await?;
        call.reply(&())
    }

    pub(crate) async fn remove_extended(self: &Rc<Self>, call: &mut Call) -> Outcome {
        if is_about_capabilities(call) {
            self.data.merge_late_stores(call.inode, WHOLE_FILE).await?;
            in_time(self.sizes.give_notice(call.inode, call.thread())).await?;
            self.cx.deadlines.will_go_on(call.thread());
        }
        // The kernel goes on with a truncate after this error, and after no other.
        let name = take_supported_name(call, Errno::EOPNOTSUPP)?;
        let remove = async |caller: &_| {
            self.cx.filesystem.remove_extended_attribute(caller, call.inode, &name).await
        };
        self.change_extended(call, &name, remove).await?;
        call.reply(&())
    }

    /// The reply carries neither the new time of change, nor the mode that a list can change. A call
    /// that has failed may have changed them too.
    async fn change_extended(
        &self,
        call: &Call,
        name: &[u8],
        change: impl AsyncFn(&Credentials) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let outcome = self.cx.on_behalf_of(call, &[call.inode], change).await;
        if ListKind::named(name).is_some() {
            let now = Box::pin(self.cx.filesystem.protection(call.inode)).await;
            if !now.is_ok_and(|now| self.metadata.protections.borrow().is_in_place(now)) {
                self.metadata.protections.borrow_mut().require_install(call.inode);
            }
        }
        self.metadata.names.attributes_changed(call.inode);
        outcome
    }
}
