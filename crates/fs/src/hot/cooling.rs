//! Noticing that an inode is no longer hot. Its master cannot, because it sees none of the work.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_cluster::rivalry::{HOT_WINDOW, Rivalry, Use};
use glockworks_cluster::{Deferral, Incarnation, Mode};
use glockworks_runtime::{Instant, now};

use super::Hosts;
use crate::coherence::InodeState;
use crate::node::patient;
use crate::peers::messages::Message;

/// An inode that is hardly used costs nothing as it is, and ending its deferral calls every node.
const COOL_AFTER_CALLS: u32 = 64;

pub(super) struct Activity {
    rivalry: Cell<Rivalry>,
    /// When a call last had a rival, and how many have followed.
    calm: Cell<(Instant, u32)>,
    /// The latest caller, and when another was last followed by it.
    lone: Cell<Option<(Incarnation, Instant)>>,
}

impl Activity {
    pub(super) fn new() -> Self {
        Self { rivalry: Cell::default(), calm: Cell::new((now(), 0)), lone: Cell::default() }
    }

    /// For a change that needs the inode hosted, however few nodes use it.
    pub(super) fn note_shared_use(&self) {
        self.calm.set((now(), 0));
    }

    /// Notes one call. True if caching would now serve better than hosting.
    pub(super) fn has_cooled(&self, caller: Incarnation, kind: Use) -> bool {
        let (mut rivalry, (since, calls)) = (self.rivalry.get(), self.calm.get());
        let has_a_rival = rivalry.note(caller, kind);
        self.rivalry.set(rivalry);
        self.lone.update(|lone| lone.filter(|it| it.0 == caller).or_else(|| Some((caller, now()))));
        let has_cooled = !has_a_rival && (calls >= COOL_AFTER_CALLS && since.elapsed() >= HOT_WINDOW || calls >= 1024 && kind == Use::Read && super::pages::x("COOL"));
        self.calm.set(if has_a_rival || has_cooled { (now(), 0) } else { (since, calls + 1) });
        has_cooled
    }
}

impl Hosts {
    /// Stores to a mapping make no calls. If they go on beside another node's, the next would only make
    /// the file hot again, at the cost of all its pages.
    pub(super) fn end_deferral(self: &Rc<Self>, state: &InodeState, activity: &Activity) {
        let lone = activity.lone.get().filter(|it| it.1.elapsed() >= HOT_WINDOW).map(|it| it.0);
        let storers = self.sizes.watchers(state).storers.borrow().clone();
        let storers = storers.into_iter().filter(move |&(it, word)| word > 0 && Some(it) != lone);
        let (this, inode) = (Rc::clone(self), state.id);
        self.node.tasks.spawn(async move {
            let ask = async |(to, _)| match to == this.node.member.incarnation() {
                true => this.locks.upper.may_store(inode),
                false => {
                    this.peers.tell(to, inode, Message::ReportStores(inode)).await == Some(true)
                }
            };
            if join_all(storers.map(ask)).await.contains(&true) {
                return;
            }
            let request = patient(Mode::Shared).with_deferral(Deferral::Cool);
            drop(this.locks.acquire_inode(inode, request).await);
        });
    }
}
