//! The host's side: doing other nodes' work, and answering only with what no crash can undo.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_cluster::{Deferral, Incarnation, Kind, Mode, Request, Tenure, Wait};
use glockworks_runtime::{Instant, now, sleep, yield_now};
use serde::Serialize;

use super::appends::{Follower, Part, offsets_before, release};
use super::work::{Call, Message, Reply};
use super::{Answer, Site, Work};
use crate::coherence::watchers::Racer;
use crate::coherence::{InodeState, lock_of};
use crate::interface::{Error, InodeId};
use crate::node::Node;
use crate::peers::watchers::Whom;
use crate::setback::{Attempt, Setback};
use crate::signal::Pass;
use crate::volume::Owner;

/// Well short of the time for which a caller waits for an answer.
const LONGEST_HANDOVER: Duration = Duration::from_secs(2);
const HANDOVER_POLL: Duration = Duration::from_millis(1);

fn encode(answer: &impl Serialize) -> Bytes {
    postcard::to_stdvec(answer).expect("an answer can always be encoded").into()
}

impl Node {
    pub(crate) fn start_serving(self: &Rc<Self>) {
        let node = Rc::downgrade(self);
        self.member.serve(Rc::new(move |caller, request: Bytes| {
            let node = node.upgrade();
            async move {
                let reply: Reply = match (node, postcard::from_bytes::<Message<Work>>(&request)) {
                    (Some(node), Ok(message)) if !message.is_well_formed(&node.geometry) => {
                        Err(Error::Invalid.into())
                    }
                    (Some(node), Ok(Message::Call(call))) => node.serve(caller, &call).await,
                    (Some(node), Ok(Message::Moving { from, to })) => {
                        let receipt = node.upper.directory_will_move(from, to);
                        return postcard::to_stdvec(&receipt).unwrap_or_default().into();
                    }
                    (Some(node), Ok(Message::HeardInTime { directory, receipt })) => {
                        node.follow_move(directory, receipt).await;
                        return Bytes::new();
                    }
                    (Some(node), Ok(Message::Removing(directory))) => {
                        node.upper.directory_may_be_removed(directory);
                        return Bytes::new();
                    }
                    (Some(node), Ok(Message::Removed(directory))) => {
                        node.hear_of_removal(directory).await;
                        return Bytes::new();
                    }
                    (Some(node), Ok(Message::ProtectionChanged(inode))) => {
                        node.give_up_if_hung(node.upper.renew_protection(inode)).await;
                        return Bytes::new();
                    }
                    (Some(node), Ok(Message::Grown(growth))) => {
                        return encode(&node.follow_growth(caller, growth).await);
                    }
                    (Some(node), Ok(Message::Unwatched { inode, tenure, number })) => {
                        node.hear_of_close((caller, number), inode, tenure);
                        return Bytes::new();
                    }
                    (Some(node), Ok(Message::Shrunk(inode))) => {
                        node.upper.review_size(inode).await;
                        return encode(&node.upper.is_watching(inode));
                    }
                    (Some(node), Ok(Message::SendStores(inode))) => {
                        return encode(&node.send_stores(inode).await);
                    }
                    (Some(node), Ok(Message::ReportCloses(target))) => {
                        node.report_closes(target).await;
                        return Bytes::new();
                    }
                    (Some(node), Ok(Message::Count(orphans))) => {
                        return encode(&node.answer_census(orphans).await);
                    }
                    (Some(node), Ok(Message::Recall(recall))) => {
                        return encode(&Box::pin(node.claims.recaller.answer(&node, recall)).await);
                    }
                    (None, _) => Err(Setback::NotHost),
                    (_, Err(_)) => Err(Error::Invalid.into()),
                };
                // The host's own trouble is not the caller's, and the work may be half committed.
                // An empty reply leaves it in doubt, so the caller tries again with the next host.
                if let Err(Setback::Failed(Error::Fenced | Error::Unavailable(_))) = reply {
                    return Bytes::new();
                }
                encode(&(reply, now().as_nanoseconds()))
            }
            .boxed_local()
        }));
    }

    async fn serve(self: &Rc<Self>, caller: Incarnation, call: &Call<Work>) -> Attempt<Answer> {
        let Call { inode, tenure, until, ref work } = *call;
        work.vet()?;
        let state = self.inodes.get(inode).ok_or(Setback::NotHost)?;
        let Some(deferred) = state.deferred().filter(|it| it.tenure.get() == Some(tenure)) else {
            self.outwait_handover(inode, tenure).await;
            return Err(Setback::NotHost);
        };
        let (until, mut followers) = (Instant::from_nanoseconds(until), Vec::new());
        match deferred.gathering.join(caller, until, work) {
            Part::Alone => {}
            Part::Leader => {
                let _fenced = self.storage.commit(Owner::Inode(inode)).await;
                yield_now().await;
                followers = deferred.gathering.take();
            }
            Part::Follower(placed) => {
                if let Ok(offset) = placed.await {
                    return Ok(Answer::Offset(offset));
                }
            }
        }
        // Pages may be locked only under the inode's lock.
        let request = Request::new(Mode::Shared, Wait::Try).with_deferral(Deferral::Accept);
        let _held = match work.locks_pages() {
            true => Some(self.acquire_inode(inode, request).await.map_err(|_| Setback::NotHost)?),
            false => None,
        };
        self.host(&state, tenure, (caller, Some(until)), (None, followers), work).await
    }

    /// A caller that is refused for long queues for the host lock itself. If all did so during one
    /// slow handover, each would cause another, and no host would stay for long enough to serve.
    async fn outwait_handover(&self, inode: InodeId, tenure: Tenure) {
        let (lock, began) = (lock_of(Kind::Host, inode), now());
        while self.member.tenure(lock) == Some(tenure)
            && self.member.is_called_back(lock)
            && began.elapsed() < LONGEST_HANDOVER
        {
            sleep(HANDOVER_POLL).await;
        }
    }

    pub(super) async fn host(
        self: &Rc<Self>,
        state: &InodeState,
        tenure: Tenure,
        (caller, until): (Incarnation, Option<Instant>),
        (stay, followers): (Option<Pass>, Vec<Follower>),
        work: &Work,
    ) -> Attempt<Answer> {
        let deferred = state.deferred().ok_or(Setback::NotHost)?;
        if !followers.is_empty() {
            deferred.activity.note_shared_use();
        }
        // Ending the deferral would wait for an appender that has been left behind.
        if deferred.activity.has_cooled(caller, work.kind_of_use())
            && !self.watchers(state).has_overdue()
        {
            self.end_deferral(state.id);
        }
        let site = Site::hosted(self, state, &deferred, tenure, (caller, until), stay);
        site.followers.set(followers);
        let outcome = site.execute(work).await;
        let (shown, followers) = (site.size_shown.take(), site.followers.take());
        drop(site);
        if let (Some((watchers, _)), Work::Append { data, .. }, Ok(Answer::Offset(offset))) =
            (&shown, work, &outcome)
        {
            let now = now();
            watchers.note_append(caller, offset + data.len() as u64, now);
            for (it, offset) in followers.iter().rev().zip(offsets_before(*offset, &followers)) {
                watchers.note_append(it.caller, offset + it.data.len() as u64, now);
            }
        }
        let grown = shown.as_ref().filter(|_| work.may_grow_file());
        let racer = grown.map(|(watchers, size)| Racer::new(self, state.id, watchers, *size));
        let untold = || shown.as_ref().filter(|(all, size)| all.are_behind(*size, Whom::Readers));
        // A layout is of the present size, but is otherwise committed only as far as its pages go.
        if work.is_answered_after_a_commit()
            || matches!(work, Work::Locate(_) | Work::MayStore(_)) && untold().is_some()
        {
            self.storage.commit(Owner::Inode(state.id)).await?;
        }
        if let Some((watchers, size)) = untold() {
            self.tell_watchers(state.id, watchers, *size, Whom::Readers).await;
        }
        if let Ok(Answer::Offset(offset)) = outcome {
            self.confirm_lease().await;
            release(followers, offset);
        }
        if let Some(racer) = racer {
            racer.finish(deferred.gathering.has_leader()).await;
        }
        // A host that was fenced unawares would answer from a cache that others have moved past.
        self.confirm_lease().await;
        outcome
    }
}
