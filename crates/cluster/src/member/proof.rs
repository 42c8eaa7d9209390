//! What a dead member's locks wait for if no agent cuts its machine's power.
//!
//! The end of its lease proves nothing about its kernel, which shows mapped pages and the ends of files
//! without asking. So the locks stay until one of these says that it shows none: the member's
//! sentry, a later member on its machine, its [`Neighbours`], or an operator. In return, a node whose lease has
//! merely lapsed need not hide the ends of its files.

use std::cell::Cell;
use std::future::pending;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_runtime::{now, sleep, timeout};

use super::turns::{RunOut, Turn};
use super::{Fencer, Member};
use crate::sentry::Asker;
use crate::timing::{LATE, PULSE};
use crate::{Duty, Era, Incarnation, MemberEntry, Origin, Remains};

const ASKING_PAUSE: Duration = Duration::from_millis(100);
/// After the first lease, a sentry is asked for this long at a time. A whole rack may be off.
const LATE_ASKING: Duration = Duration::from_millis(200);
const LATE_ASKING_PAUSE: Duration = Duration::from_secs(1);

/// Members whose leases are over for good.
#[derive(Clone, Debug)]
pub enum Former {
    Member(Incarnation, Origin),
    /// With the origins of the era's own members, who have cleaned up after themselves.
    AllOutside(Era, Vec<Origin>),
}

/// The cluster's mounts on this machine, dead or alive. Under `glockworks up` that is all of them.
pub trait Neighbours {
    /// Has them empty the kernel's cache, and says whether it shows nothing of theirs by now.
    fn are_clean(&self, whom: Former) -> LocalBoxFuture<'static, bool>;

    /// Whether a node of that name may still show what it had in an era other than this one.
    fn has_stranger(&self, name: &str, era: Era) -> LocalBoxFuture<'static, bool>;
}

impl Member {
    /// Whether its machine may keep some of its locks after its journal has been replayed.
    pub fn may_be_fenced_in_stages(&self) -> bool {
        self.core.life.candidate.origin.is_some()
            && self.core.life.view.borrow().watchdog_of(self.incarnation()).is_some()
    }
}

impl Fencer {
    /// Only a member with a sentry has pages in a kernel. One with no origin cannot give proof, and
    /// does not count on being asked for it.
    pub(super) fn needs_proof_from(&self, entry: &MemberEntry) -> bool {
        entry.sentry.is_some()
            && entry.origin.is_some()
            && !self.agent().is_some_and(|agent| agent.cuts_power())
    }

    /// Nothing says where the members of earlier eras ran, so an agent needs a list of all machines.
    pub(super) fn needs_proof_from_strangers(&self) -> bool {
        self.life.candidate.origin.is_some()
            && !self.agent().is_some_and(|it| it.cuts_power() && !it.machines().is_empty())
    }

    /// Not with our own sentry's port, which is kept for the wait that safety needs.
    pub(super) fn asker(&self) -> Asker {
        Asker { ip: self.life.candidate.address.ip(), sentry: None }
    }

    /// A farewell is proof, so where that is needed this asks for as long as anybody is waiting.
    pub(super) async fn listen_for_farewell(
        self: Rc<Self>,
        (victim, entry): (Incarnation, MemberEntry),
        turns: Weak<Cell<Option<Remains>>>,
    ) {
        let (Some(sentry), machine) = (entry.sentry, entry.address.ip()) else { return };
        let mut patience = entry.lease;
        let farewell = loop {
            if let Some(farewell) = sentry.hear_farewell(self.asker(), machine, patience).await {
                break farewell;
            }
            if turns.strong_count() == 0 || !self.needs_proof_from(&entry) {
                return;
            }
            patience = LATE_ASKING;
            sleep(LATE_ASKING_PAUSE).await;
        };
        turns.upgrade().inspect(|it| it.set(Some(farewell)));
        self.standing.duties.timeouts_end.borrow_mut().insert(victim, now());
        self.life.announce();
        // Until then another fencer may have to ask, about this member or a later one of its daemon.
        self.life
            .until(|| self.life.view.borrow().members.values().all(|it| it.sentry != entry.sentry))
            .await;
        sentry.dismiss(self.life.candidate.address.ip(), machine).await;
    }

    /// Call once its lease is over.
    pub(super) async fn await_proof_from(
        &self,
        turn: &Turn,
        (victim, entry): (Incarnation, &MemberEntry),
    ) -> Result<(), RunOut> {
        let origin = entry.origin.expect("no other member is asked for proof");
        let is_beside = |other: Option<Origin>| other.is_some_and(|it| it.boot == origin.boot);
        let own = self.life.candidate.origin;
        // The farm has only this machine, and that has been booted since.
        if entry.address.ip().is_loopback() && own.is_some() && !is_beside(own) {
            return Ok(());
        }
        let may_another_ask = || {
            self.life
                .view()
                .live()
                .any(|(id, it)| id != self.life.incarnation && is_beside(it.origin))
        };
        let whom = is_beside(own).then_some(|| Former::Member(victim, origin));
        let mut proof = std::pin::pin!(self.await_proof(turn.duty, whom));
        while timeout(PULSE, &mut proof).await.is_err() {
            if self.has_run_out(turn) && may_another_ask() {
                return Err(RunOut("it found no proof that the old pages are gone".into()));
            }
        }
        Ok(())
    }

    /// Call once their leases are over.
    pub(super) async fn await_proof_from_strangers(&self) {
        let are_all_here = self.agent().is_none() && self.life.candidate.address.ip().is_loopback();
        let whom = || {
            let view = self.life.view.borrow();
            Former::AllOutside(view.era, view.members.values().filter_map(|it| it.origin).collect())
        };
        self.await_proof(Duty::Sweep, are_all_here.then_some(whom)).await;
    }

    async fn await_proof(&self, duty: Duty, neighbours: Option<impl Fn() -> Former>) {
        let ask = async {
            let Some((all, whom)) = self.life.environment.neighbours.as_ref().zip(neighbours)
            else {
                return pending().await;
            };
            while !all.are_clean(whom()).await {
                sleep(ASKING_PAUSE).await;
            }
        };
        let complain = async {
            sleep(LATE).await;
            tracing::error!(?duty, "locks wait for proof; `glockworks status` says what to do");
            pending().await
        };
        tokio::select! {
            biased;
            () = self.life.until(|| self.life.view.borrow().course_of(duty).has_proof) => {}
            () = ask => {}
            () = complain => {}
        }
    }
}
