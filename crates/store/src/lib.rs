//! The block store: a process that plays the shared disk. See `docs/internals/store.md`.
//!
//! A few event [`loops`] share the clients. A request goes from its [`connection`] to the [`export`],
//! which asks [`access`] whether it may, and has the [`volume`] do it. There is no clean shutdown:
//! every start is a recovery, so that path is the well-trodden one.

mod access;
mod buffer;
mod burst;
mod connection;
mod copiers;
mod error;
mod export;
mod hold;
mod host;
mod loops;
mod negotiation;
mod provenance;
mod reserve;
#[cfg(test)]
mod tape;
mod traffic;
mod volatile;
mod volume;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use glockworks_net::{Lobby, NetError, Transport};
use glockworks_runtime::block_on;
use tokio::sync::oneshot;

pub use self::error::StoreError;
use self::export::Export;
use self::loops::{Loops, Message};

pub use self::provenance::is_original;
pub use self::reserve::RESERVE_FILE;
pub use self::traffic::Traffic;

const MOST_EVENT_LOOPS: usize = 8;

#[derive(Clone, Debug)]
pub struct StoreSettings {
    pub directory: PathBuf,
    /// Port 0 picks a free port; see [`Store::address`].
    pub address: SocketAddr,
    pub transport: Transport,
    // This lets a store start on a new disk. No gain was measured. It is off so that a missing disk
    // is noticed (journal/auditing-separate-machines.md). Set it only to make a new volume, as
    // `format` and `store --create` do.
    /// The size of the disk to create if the directory holds none. With `None` that is an error.
    pub create_bytes: Option<u64>,
    // This lets a test on one machine find a missing flush, by making a kill of the store a power
    // cut. Its gain was not measured, but 64 crash tests of xfstests ran with such a store
    // (journal/outside-suites.md). It is off because it throws writes away on purpose. Turn it on
    // only in tests of crashes, as the audit does. docs/internals/store.md describes it.
    /// For tests: keep unflushed writes in memory, so that they die with the store.
    pub lose_unflushed_writes: bool,
    // This tells an audit which nodes were fenced, so that it excuses only their losses
    // (journal/judging-from-outside.md). Neither its gain nor its cost was measured. It is off
    // because a cluster does not need it. Turn it on for an audit, with `trace` under `[nodes]`.
    /// A file to append a line to whenever a fence comes into force.
    pub trace: Option<PathBuf>,
}

/// A running store, on threads of its own. Dropping it is as abrupt as killing the process.
pub struct Store {
    address: SocketAddr,
    export: Arc<Export>,
    loops: Arc<Loops>,
    keep_accepting: Option<oneshot::Sender<()>>,
    network_threads: Vec<JoinHandle<()>>,
    volume_threads: Vec<JoinHandle<()>>,
}

impl Store {
    /// Returns once the disk is recovered and clients can connect.
    pub fn start(settings: StoreSettings) -> Result<Self, StoreError> {
        host::allow_many_files();
        let wanted_address = settings.address;
        let export = Arc::new(Export::open(settings)?);
        let listener = Transport::bind(wanted_address)?;
        let (keep_accepting, stopped) = oneshot::channel();
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let (loops, inboxes) = Loops::new(cores.min(MOST_EVENT_LOOPS));
        let mut store = Self {
            address: listener.local_addr().map_err(NetError::from)?,
            export: Arc::clone(&export),
            loops: Arc::clone(&loops),
            keep_accepting: Some(keep_accepting),
            network_threads: Vec::new(),
            volume_threads: Vec::new(),
        };

        let volume = Arc::clone(&export.volume);
        store
            .volume_threads
            .push(host::spawn_thread("store-log", move || volume.run_log_writer())?);
        let volume = Arc::clone(&export.volume);
        store
            .volume_threads
            .push(host::spawn_thread("store-sync", move || volume.run_checkpointer())?);
        // Not in real time, since it may work for hours.
        let (volume, summer) =
            (Arc::clone(&export.volume), thread::Builder::new().name("store-sums".into()));
        store
            .volume_threads
            .push(summer.spawn(move || volume.run_summer()).map_err(StoreError::Thread)?);

        for (index, inbox) in inboxes.into_iter().enumerate() {
            let (loops, export) = (Arc::clone(&loops), Arc::clone(&export));
            let event_loop = move || block_on(loops.run(index, export, inbox));
            store.network_threads.push(host::spawn_thread("store-loop", event_loop)?);
        }
        let acceptor = move || {
            block_on(async {
                tokio::select! {
                    biased;
                    _ = stopped => {}
                    () = accept(listener, &loops) => {}
                    () = loops.balance() => {}
                }
            });
        };
        store.network_threads.push(host::spawn_thread("store-accept", acceptor)?);
        tracing::info!(address = %store.address, "the block store is ready");
        Ok(store)
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// While the folder has anything, clients are told that overwrites take room.
    pub fn watch_for_snapshots(&self, folder: PathBuf) {
        self.export.volume.reserve().snapshots.get_or_init(|| folder);
    }

    pub fn traffic(&self) -> Traffic {
        self.export.meters.total()
    }

    /// Of the host's disk, for each batch of the log.
    pub fn log_waits(&self) -> glockworks_disk::Waits {
        self.export.volume.log_waits()
    }

    /// How many sectors have been read that did not match their checksums, counting each every time.
    pub fn rotten_sectors(&self) -> u64 {
        self.export.volume.rotten_sectors()
    }

    /// How much of a disk from before checksums, holes included, is still to be given them.
    pub fn unsummed_bytes(&self) -> u64 {
        self.export.volume.unsummed_bytes()
    }

    /// Serves until the process is killed.
    pub fn run(self) -> ! {
        loop {
            thread::park();
        }
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        // A thread that panicked has already said so.
        self.keep_accepting = None;
        self.loops.stop();
        self.network_threads.drain(..).for_each(|thread| drop(thread.join()));
        self.export.volume.stop();
        self.volume_threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

async fn accept(listener: TcpListener, loops: &Loops) {
    let listener = tokio::net::TcpListener::from_std(listener)
        .unwrap_or_else(|error| error::crash("starting to listen", &error));
    let mut lobby = Lobby::default();
    for serial in 0..u64::MAX {
        let (socket, peer) = Transport::accept(&listener).await;
        let admission = lobby.admit(peer.ip()).await;
        match socket.into_std() {
            Ok(socket) => {
                loops.send(loops.home(serial), Message::Accepted(socket, peer, admission))
            }
            Err(error) => tracing::warn!(%peer, %error, "cannot accept a connection"),
        }
    }
}
