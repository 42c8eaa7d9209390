//! A store that tests can crash, copy and cut off.

use std::cell::Cell;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_disk::{Disk, Key, StoreClient};
use glockworks_net::{Authority, Tls, Transport};
use glockworks_runtime::{Tasks, block_on, random, sleep, timeout};
use glockworks_store::{Store, StoreError, StoreSettings};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

pub const MIB: u64 = 1 << 20;

pub fn run(test: impl Future<Output = ()>) {
    block_on(async { timeout(Duration::from_secs(120), test).await.expect("the test hung") });
}

pub fn filled(byte: u8, length: u64) -> Bytes {
    vec![byte; length as usize].into()
}

pub struct Rig {
    store: Option<Store>,
    pub settings: StoreSettings,
    root: TempDir,
}

impl Rig {
    /// With TLS, and losing unflushed writes.
    pub fn new(size_bytes: u64) -> Self {
        Self::with(size_bytes, |_| ())
    }

    pub fn with(size_bytes: u64, adjust: impl FnOnce(&mut StoreSettings)) -> Self {
        let root = TempDir::new().unwrap();
        // An address of its own, so that nobody takes the port while the store restarts.
        let [a, b, c, ..] = random().to_le_bytes();
        let address = SocketAddr::from(([127, a | 1, b, c | 1], 0));
        let credentials = Authority::generate().unwrap().issue("test", &[address.ip()]).unwrap();
        credentials.save(&root.path().join("tls")).unwrap();
        let tls = Some(Tls::new(&credentials).unwrap());
        let mut settings = StoreSettings {
            directory: root.path().join("store"),
            address,
            transport: Transport { cluster_id: 1, source: None, tls },
            create_bytes: Some(size_bytes),
            lose_unflushed_writes: true,
            trace: None,
        };
        adjust(&mut settings);
        let mut rig = Self { store: None, settings, root };
        rig.start().unwrap();
        rig
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn start(&mut self) -> Result<(), StoreError> {
        let store = self.store.insert(Store::start(self.settings.clone())?);
        self.settings.address = store.address();
        Ok(())
    }

    pub fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    pub fn crash(&mut self) {
        self.store = None;
    }

    pub fn restart(&mut self) {
        self.crash();
        self.start().unwrap();
    }

    pub fn client(&self) -> StoreClient {
        StoreClient::new(self.settings.transport.clone(), self.settings.address)
    }

    pub async fn open(&self) -> Rc<dyn Disk> {
        self.client().open().await.unwrap()
    }

    pub async fn join(&self, key: u64) -> Rc<dyn Disk> {
        let disk = self.open().await;
        disk.register(Key(key)).await.unwrap();
        disk
    }
}

pub fn copy_directory(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

/// Relays connections to a store, and can hold up those that exist without closing them.
pub struct Relay {
    pub client: StoreClient,
    accepted: Rc<Cell<u32>>,
    /// The first that is held up, and the first after those.
    held: Rc<Cell<(u32, u32)>>,
    latest_bytes: Rc<Cell<u64>>,
    has_held_data: Rc<Cell<bool>>,
    _tasks: Tasks,
}

impl Relay {
    pub async fn to(rig: &Rig) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client =
            StoreClient::new(rig.settings.transport.clone(), listener.local_addr().unwrap());
        let (accepted, held, tasks) =
            (Rc::new(Cell::new(0)), Rc::new(Cell::new((0, 0))), Tasks::default());
        let (count, limit, store) = (Rc::clone(&accepted), Rc::clone(&held), rig.settings.address);
        let latest_bytes = Rc::new(Cell::new(0));
        let has_held_data = Rc::new(Cell::new(false));
        let (carried, held_data) = (Rc::clone(&latest_bytes), Rc::clone(&has_held_data));
        tasks.spawn(async move {
            let relays = Tasks::default();
            while let Ok((near, _)) = listener.accept().await {
                let (number, limit) = (count.replace(count.get() + 1), Rc::clone(&limit));
                let (count, carried) = (Rc::clone(&count), Rc::clone(&carried));
                let held_data = Rc::clone(&held_data);
                carried.set(0);
                relays.spawn(async move {
                    let (near_in, near_out) = near.into_split();
                    let (far_in, far_out) = TcpStream::connect(store).await.unwrap().into_split();
                    let is_held = || (limit.get().0..limit.get().1).contains(&number);
                    let note = |bytes| {
                        if number + 1 == count.get() {
                            carried.update(|all| all + bytes)
                        }
                    };
                    let holds_request = |bytes| {
                        held_data.update(|has| has || is_held() && bytes >= 4096);
                        is_held()
                    };
                    futures::join!(
                        pump(near_in, far_out, holds_request, note),
                        pump(far_in, near_out, |_| is_held(), note)
                    );
                });
            }
        });
        Self { client, accepted, held, latest_bytes, has_held_data, _tasks: tasks }
    }

    pub fn connections_made(&self) -> u32 {
        self.accepted.get()
    }

    pub fn bytes_of_the_latest(&self) -> u64 {
        self.latest_bytes.get()
    }

    /// Whether more than a header or a farewell was held up on its way to the store.
    pub fn has_held_data(&self) -> bool {
        self.has_held_data.get()
    }

    pub fn hold(&self) {
        self.held.set((0, self.accepted.get()));
    }

    pub fn hold_only_the_latest(&self) {
        self.held.set((self.accepted.get() - 1, self.accepted.get()));
    }

    /// Delivers what was held up, and gives the store time to act on it.
    pub async fn release(&self) {
        self.held.set((0, 0));
        sleep(Duration::from_millis(300)).await;
    }
}

async fn pump(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    is_held: impl Fn(usize) -> bool,
    note: impl Fn(u64),
) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = from.read(&mut buffer).await {
        while is_held(length) {
            sleep(Duration::from_millis(10)).await;
        }
        note(length as u64);
        if to.write_all(&buffer[..length]).await.is_err() {
            return;
        }
    }
}
