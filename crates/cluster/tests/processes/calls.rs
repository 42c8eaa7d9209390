use std::future::{pending, ready};
use std::net::SocketAddr;
use std::rc::Rc;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, join_all};
use glockworks_cluster::*;
use glockworks_net::{Connection, Listener, MAX_FRAME_BYTES, NetError, Network, Service};

use crate::rig::*;

fn echo(member: &Member) {
    member.serve(Rc::new(|_, request| Box::pin(ready(request))));
}

async fn many_calls_get_their_own_answers(caller: &Member, callee: &Member) {
    let bodies = || (0..200u8).map(|number| Bytes::from(vec![number; 1000]));
    let calls = join_all(bodies().map(|body| caller.call(callee.incarnation(), body)));
    echo(callee);
    assert_eq!(calls.await, bodies().map(Ok).collect::<Vec<_>>());
}

#[test]
fn calls_wait_for_the_handler_and_an_oversized_one_harms_no_other() {
    run(async |rig| {
        let (callee, caller) = (rig.join().await, rig.join().await);
        let huge = caller.call(callee.incarnation(), vec![0; MAX_FRAME_BYTES].into());
        assert_eq!(huge.await, Err(CallError::TooLarge));
        many_calls_get_their_own_answers(&caller, &callee).await;
    });
}

#[test]
fn a_call_fails_when_its_peer_dies() {
    run(async |rig| {
        let (callee, caller) = (rig.join().await, rig.join().await);
        let peer = callee.incarnation();
        callee.serve(Rc::new(|_, _| Box::pin(pending())));
        let call = caller.call(peer, Bytes::new());
        drop(callee);
        assert!(matches!(call.await, Err(CallError::Broken | CallError::PeerGone)));
        while caller.call(peer, Bytes::new()).await != Err(CallError::PeerGone) {}
        assert!(!caller.is_member(peer));
    });
}

/// Drops every attempt to reach another member.
struct NoPeers(Rc<dyn Network>);

impl Network for NoPeers {
    fn listen(&self, address: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError> {
        self.0.listen(address, service)
    }

    fn connect(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>> {
        if service == Service::Calls {
            Box::pin(pending())
        } else {
            self.0.connect(address, service)
        }
    }
}

#[test]
fn calls_go_through_a_master_when_the_direct_link_is_cut() {
    run(async |rig| {
        let callee = rig.join().await;
        let network = Rc::new(NoPeers(Rc::clone(&rig.network)));
        let caller = rig.join_with(Environment { network, ..rig.environment() }).await.unwrap();
        many_calls_get_their_own_answers(&caller, &callee).await;
    });
}
