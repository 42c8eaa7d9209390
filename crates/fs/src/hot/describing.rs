//! Learning an inode's attributes, from the cache or from its host.

use std::rc::Rc;

use super::{Hosts, Work, answer};
use crate::coherence::InodeState;
use crate::interface::Attributes;
use crate::setback::Attempt;
use crate::volume::View;

impl Hosts {
    pub(crate) async fn describe(self: &Rc<Self>, state: &InodeState) -> Attempt<Attributes> {
        self.describe_by(state, Work::Describe).await
    }

    /// As [`Self::describe`], for a caller that does not need a hot directory's times.
    pub(crate) async fn sketch(self: &Rc<Self>, state: &InodeState) -> Attempt<Attributes> {
        self.describe_by(state, Work::Outline).await
    }

    async fn describe_by(self: &Rc<Self>, state: &InodeState, work: Work) -> Attempt<Attributes> {
        let expected = state.deferred().map_or(0, |it| it.last_seen.expected_size());
        let mut attributes = answer!(Description, self.perform(state, work).await?);
        if let Some(deferred) = state.deferred() {
            deferred.described_at.set(glockworks_runtime::now());
            let seen = deferred.last_seen.note(attributes);
            // A description waits for the outcome of every size that was told before it was asked for.
            deferred.last_seen.doubt(expected);
            // A host does make a directory smaller.
            if seen.mode & libc::S_IFMT == libc::S_IFREG {
                attributes = seen;
            }
        }
        Ok(attributes)
    }

    /// It is the present one, unless the inode is deferred.
    pub(crate) async fn size_in_this_tenure(self: &Rc<Self>, state: &InodeState) -> Attempt<u64> {
        Ok(match state.deferred().map(|deferred| deferred.last_seen.get()) {
            Some(Some(seen)) => seen.size,
            Some(None) => Box::pin(self.describe(state)).await?.size,
            None => self.node.inspect(View::Current, |at| at.inode(state.id)).await?.bytes(),
        })
    }
}
