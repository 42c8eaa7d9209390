//! A real master and real members, in one process, for the record locks.

use std::error::Error;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, ok};
use glockworks_cluster::{
    Environment, MasterSettings, Member, MemberSettings, MemoryStore, Recovery, run_master,
};
use glockworks_disk::{Disk, MemoryMedium};
use glockworks_net::{TcpNetwork, Transport};
use glockworks_runtime::spawn;

struct NoJournals;

impl Recovery for NoJournals {
    fn replay(
        &self,
        _: Rc<dyn Disk>,
        _: u32,
    ) -> LocalBoxFuture<'static, Result<(), Box<dyn Error>>> {
        ok(()).boxed_local()
    }
}

pub fn environment() -> Environment {
    let medium = MemoryMedium::new(32 << 20, 512);
    Environment::new(
        Rc::new(TcpNetwork::new(Transport { cluster_id: 1, source: None, tls: None })),
        Rc::new(MemoryStore::default()),
        Rc::new(move || ok(medium.open() as Rc<dyn Disk>).boxed_local()),
        Rc::new(NoJournals),
    )
}

pub fn start_master(environment: &Environment) {
    let address = SocketAddr::new(Ipv4Addr::LOCALHOST.into(), 0);
    let settings = MasterSettings {
        name: "master".into(),
        address,
        locks: Default::default(),
        timing: Default::default(),
    };
    let master =
        run_master(Rc::clone(&environment.network), Rc::clone(&environment.store), settings);
    spawn(async { match master.await.unwrap() {} });
}

pub async fn join(environment: &Environment) -> Rc<Member> {
    let settings = MemberSettings::new("node", Ipv4Addr::LOCALHOST.into(), 16);
    Member::join(environment, settings).await.unwrap()
}
