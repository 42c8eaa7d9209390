//! The commonest requests that cannot have to wait. They get no future and no deadline.
//!
//! Each answer here is the one that the request's handler would give. In any doubt, that decides.

use std::time::Duration;

use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{Attributes, Operations};
use zerocopy::IntoBytes;

use super::Session;
use crate::callers::call::Call;
use crate::fuse::abi::{GetAttributesIn, opcode};
use crate::fuse::inodes::attributes_out;

impl<F: Operations> Session<F> {
    /// Returns whether it has answered.
    pub(super) fn answer_quickly(&self, call: &mut Call) -> bool {
        let is_plain = |handle| self.handles.borrow().closes_at_once(handle);
        let mut shown = None;
        match call.request.header.opcode {
            opcode::FLUSH
                if let Ok(handle) = call.request.peek()
                    && is_plain(handle) =>
            {
                self.collect_losses();
                if self.handles.borrow().check_on_closing(handle).is_err() {
                    return false;
                }
            }
            opcode::RELEASE
                if let Ok(handle) = call.request.peek()
                    && is_plain(handle)
                    && !self.cache.protections.borrow().may_lack_a_name(call.inode) =>
            {
                self.drop_handle(handle);
                if !self.handles.borrow().is_open(call.inode) {
                    self.cache.ends().forget(call.inode);
                }
            }
            opcode::GETATTR if let Some(outline) = self.outline_for_a_check(call) => {
                self.note_visit(call, call.inode);
                self.drop_reply_if_count_is_falling(call.inode);
                shown = Some(attributes_out(self.show(&outline), Duration::ZERO));
            }
            _ => return false,
        }
        call.deliver(shown.as_slice().as_bytes(), &[]);
        self.cache.callers.note_answer(call.thread());
        self.deadlines.note_quick_answer(&call.request, call.inode.0);
        true
    }

    /// For a check of a hot inode's permissions that nothing holds back.
    fn outline_for_a_check(&self, call: &Call) -> Option<Attributes> {
        let (inode, names, header) = (call.inode, &self.cache.names, call.request.header);
        let directory = self.filesystem.outline(inode);
        let outline = directory.or_else(|| self.filesystem.outline_of_file(inode))?;
        if !call.request.peek().is_ok_and(|it: GetAttributesIn| it.handle == 0)
            || self.may_be_starting_over(call)
            || self.has_refusal_for(call)
            || names.guard_of(inode, call.thread()).is_some()
            || names.lapsed_in(inode).is_some()
        {
            return None;
        }
        let protection = (&outline).into();
        let will_do = match directory {
            None => self.cache.admit_check(&outline, call.thread()),
            Some(_) => {
                outline.links > 0
                    && outline.mode & libc::S_ISVTX == 0
                    && self.cache.protections.borrow().is_in_place(protection)
                    && Credentials::new(header.user, header.group)
                        .may_change_names(&protection.into())
                        .is_ok()
                    && !self.is_misplaced(&outline)
                    && !names.moves.borrow().is_closed(inode)
                    && call.is_seen_to_check_permission()
            }
        };
        will_do.then_some(outline)
    }
}
