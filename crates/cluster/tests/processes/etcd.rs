//! The view store on a real etcd of three members, over mutual TLS.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{EtcdSettings, EtcdStore, EtcdTls, ViewStore};
use glockworks_net::{Authority, Credentials};
use glockworks_runtime::{block_on, now, random, sleep, timeout};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::rig::LOOPBACK;

struct Etcd(Child);

impl Etcd {
    fn start(folder: &Path, index: usize, clients: SocketAddr, peers: &[SocketAddr]) -> Self {
        let cluster: Vec<_> = (0..).zip(peers).map(|(n, at)| format!("e{n}=http://{at}")).collect();
        let file = |name: &str| folder.join(name).display().to_string();
        let options = [
            ("name", format!("e{index}")),
            ("data-dir", file(&format!("e{index}"))),
            ("listen-client-urls", format!("https://{clients}")),
            ("advertise-client-urls", format!("https://{clients}")),
            ("listen-peer-urls", format!("http://{}", peers[index])),
            ("initial-advertise-peer-urls", format!("http://{}", peers[index])),
            ("initial-cluster", cluster.join(",")),
            ("client-cert-auth", "true".into()),
            ("trusted-ca-file", file(Credentials::AUTHORITY_FILE)),
            ("cert-file", file(Credentials::CERTIFICATE_FILE)),
            ("key-file", file(Credentials::KEY_FILE)),
        ];
        let mut command = Command::new("etcd");
        command
            .args(options.map(|(name, value)| format!("--{name}={value}")))
            .stderr(Stdio::null());
        Self(command.spawn().expect("etcd must be installed"))
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.0.id() as i32), signal).unwrap();
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        self.signal(Signal::SIGKILL);
        self.0.wait().unwrap();
    }
}

fn connect(endpoints: &[SocketAddr], authority: &Credentials, own: &Credentials) -> EtcdStore {
    let tls = Some(EtcdTls {
        authority_pem: authority.authority_pem.clone(),
        certificate_pem: own.certificate_pem.clone(),
        key_pem: own.key_pem.clone(),
        server_name: None,
    });
    let (endpoints, key) = (endpoints.to_vec(), "view".to_owned());
    EtcdStore::new(EtcdSettings { endpoints, key, source: Some(LOOPBACK), tls }).unwrap()
}

/// As a master does it: swap, and read again whenever the outcome is unsure.
async fn advance(store: &EtcdStore, from: Option<Bytes>, to: Bytes) {
    let (deadline, attempt) = (now() + Duration::from_secs(30), Duration::from_secs(3));
    while timeout(attempt, store.read()).await != Ok(Ok(Some(to.clone()))) {
        assert!(now() < deadline, "the store never came to hold {to:?}");
        let _ = timeout(attempt, store.swap(from.clone(), to.clone())).await;
        sleep(Duration::from_millis(50)).await;
    }
}

#[test]
fn it_swaps_by_value_gets_past_a_paused_member_and_refuses_a_stranger() {
    let folder = tempfile::tempdir().unwrap();
    // An address of its own, and ports that no outgoing connection is ever given. A free port of
    // the shared address can be taken before etcd binds it.
    let [.., b, c, d] = random().to_be_bytes().map(|byte| byte.clamp(1, 254));
    let address = IpAddr::from([127, b, c, d]);
    let issue = || Authority::generate().unwrap().issue("test", &[LOOPBACK, address]).unwrap();
    let (ours, strangers) = (issue(), issue());
    ours.save(folder.path()).unwrap();
    let addresses = [0, 1, 2, 3, 4, 5].map(|index| SocketAddr::new(address, 2479 + index));
    let (clients, peers) = addresses.split_at(3);
    let members = [0, 1, 2].map(|index| Etcd::start(folder.path(), index, clients[index], peers));

    block_on(async {
        let store = connect(clients, &ours, &ours);
        let value = |number: usize| Bytes::from(vec![number as u8; 20_000]);
        advance(&store, None, value(0)).await;
        assert_eq!(store.swap(None, value(9)).await, Ok(false));
        assert_eq!(store.swap(Some(value(8)), value(9)).await, Ok(false));
        for (index, member) in members.iter().enumerate() {
            member.signal(Signal::SIGSTOP);
            advance(&store, Some(value(index)), value(index + 1)).await;
            member.signal(Signal::SIGCONT);
        }
        // Values that differ only at their ends are kept as patches. Two masters take turns.
        let middle = || (0..5_000_u32).flat_map(u32::to_le_bytes);
        let alike = |end: u8| Bytes::from_iter([end].into_iter().chain(middle()).chain([end]));
        let stores = [store, connect(clients, &ours, &ours)];
        advance(&stores[0], Some(value(3)), alike(0)).await;
        for end in 0..4 {
            let [late, next] = [end, end + 1].map(|turn| &stores[usize::from(turn % 2)]);
            advance(next, Some(alike(end)), alike(end + 1)).await;
            assert_eq!(late.swap(Some(alike(end)), alike(9)).await, Ok(false));
        }
        advance(&stores[1], Some(alike(4)), value(0)).await;
        assert_eq!(stores[0].swap(Some(alike(4)), alike(9)).await, Ok(false));
        assert!(connect(clients, &ours, &strangers).read().await.is_err());
    });
}
