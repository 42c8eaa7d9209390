//! One incarnation of the file system, and the calls that wait for it.

use std::cell::Cell;
use std::rc::Rc;
use std::task;
use std::time::Duration;

use futures::FutureExt;
use glockworks_cluster::observer::{Actor, Errand, Observer};
use glockworks_fs::interface::{Deadline, Operations};
use glockworks_runtime::{Seat, Tasks, sleep};

use super::deadlines::{Deadlines, Timing};
use super::shares::Shares;
use crate::barriers::gateway::Gateway;
use crate::metadata::MetadataCache;

/// What every request is served with. It lasts as long as the incarnation.
pub struct Context<F> {
    pub filesystem: F,
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub observer: Rc<Observer>,
    pub deadlines: Rc<Deadlines>,
    pub shares: Shares,
    /// The calls that could not be answered at once.
    pub parked: Tasks,
    parked_count: Cell<usize>,
    pub closing: Cell<bool>,
}

impl<F: Operations> Context<F> {
    pub fn new(
        filesystem: F,
        metadata: Rc<MetadataCache>,
        deadlines: Rc<Deadlines>,
        observer: Rc<Observer>,
    ) -> Rc<Self> {
        let (shares, parked, parked_count, closing) = Default::default();
        Rc::new(Self {
            filesystem,
            gateway: Rc::clone(&metadata.gateway),
            metadata,
            observer,
            deadlines,
            shares,
            parked,
            parked_count,
            closing,
        })
    }

    pub async fn outwait_calls(&self) {
        while self.parked_count.get() > 0 {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// Most calls are answered from the node's caches, and never become a task.
    pub(crate) fn start(
        self: &Rc<Self>,
        call: Option<(Errand, Timing)>,
        work: impl Future<Output = ()> + 'static,
    ) {
        let (errand, mut timing) = call.unzip();
        let actor = errand.as_ref().map_or(Actor::Node, |errand| Actor::Call(errand.number));
        let deadline = timing.as_ref().map_or_else(Deadline::fresh, |it| it.deadline.clone());
        let mut work = deadline.governs(Box::pin(work));
        let seat = Seat::reserve();
        if actor
            .does(|| work.poll_unpin(&mut task::Context::from_waker(&seat.waker())))
            .is_pending()
        {
            let (this, listed) = (Rc::clone(self), errand.map(|it| self.observer.park(it)));
            timing.iter_mut().for_each(Timing::park);
            self.parked_count.update(|count| count + 1);
            self.parked.resume(seat, async move {
                actor.awaits(work).await;
                drop((listed, timing));
                this.parked_count.update(|count| count - 1);
            });
        }
    }
}
