//! Every decoder of this crate, and a real master with members that say anything at all.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use glockworks_fuzz::{Fuzzer, decoder, run};
use glockworks_lock::Incarnation;
use glockworks_net::{Connection, Listener, NetError, Network, Service, TcpNetwork, Transport};
use glockworks_runtime::{block_on, sleep};

use crate::protocol::{CallFrame, CallOpening, Opening, Pulse, ToMaster, ToMember, Wish};
use crate::view::Update;
use crate::{MasterReport, MasterSettings, MemoryStore, View, read_view, run_master};

const CASES: u64 = 20_000;

macro_rules! decoders {
    ($($test:ident: $message:ty),* $(,)?) => {$(
        #[test]
        fn $test() {
            decoder::<$message>(CASES);
        }
    )*};
}

decoders! {
    openings: Opening,
    messages_to_masters: ToMaster,
    messages_to_members: ToMember,
    call_openings: CallOpening,
    call_frames: CallFrame,
    master_reports: MasterReport,
    views: View,
    ledger_records: crate::ledger::Record,
}

/// A master probes its members' addresses, and these are made up, so it may only listen.
struct Inbound(TcpNetwork);

impl Network for Inbound {
    fn listen(&self, address: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError> {
        self.0.listen(address, service)
    }

    fn connect(
        &self,
        address: SocketAddr,
        _: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>> {
        let source = std::io::ErrorKind::ConnectionRefused.into();
        Box::pin(std::future::ready(Err(NetError::Connect { address, source })))
    }
}

#[test]
fn a_running_master() {
    run(20, 64 << 20, |fuzzer| {
        block_on(async {
            let transport = Transport { cluster_id: 1, source: None, tls: None };
            let inbound = Rc::new(Inbound(TcpNetwork::new(transport.clone())));
            let (network, store) = (TcpNetwork::new(transport), MemoryStore::default());
            let address = ([127, 0, 0, 1], 0).into();
            let settings = MasterSettings {
                name: "m".into(),
                address,
                locks: Default::default(),
                timing: Default::default(),
            };
            tokio::select! {
                biased;
                stopped = run_master(inbound, Rc::new(store.clone()), settings) => {
                    panic!("{stopped:?}");
                }
                () = pester(fuzzer, &network, &store) => {}
            }
        });
    });
}

/// Ends only if the master still answers.
async fn pester(fuzzer: &mut Fuzzer, network: &dyn Network, store: &MemoryStore) {
    let (mut view, master, address) = loop {
        let view = read_view(store).await.unwrap();
        match view.as_ref().and_then(|view| view.masters.first_key_value()) {
            Some((&id, entry)) => break (view.clone().unwrap(), id, entry.address),
            None => sleep(Duration::from_millis(1)).await,
        }
    };
    let mut members: Vec<Connection> = Vec::new();
    for _ in 0..10 {
        let connection = network.connect(address, Service::Locks).await.unwrap();
        let member = Incarnation(fuzzer.below(4) as u64);
        fuzzer.known = vec![view.era.0, view.epoch, master.0];
        let candidate = fuzzer.invent();
        connection.sender.send(&match fuzzer.one_in(8) {
            true => fuzzer.invent(),
            false => Opening::Member {
                to: master,
                member,
                candidate,
                view: view.mark(),
                is_on_trial: fuzzer.one_in(4),
            },
        });
        members.push(connection);
        for _ in 0..50 {
            let message = invent_message(fuzzer, &view);
            fuzzer.pick(&members).sender.send(&message);
        }
        sleep(Duration::from_millis(10)).await;
        view = read_view(store).await.unwrap().unwrap();
    }
    let mut inspector = network.connect(address, Service::Locks).await.unwrap();
    inspector.sender.send(&Opening::Inspect { lock_limit: usize::MAX });
    inspector.receiver.receive::<MasterReport>().await.unwrap();
}

fn invent_message(fuzzer: &mut Fuzzer, view: &View) -> ToMaster {
    match fuzzer.below(32) {
        0 => ToMaster::View(Update::Steps { from: view.mark(), steps: fuzzer.invent() }),
        1..8 => ToMaster::Pulse(Pulse { epoch: view.epoch, wish: Wish::Join, ..fuzzer.invent() }),
        _ => fuzzer.invent(),
    }
}
