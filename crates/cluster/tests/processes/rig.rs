use std::cell::RefCell;
use std::error::Error;
use std::future::ready;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{LocalBoxFuture, join_all};
use glockworks_cluster::*;
use glockworks_disk::{Disk, MemoryMedium};
use glockworks_net::{Network, TcpNetwork, Transport};
use glockworks_runtime::{Tasks, block_on, now, random, sleep, timeout};

pub const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const PROMISE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Replays {
    done: RefCell<Vec<u32>>,
    pub journals_in_use: RefCell<Vec<u32>>,
}

impl Recovery for Replays {
    fn replay(
        &self,
        _: Rc<dyn Disk>,
        slot: u32,
    ) -> LocalBoxFuture<'static, Result<(), Box<dyn Error>>> {
        self.done.borrow_mut().push(slot);
        Box::pin(ready(Ok(())))
    }

    fn journals_in_use(
        &self,
        _: Rc<dyn Disk>,
    ) -> LocalBoxFuture<'static, Result<Vec<u32>, Box<dyn Error>>> {
        Box::pin(ready(Ok(self.journals_in_use.borrow().clone())))
    }
}

pub struct Rig {
    pub network: Rc<dyn Network>,
    pub store: MemoryStore,
    pub medium: MemoryMedium,
    pub replays: Rc<Replays>,
    pub slots: u32,
    /// Dropping one is a crash.
    pub masters: Vec<Tasks>,
    /// On an IP address that no other test has, so that masters can come back where they were.
    latest_master: SocketAddr,
}

pub fn run(test: impl AsyncFnOnce(Rig)) {
    block_on(async {
        let transport = Transport { cluster_id: random().into(), source: None, tls: None };
        let mut rig = Rig {
            network: Rc::new(TcpNetwork::new(transport)),
            store: MemoryStore::default(),
            medium: MemoryMedium::new(32 << 20, 512),
            replays: Rc::default(),
            slots: 128,
            masters: Vec::new(),
            latest_master: (Ipv4Addr::from(0x7f80_0001 | random() as u32 & 0x7f_fffc), 0).into(),
        };
        rig.start_masters(3).await;
        timeout(3 * PROMISE, test(rig)).await.expect("the test hung");
    });
}

impl Rig {
    pub fn start_master(&mut self) {
        let port = if self.masters.is_empty() { 7401 } else { self.latest_master.port() + 1 };
        self.latest_master.set_port(port);
        let settings = MasterSettings {
            name: format!("master-{}", self.masters.len()),
            address: self.latest_master,
            timing: Timing::default(),
            locks: glockworks_lock::MasterSettings {
                patience: Duration::from_secs(4),
                ..Default::default()
            },
        };
        let (network, store) = (Rc::clone(&self.network), Rc::new(self.store.clone()));
        let process = Tasks::default();
        process.spawn(async move {
            // One that has just been dropped keeps its port until its tasks have run once more.
            let deadline = now() + PROMISE;
            loop {
                let Err(error) = run_master(network.clone(), store.clone(), settings.clone()).await;
                assert!(now() < deadline, "{error:?}");
                sleep(Duration::from_millis(1)).await;
            }
        });
        self.masters.push(process);
    }

    pub async fn start_masters(&mut self, count: usize) {
        let before = self.view().await.map(|view| view.masters).unwrap_or_default();
        (0..count).for_each(|_| self.start_master());
        let is_new = |master: &&MasterId| !before.contains_key(master);
        self.until_view(|view| view.masters.keys().filter(is_new).count() == count).await;
    }

    pub async fn view(&self) -> Option<View> {
        read_view(&self.store).await.unwrap()
    }

    pub async fn until_view(&self, condition: impl Fn(&View) -> bool) {
        let deadline = now() + PROMISE;
        while !self.view().await.is_some_and(|view| condition(&view)) {
            assert!(now() < deadline, "the view is stuck at {:#?}", self.view().await);
            sleep(Duration::from_millis(10)).await;
        }
    }

    pub fn environment(&self) -> Environment {
        let medium = self.medium.clone();
        Environment::new(
            Rc::clone(&self.network),
            Rc::new(self.store.clone()),
            Rc::new(move || Box::pin(ready(Ok(medium.open() as Rc<dyn Disk>)))),
            self.replays.clone(),
        )
    }

    pub async fn join_with(&self, environment: Environment) -> Result<Rc<Member>, JoinError> {
        Member::join(&environment, MemberSettings::new("node", LOOPBACK, self.slots)).await
    }

    pub async fn join(&self) -> Rc<Member> {
        self.join_with(self.environment()).await.unwrap()
    }

    pub async fn join_all(&self, count: usize) -> Vec<Rc<Member>> {
        join_all((0..count).map(|_| self.join())).await
    }

    pub fn replayed(&self) -> Vec<u32> {
        let mut slots = self.replays.done.borrow().clone();
        slots.sort();
        slots
    }
}

/// A mock fence agent, which runs in `folder`.
pub fn write_agent(folder: &Path, script: &str) {
    // Not written by this process: another test's child could keep it open, and so from being run.
    let write = r#"printf '#!/bin/sh\ncd "%s"\n%s\n' "$PWD" "$0" >agent; chmod +x agent"#;
    let written = Command::new("sh").args(["-c", write, script]).current_dir(folder).status();
    assert!(written.unwrap().success());
}

pub fn agent_in(folder: &Path) -> AgentSettings {
    AgentSettings::new(folder.join("agent").to_str().unwrap())
}

pub fn inode(number: u64) -> LockId {
    LockId::new(Kind::Inode, number, 0)
}

pub async fn take(member: &Member, number: u64) -> Holder {
    let request = Request::new(Mode::Exclusive, Wait::Until(now() + PROMISE));
    member.acquire(inode(number), request).await.expect("the lock must be granted")
}

/// The member that is in the way, if any.
pub async fn obstacle(member: &Member, number: u64) -> Option<Incarnation> {
    match member.acquire(inode(number), Request::new(Mode::Exclusive, Wait::Try)).await {
        Ok(_) => None,
        Err(LockError::WouldBlock { holder }) => Some(holder.expect("it is another member").0),
        Err(error) => panic!("{error}"),
    }
}
