//! A message that no connection can carry.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_cluster::Environment;
use glockworks_net::{Connection, Listener, MAX_FRAME_BYTES, NetError, Network, Service};
use glockworks_runtime::timeout;

use crate::rig::*;

/// Once armed, it begins each connection to a master with too long a message.
struct Wordy {
    network: Rc<dyn Network>,
    is_armed: Rc<Cell<bool>>,
}

impl Network for Wordy {
    fn listen(&self, address: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError> {
        self.network.listen(address, service)
    }

    fn connect(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>> {
        let (connecting, is_armed) = (self.network.connect(address, service), self.is_armed.get());
        Box::pin(async move {
            let connection = connecting.await?;
            if is_armed && service == Service::Locks {
                connection.sender.send(&"x".repeat(MAX_FRAME_BYTES));
            }
            Ok(connection)
        })
    }
}

#[test]
fn a_member_that_cannot_say_something_gives_up_and_does_not_try_for_ever() {
    run(async |mut rig| {
        let is_armed = Rc::new(Cell::new(false));
        let network = Rc::new(Wordy { network: rig.network.clone(), is_armed: is_armed.clone() });
        let wordy = rig.join_with(Environment { network, ..rig.environment() }).await.unwrap();
        let other = rig.join().await;
        drop(take(&wordy, 1).await);

        is_armed.set(true);
        rig.start_master();
        timeout(Duration::from_secs(10), wordy.fenced()).await.expect("it is still trying");
        assert!(wordy.end_reason().unwrap().contains("cannot be sent"));
        drop(take(&other, 1).await);
    });
}
