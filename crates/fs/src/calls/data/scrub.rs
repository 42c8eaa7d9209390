//! A step of a [scrub](crate::scrub): the locks that it needs.

use std::rc::Rc;

use glockworks_cluster::Mode;
use glockworks_net::LEVEL_OF_0_7;

use super::Data;
use crate::access::{Credentials, Rights};
use crate::hot::{Work, answer};
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::scrub::Scrubbed;
use crate::setback::Attempt;
use crate::volume::Owner;

impl Data {
    pub(crate) async fn scrub(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        offset: u64,
    ) -> Attempt<Scrubbed> {
        // A host of an earlier release could not do it.
        if self.node.member.view().level < LEVEL_OF_0_7 {
            return Err(Error::NoSuchAttribute.into());
        }
        let step = async |mode| {
            let held = self.locks.lock(inode, mode).await?;
            self.calls
                .check(caller, &held, |caller, file| caller.may_access(file, Rights::READ))
                .await?;
            let work = Work::Scrub { from: offset / PAGE_BYTES, may_fill: mode == Mode::Exclusive };
            Attempt::Ok(answer!(Scrubbed, self.hosts.perform(&held, work).await?))
        };
        // Most files have all their sums, and their readers need not be disturbed.
        let mut found = step(Mode::Shared).await?;
        if found.unsummed_bytes > 0
            && self.node.has_checksums()
            && self.node.settings.snapshot_time.is_none()
        {
            found = step(Mode::Exclusive).await?;
            self.node.storage.commit(Owner::Inode(inode)).await?;
        }
        if let Some(bytes) = found.damaged.first() {
            self.node.report_damaged_data(inode, bytes.start);
        }
        Ok(found)
    }
}
