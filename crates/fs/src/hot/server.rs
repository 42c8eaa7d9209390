//! The host's side: doing other nodes' work, and answering only with what its crash cannot undo.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deferral, Incarnation, Kind, Mode, Request, Tenure, Wait};
use glockworks_runtime::{Instant, now, sleep};

use super::appends::{Follower, Part, offsets_before};
use super::sizes::Racer;
use super::{Answer, Hosts, Site, Work};
use crate::coherence::InodeState;
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::peers::messages::Call;
use crate::peers::watchers::Whom;
use crate::setback::{Attempt, Setback};
use crate::signal::Pass;

/// Well short of the time for which a caller waits for an answer.
const LONGEST_HANDOVER: Duration = Duration::from_secs(2);
const HANDOVER_POLL: Duration = Duration::from_millis(1);

impl Hosts {
    pub(crate) async fn serve(
        self: &Rc<Self>,
        caller: Incarnation,
        call: &Call<Work>,
    ) -> Attempt<Answer> {
        let Call { inode, tenure, until, ref work } = *call;
        work.vet()?;
        let state = self.locks.inodes.get(inode).ok_or(Setback::NotHost)?;
        let Some(deferred) = state.deferred().filter(|it| it.tenure.get() == Some(tenure)) else {
            self.outwait_handover(inode, tenure).await;
            return Err(Setback::NotHost);
        };
        let (until, mut followers) = (Instant::from_nanoseconds(until), Vec::new());
        match deferred.gathering.join(caller, until, work) {
            Part::Alone => {}
            Part::Leader => {
                let (storage, watchers) = (&self.node.storage, self.sizes.watchers(&state));
                followers =
                    deferred.gathering.gather(storage, &deferred.appending, &watchers).await;
            }
            Part::Follower(placed) => {
                if let Ok((answer, commit)) = placed.await {
                    self.node.storage.commit_through(commit).await?;
                    self.node.confirm_lease().await;
                    return Ok(answer);
                }
            }
        }
        // Pages may be locked only under the inode's lock.
        let request = Request::new(Mode::Shared, Wait::Try).with_deferral(Deferral::Accept);
        let _held = match work.locks_pages() {
            true => {
                Some(self.locks.acquire_inode(inode, request).await.map_err(|_| Setback::NotHost)?)
            }
            false => None,
        };
        Box::pin(self.host(&state, tenure, (caller, Some(until)), (None, followers), work)).await
    }

    /// A caller that is refused for long queues for the host lock itself. If all did so during one
    /// slow handover, each would cause another, and no host would stay for long enough to serve.
    async fn outwait_handover(&self, inode: InodeId, tenure: Tenure) {
        let (lock, began) = (lock_of(Kind::Host, inode), now());
        while self.node.member.tenure(lock) == Some(tenure)
            && self.node.member.is_called_back(lock)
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
        if deferred.activity.has_cooled(caller, work.kind_of_use()) {
            self.end_deferral(state, &deferred.activity);
        }
        let site = Site::hosted(self, state, &deferred, tenure, (caller, until), stay);
        let outcome = async {
            site.collect_tails(&deferred, tenure).await?;
            site.update_keepers((&deferred, tenure), work, &followers).await?;
            site.followers.set(followers);
            site.execute(work).await
        };
        let outcome = outcome.await;
        let (shown, followers) = (site.size_shown.take(), site.followers.take());
        site.leave();
        let grown = shown.as_ref().filter(|_| work.may_grow_file());
        let racer =
            grown.map(|(watchers, size)| Racer::new(&self.sizes, state.id, watchers, *size));
        let untold = || shown.as_ref().filter(|(all, size)| all.are_behind(*size, Whom::Readers));
        let (mut appended, mut may_be_early) = (Vec::new(), false);
        if let (Some((watchers, size)), Work::Append { data, .. }, &Ok(Answer::Offset(offset))) =
            (&shown, work, &outcome)
        {
            let others = followers.iter().rev().zip(offsets_before(offset, &followers));
            appended.push((caller, offset..offset + data.len() as u64));
            appended.extend(others.map(|(it, at)| (it.caller, at..at + it.data.len() as u64)));
            let now = now();
            appended.iter().for_each(|(by, bytes)| watchers.note_append(*by, bytes, now));
            if appended[0].1.end == *size {
                site.add_to_tail(&deferred, (work, offset), &followers);
                may_be_early = untold().is_none();
            }
        }
        let (storage, commit) = (&self.node.storage, site.rests_on.get());
        let commit_for = |(sender, bytes): &(Incarnation, Range<u64>)| {
            let is_early = may_be_early && site.admit_early(&deferred, *sender, bytes.end);
            if is_early { 0 } else { commit }
        };
        let commits = Vec::from_iter(appended.iter().map(commit_for));
        if commits.contains(&commit) {
            deferred.gathering.note_wait(commit, storage);
            // Before level 16 a reader that opens during the wait is given the old size, and must be told afterwards.
            may_be_early &= self.sizes.tells_first();
        }
        // Every other answer waits, an error too. So does a layout whose size the watchers are to be told.
        let is_borne = outcome.as_ref().is_ok_and(Answer::is_borne_by_the_disk);
        if !(may_be_early || is_borne && untold().is_none()) {
            storage.commit_through(commit).await?;
        }
        if let Some((watchers, size)) = untold() {
            self.sizes.tell_watchers(state.id, watchers, *size, Whom::Readers).await;
        }
        let answer = |(to, bytes): &(Incarnation, Range<u64>)| match site.lend_tail(*to, bytes.end)
        {
            Some(tail) => Answer::EarlyOffset(bytes.start, tail),
            None => Answer::Offset(bytes.start),
        };
        // A host that was fenced unawares would answer from a cache that others have moved past.
        self.node.confirm_lease().await;
        for (follower, (placed, &commit)) in
            followers.into_iter().zip(appended.iter().zip(&commits).rev())
        {
            let answer = if commit == 0 { answer(placed) } else { Answer::Offset(placed.1.start) };
            let _node_has_ended = follower.placed.send((answer, commit));
        }
        if let Some(&own) = commits.first() {
            storage.commit_through(own).await?;
        }
        if let Some(racer) = racer {
            racer.finish(deferred.gathering.has_leader()).await?;
            self.node.confirm_lease().await;
        }
        appended.first().map_or(outcome, |own| Ok(answer(own)))
    }
}
