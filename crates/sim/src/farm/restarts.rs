//! `glockworks restart`, as a simulated node's daemon meets it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{LocalBoxFuture, ready};
use glockworks_cluster::Estate;
use glockworks_mount::Successor;
use tokio::sync::Notify;

use crate::devices::Host;
use crate::world::{ProcessId, world};

#[derive(Default)]
pub struct Restarts {
    orders: RefCell<BTreeMap<Host, oneshot::Sender<Result<(), String>>>>,
    ordered: Notify,
    pub(super) estates: RefCell<BTreeMap<ProcessId, Estate>>,
    /// How long a new daemon takes to start.
    pub gap: Cell<Duration>,
}

impl Restarts {
    /// Ends when the daemon has refused, or has left the cluster. Its heir joins a [`Self::gap`] later.
    pub async fn order(&self, host: Host) -> Result<(), String> {
        let (answer, answered) = oneshot::channel();
        self.orders.borrow_mut().insert(host, answer);
        self.ordered.notify_waiters();
        answered.await.expect("one order is given at a time")
    }

    pub fn successor_on(self: &Rc<Self>, host: Host) -> Rc<dyn Successor> {
        Rc::new(Orders(Rc::clone(self), host))
    }

    pub async fn note_estate(&self, host: Host, estate: Estate) {
        self.estates.borrow_mut().insert(world().current_process(), estate);
        world().count("restarts", 1);
        self.answer(host, Ok(()));
        world().sleep(self.gap.get()).await;
    }

    fn answer(&self, host: Host, answer: Result<(), String>) {
        self.orders.borrow_mut().remove(&host).map(|operator| operator.send(answer));
    }
}

struct Orders(Rc<Restarts>, Host);

impl Successor for Orders {
    fn wanted(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {
            while !self.0.orders.borrow().contains_key(&self.1) {
                self.0.ordered.notified().await;
            }
        })
    }

    fn rehearse(&self, _: Vec<u8>) -> LocalBoxFuture<'_, Result<(), String>> {
        ready(Ok(())).boxed_local()
    }

    fn can_end_all_threads(&self) -> bool {
        true
    }

    fn refuse(&self, why: &str) {
        self.0.answer(self.1, Err(why.into()));
    }
}
