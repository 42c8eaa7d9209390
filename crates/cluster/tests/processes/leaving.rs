//! Leaving, when the masters are far behind in reading, as they are when a whole farm unmounts.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use glockworks_cluster::{Environment, JoinError, slots_taken};
use glockworks_disk::Disk;
use glockworks_net::{Connection, FrameSink, Listener, NetError, Network, Sender, Service};
use glockworks_runtime::{Tasks, sleep};
use serde::ser::{Serialize, SerializeTuple, Serializer};

use crate::rig::*;

const STEP: Duration = Duration::from_millis(10);

/// Lets so many frames out of each connection in a [`STEP`].
struct Narrow {
    network: Rc<dyn Network>,
    frames: Rc<Cell<usize>>,
}

impl Network for Narrow {
    fn listen(&self, address: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError> {
        self.network.listen(address, service)
    }

    fn connect(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>> {
        let (connecting, frames) = (self.network.connect(address, service), self.frames.clone());
        Box::pin(async move {
            let Connection { sender, receiver, peer } = connecting.await?;
            let backlog = Backlog::default();
            let queue = Rc::clone(&backlog.queue);
            backlog.pump.spawn(async move {
                loop {
                    sleep(STEP).await;
                    let next = std::iter::from_fn(|| queue.borrow_mut().pop_front());
                    next.take(frames.get()).for_each(|frame| sender.send(&frame));
                }
            });
            Ok(Connection { sender: Sender::new(backlog), receiver, peer })
        })
    }
}

/// What is still here when it is dropped is lost, as when a process ends.
#[derive(Default)]
struct Backlog {
    queue: Rc<RefCell<VecDeque<Encoded>>>,
    pump: Tasks,
}

impl FrameSink for Backlog {
    fn send(&self, encode: &mut dyn FnMut(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        encode(&mut frame);
        self.queue.borrow_mut().push_back(Encoded(frame));
    }

    fn queued_bytes(&self) -> usize {
        self.queue.borrow().iter().map(|frame| frame.0.len()).sum()
    }

    fn reading(&self) -> Option<glockworks_net::Reading> {
        None
    }

    fn close(&self) {
        self.pump.stop();
    }
}

struct Encoded(Vec<u8>);

impl Serialize for Encoded {
    /// A tuple has no length in front of it, so the bytes go as they are.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut tuple = serializer.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

#[test]
fn a_member_stays_until_the_masters_have_read_that_it_is_leaving() {
    // Its releases take each master four seconds to read.
    leaves_cleanly_at(20);
}

#[test]
fn so_it_does_if_they_are_as_far_behind_as_when_a_thousand_leave() {
    leaves_cleanly_at(3);
}

fn leaves_cleanly_at(frames_in_a_step: usize) {
    run(async |rig| {
        let frames = Rc::new(Cell::new(usize::MAX));
        let network = Rc::new(Narrow { network: rig.network.clone(), frames: frames.clone() });
        let member = rig.join_with(Environment { network, ..rig.environment() }).await.unwrap();
        drop(join_all((0..24_000).map(|number| take(&member, number))).await);
        frames.set(frames_in_a_step);
        member.leave().await;
        assert!(!rig.view().await.unwrap().members.contains_key(&member.incarnation()));
    });
}

#[test]
fn a_copy_of_the_disk_from_the_middle_of_a_crowds_leaving_is_refused() {
    run(async |mut rig| {
        let frames = Rc::new(Cell::new(usize::MAX));
        let network = Rc::new(Narrow { network: rig.network.clone(), frames: frames.clone() });
        let elder = rig.join_with(Environment { network, ..rig.environment() }).await.unwrap();
        let crowd = rig.join_all(40).await;

        // The masters have yet to hear that it has left, so nobody advances the ledger in its place.
        frames.set(0);
        let process = Tasks::default();
        process.spawn(async move { elder.leave().await });
        while slots_taken(&*rig.medium.open(), rig.slots).await.unwrap() > crowd.len() {
            sleep(STEP).await;
        }
        let copy = rig.medium.fork();
        crowd[0].leave().await;
        rig.until_view(|view| !view.members.contains_key(&crowd[0].incarnation())).await;

        rig.medium = copy;
        let refusal = rig.join_with(rig.environment()).await.err();
        assert!(matches!(refusal, Some(JoinError::StaleDisk { .. })), "{refusal:?}");
    });
}

/// Over 256 that leave together do not raise the serial, so a copy can have the last serial and
/// still lack a leave, with that member's last changes.
#[test]
fn a_copy_of_the_disk_that_has_the_last_serial_but_lacks_a_leave_is_refused() {
    run(async |mut rig| {
        let (straggler, elder) = (rig.join().await, rig.join().await);
        let record = (64 << 10) + u64::from(straggler.slot()) * 512;
        let in_use = rig.medium.open().read(record, 512).await.unwrap();
        straggler.leave().await;
        elder.leave().await;

        let right = rig.medium.clone();
        rig.medium = right.fork();
        rig.medium.decay(record, &in_use);
        let refusal = rig.join_with(rig.environment()).await.err();
        assert!(matches!(refusal, Some(JoinError::MissedLeave { slot: 0 })), "{refusal:?}");
        rig.medium = right;
        rig.join().await;
    });
}
