//! Drives one handle's [`Requests`] over a series of connections.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use glockworks_net::{FULL_SIZE_BYTES, Outbox, Stream, full_size_padding};
use glockworks_runtime::{
    BEAT, Instant, Meter, Reading, beat, now, random, sleep, timeout, when_woken,
};
use tokio::sync::{Notify, oneshot};

use super::StoreClient;
use super::handshake::{self, HandshakeError};
use super::memory::Memory;
use super::requests::{Action, Operation, Requests};
use super::sideline::Sideline;
use super::wire::{self, Signs};
use crate::extents::Content;
use crate::nbd::{self, Attach, Attached, Refusal, Reply, Request, Witness, command, command_flag};
use crate::{DiskError, Key, MOST_OPEN_PROBES, Waits};

/// Short enough that calls work within five seconds of the end of whatever held an attempt up.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
const FIRST_RETRY_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_RETRY_PAUSE: Duration = Duration::from_millis(100);
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);
/// Silence is counted in ticks, not by the clock, so that a pause of our own is not blamed on the
/// connection.
pub const WATCHDOG_TICK: Duration = Duration::from_millis(250);
pub const SILENT_TICKS_BEFORE_PING: u32 = 2;
pub const SILENT_TICKS_BEFORE_RECONNECTING: u32 = 10;
/// No real request has it.
pub const PING_COOKIE: u64 = 0;
/// Only transfers this long count as parts of a stream.
const BULK_BYTES: u64 = 512 << 10;
/// A stream begins with this much in one tick, and ends with less than a quarter of it.
const STREAM_BYTES: u64 = 16 << 20;
/// A stream that has moved this much is worth the handshake of a [`Sideline`].
const LONG_STREAM_BYTES: u64 = 32 << 20;

type Caller = oneshot::Sender<Result<Bytes, DiskError>>;

static READS: LazyLock<Waits<AtomicU64>> = LazyLock::new(Waits::default);
static OTHERS: LazyLock<Waits<AtomicU64>> = LazyLock::new(Waits::default);

/// How long this process has waited for block stores: for reads, and for all other requests.
pub fn waits_for_store() -> (Waits, Waits) {
    (Waits::sum([&*READS]), Waits::sum([&*OTHERS]))
}

pub struct Session {
    client: StoreClient,
    id: u64,
    connections_made: Cell<u64>,
    key: Cell<Option<Key>>,
    requests: RefCell<Requests<Caller>>,
    outbox: RefCell<Rc<Outbox>>,
    signs: Arc<Signs>,
    /// Of the latest connection. There is none until the store has answered once.
    meter: RefCell<Option<Meter>>,
    /// What the store said of the latest connection in answer to a ping.
    reading_back: Cell<Option<Reading>>,
    open_pings: Cell<u32>,
    /// Asked for in long transfers, since the watchdog's last tick.
    bulk_bytes: Cell<u64>,
    stream_moved: Notify,
    sideline: RefCell<Option<Rc<Sideline>>>,
}

impl Session {
    pub fn new(client: StoreClient) -> Self {
        Self {
            client,
            id: random(),
            connections_made: Cell::new(0),
            key: Cell::new(None),
            requests: RefCell::new(Requests::new()),
            outbox: RefCell::default(),
            signs: Arc::default(),
            meter: RefCell::default(),
            reading_back: Cell::new(None),
            open_pings: Cell::new(0),
            bulk_bytes: Cell::new(0),
            stream_moved: Notify::new(),
            sideline: RefCell::default(),
        }
    }

    pub fn client(&self) -> &StoreClient {
        &self.client
    }

    pub fn memory(&self) -> &Memory {
        &self.client.memory
    }

    pub fn adopt(&self, key: Key) {
        assert_eq!(self.key.replace(Some(key)).unwrap_or(key), key, "a handle has one key");
    }

    pub fn submit(
        &self,
        operation: Operation,
    ) -> impl Future<Output = Result<Bytes, DiskError>> + use<> {
        if operation.transfer_bytes() >= BULK_BYTES {
            self.bulk_bytes.update(|bytes| bytes + operation.transfer_bytes());
            self.signs.streaming.fetch_or(self.bulk_bytes.get() >= STREAM_BYTES, Relaxed);
        }
        if operation.is_change() {
            self.memory().has_written.set(true);
        }
        let (caller, answer) = oneshot::channel();
        self.step(|requests| requests.submit(operation, caller, now()));
        answer.map(|answer| answer.unwrap_or_else(|_| Err(closed())))
    }

    pub fn silent_for(&self) -> Duration {
        self.requests.borrow().oldest().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn bytes_moved(&self) -> u64 {
        self.requests.borrow().answered_bytes()
    }

    pub fn bytes_open(&self) -> u64 {
        self.requests.borrow().in_flight_bytes()
    }

    pub fn is_reconnecting(&self) -> bool {
        self.requests.borrow().is_down()
    }

    pub fn has_failed(&self) -> bool {
        self.requests.borrow().failure().is_some()
    }

    pub fn reading(&self) -> Option<Reading> {
        self.meter.borrow().as_ref()?.read()
    }

    pub fn reading_back(&self) -> Option<Reading> {
        self.reading_back.get()
    }

    fn decode_reading(&self, mut answer: &[u8]) -> Option<Reading> {
        Some(Reading {
            connection: self.connections_made.get(),
            delivered_packets: answer.try_get_u32().ok()?,
            lost_packets: answer.try_get_u32().ok()?,
            delivered_bytes: answer.try_get_u64().ok()?,
            ..Reading::default()
        })
    }

    /// A bad cable or a wrong MTU spares small packets, so this sends one as large as data would.
    pub fn probe(&self) {
        self.meter.borrow().iter().for_each(Meter::end_crawl);
        let packet_bytes = self.meter.borrow().as_ref().and_then(Meter::packet_bytes);
        self.ping(packet_bytes.unwrap_or(0).min(FULL_SIZE_BYTES));
    }

    /// The store answers it without touching its disk.
    fn ping(&self, padding_bytes: usize) {
        if self.open_pings.get() < MOST_OPEN_PROBES {
            self.open_pings.update(|open| open + 1);
            let (outbox, length) = (self.outbox.borrow(), padding_bytes as u32);
            let ping = Request {
                command: command::PING,
                cookie: PING_COOKIE,
                length,
                ..Default::default()
            };
            outbox.append(|buffer| ping.encode(buffer));
            outbox.push(full_size_padding().slice(..padding_bytes));
        }
    }

    pub fn close(&self) {
        self.step(|requests| requests.fail(closed()));
    }

    /// Under the latest connection's number. `None` if it takes too long.
    async fn attach(&self) -> Option<Result<(Stream, Attached), HandshakeError>> {
        let StoreClient { transport, address, memory } = &self.client;
        let (witness, has_written) = memory.testimony();
        let attach = Attach {
            cluster_id: transport.cluster_id,
            session: self.id,
            connection_number: self.connections_made.get(),
            key: self.key.get(),
            witness,
            has_written,
        };
        timeout(HANDSHAKE_TIMEOUT, handshake::attach(transport, *address, attach)).await.ok()
    }

    /// Tries until the store answers.
    pub async fn connect(&self) -> Result<(Stream, Attached), DiskError> {
        let mut pause = FIRST_RETRY_PAUSE;
        let mut next_complaint = now() + COMPLAINT_INTERVAL / 5;
        loop {
            self.connections_made.set(self.connections_made.get() + 1);
            let accuses = self.memory().knows_of_old_copy();
            let error = match self.attach().await {
                // The right disk is back, but what this process has done was done on the copy.
                Some(Ok(_)) if accuses => {
                    return Err(DiskError::Replaced(Refusal::DifferentDisk.to_string()));
                }
                Some(Ok((mut stream, attached))) => {
                    self.meter.replace(Some(stream.socket().meter().clone()));
                    self.memory().note_attached(&attached);
                    if self.memory().knows_of_old_copy() {
                        // The next attempt shows the store that it is one.
                        continue;
                    }
                    return Ok((stream, attached));
                }
                // The address and the settings have worked before, so this is a stranger, and anyone
                // can be one while the store restarts. Only the store's own refusal is final.
                Some(Err(HandshakeError::Lasting(DiskError::Unreachable(why))))
                    if self.meter.borrow().is_some() =>
                {
                    why
                }
                Some(Err(HandshakeError::Lasting(error))) => return Err(error),
                Some(Err(HandshakeError::Passing(error))) => error.to_string(),
                None => "it is frozen, or the path to it drops large packets".to_owned(),
            };
            if now() >= next_complaint {
                let address = self.client.address;
                tracing::warn!(%address, %error, "waiting for the block store");
                next_complaint = now() + COMPLAINT_INTERVAL;
            }
            sleep(pause).await;
            pause = LONGEST_RETRY_PAUSE.min(pause * 2);
        }
    }

    /// Runs until the handle has failed for good.
    pub async fn run(self: Rc<Self>, mut stream: Stream, mut run: Witness) {
        loop {
            let error = self.converse(stream, run).await;
            self.step(Requests::handle_disconnected);
            if self.has_failed() {
                return;
            }
            tracing::warn!(%error, "lost the connection to the block store");
            match self.connect().await {
                Ok((next, attached)) => (stream, run) = (next, attached.witness),
                Err(error) => {
                    let error = match error {
                        // The one that it had read may have been the old copy.
                        DiskError::Replaced(_) if !self.memory().has_written.get() => {
                            DiskError::Replaced(Refusal::DifferentDisk.to_string())
                        }
                        error => error,
                    };
                    tracing::error!(%error, "giving up on the block store");
                    return self.step(|requests| requests.fail(error));
                }
            }
        }
    }

    async fn converse(&self, stream: Stream, run: Witness) -> io::Error {
        let outbox = Rc::new(Outbox::default());
        self.outbox.replace(Rc::clone(&outbox));
        self.open_pings.set(0);
        self.step(|requests| requests.handle_connected(now()));
        let take = |reply, payload| self.take_reply(reply, payload, run);
        let error = tokio::select! {
            biased;
            error = wire::carry(stream, &outbox, &self.signs, take) => error,
            error = when_woken(self.watch()) => error,
            error = when_woken(Box::pin(self.widen_streams(run))) => error,
        };
        self.sideline.take();
        self.outbox.take();
        error
    }

    /// Gives each long stream a [`Sideline`], and ends if one fails.
    async fn widen_streams(&self, run: Witness) -> io::Error {
        loop {
            let began_at = self.bytes_moved();
            while self.bytes_moved() - began_at < LONG_STREAM_BYTES || self.key.get().is_none() {
                self.stream_moved.notified().await;
            }
            let stream = match self.attach().await {
                Some(Ok((stream, attached))) if attached.witness.run_id == run.run_id => stream,
                // It must get the kept writes before anything else.
                Some(Ok(_)) => return io::Error::other("it has restarted"),
                // If the trouble is real, the first connection will have it too.
                Some(Err(_)) | None => continue,
            };
            let sideline = Rc::clone(self.sideline.borrow_mut().insert(Rc::default()));
            let take = |reply, payload| self.take_reply(reply, payload, run);
            if let Err(error) = sideline.carry(stream, take).await {
                return error;
            }
            self.sideline.take();
        }
    }

    /// Fails if the connection is of no further use.
    fn take_reply(&self, reply: Reply, payload: Bytes, run: Witness) -> io::Result<()> {
        if self.memory().knows_of_old_copy() {
            return Err(io::Error::other("another node has seen a later state of the disk"));
        }
        if reply.cookie == PING_COOKIE {
            self.open_pings.update(|open| open.saturating_sub(1));
            self.reading_back.set(self.decode_reading(&payload));
        }
        if self.signs.streaming.load(Relaxed) {
            self.stream_moved.notify_waiters();
        }
        let expected = self.requests.borrow().expected_bytes(reply.cookie);
        let whole = reply.error != 0 || expected.is_none_or(|bytes| bytes == payload.len() as u64);
        nbd::require(whole, "a read came back with the wrong length")?;
        let range = self.requests.borrow().range_of(reply.cookie);
        let result = match reply.error {
            0 => Ok(payload),
            nbd::error::FENCED => Err(DiskError::Fenced),
            nbd::error::RESERVED => Err(DiskError::Reserved),
            nbd::error::HOLD_RAN_OUT => Err(DiskError::HoldRanOut),
            nbd::error::NO_SPACE => Err(DiskError::NoSpace),
            nbd::error::TOO_LARGE => Err(DiskError::Unfit(
                "the store's files cannot be that long, so nothing has grown; give a smaller size, \
                 or if its folder is on ext4, move that to XFS"
                    .to_owned(),
            )),
            nbd::error::INVALID if !range.is_empty() => {
                Err(DiskError::OutOfRange { offset: range.start, length: range.end - range.start })
            }
            code => Err(DiskError::Failed(format!("error {code}; see the block store's log"))),
        };
        self.memory().observe(Witness { position: reply.position, ..run });
        let now = now();
        if let Some(submitted) = self.requests.borrow().submitted(reply.cookie) {
            if expected.is_some() { &READS } else { &OTHERS }.note(now - submitted);
        }
        self.step(|requests| requests.handle_reply(reply.cookie, result, now));
        self.requests
            .borrow()
            .failure()
            .map_or(Ok(()), |error| Err(io::Error::other(error.clone())))
    }

    /// Fails if the connection has died without a word. The store answers a ping without touching
    /// its disk, so a slow flush is not mistaken for that.
    async fn watch(&self) -> io::Error {
        let mut silent_ticks = 0;
        while silent_ticks < SILENT_TICKS_BEFORE_RECONNECTING {
            let is_calm = silent_ticks == 0 && !self.signs.streaming.load(Relaxed);
            if is_calm {
                beat(BEAT).await
            } else {
                sleep(WATCHDOG_TICK).await
            }
            self.signs.streaming.fetch_and(self.bulk_bytes.take() >= STREAM_BYTES / 4, Relaxed);
            // A probe that is stuck holds up all that follows, long after its cause has gone.
            let idle = self.requests.borrow().oldest().is_none() && self.open_pings.get() == 0;
            silent_ticks =
                if self.signs.heard.swap(false, Relaxed) || idle { 0 } else { silent_ticks + 1 };
            if silent_ticks == SILENT_TICKS_BEFORE_PING {
                self.ping(0);
            }
        }
        io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering")
    }

    fn step(&self, event: impl FnOnce(&mut Requests<Caller>)) {
        let mut requests = self.requests.borrow_mut();
        event(&mut requests);
        while let Some(action) = requests.poll_action() {
            match action {
                Action::Send { cookie, operation } => {
                    let (sideline, bytes) = (self.sideline.borrow(), || operation.transfer_bytes());
                    let aside = sideline
                        .as_ref()
                        .filter(|_| {
                            bytes() >= BULK_BYTES && !matches!(operation, Operation::Change { .. })
                        })
                        .and_then(|it| it.take(cookie, bytes(), requests.in_flight_bytes()));
                    send(aside.unwrap_or(&self.outbox.borrow()), cookie, operation)
                }
                Action::Answer { caller, result } => drop(caller.send(result)),
            }
        }
    }
}

fn send(outbox: &Outbox, cookie: u64, operation: Operation) {
    let (command, offset, length) = match &operation {
        Operation::Read { offset, length, .. } => (command::READ, *offset, *length),
        Operation::Change { offset, content, .. } => match content {
            Content::Data(_) => (command::WRITE, *offset, content.length()),
            Content::Zeros(length) => (command::TRIM, *offset, *length),
        },
        Operation::Steps(steps) => return steps.send(cookie, outbox),
        Operation::Flush => (command::FLUSH, 0, 0),
        Operation::Register(key) => (command::REGISTER, key.0, 0),
        Operation::Preempt(key) => (command::PREEMPT, key.0, 0),
        Operation::ListKeys => (command::LIST_KEYS, 0, 0),
        Operation::Headroom => (command::HEADROOM, 0, 0),
        Operation::Hold { milliseconds } => (command::HOLD, *milliseconds, 0),
        Operation::EndHold => (command::END_HOLD, 0, 0),
        Operation::Grow { size_bytes } => (command::GROW, *size_bytes, 0),
    };
    let flags = match operation {
        Operation::Change { forced: true, .. } => command_flag::FORCE,
        Operation::Read { on_rot, .. } => command_flag::for_rot(on_rot),
        _ => 0,
    };
    let request = Request { flags, command, cookie, offset, length: length as u32 };
    outbox.append(|buffer| request.encode(buffer));
    if let Operation::Change { content: Content::Data(data), .. } = operation {
        outbox.push(data);
    }
}

fn closed() -> DiskError {
    DiskError::Failed("the handle was closed".to_owned())
}
