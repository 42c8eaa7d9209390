//! Serves one client. Each request is a task of its own, and is answered as soon as it is done.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use glockworks_net::{Admission, NetError, Outbox, SharedStream, Stream};
use glockworks_runtime::{Instant, Meter, next_turn, now, spawn, timeout, when_woken};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use super::access::Gate;
use super::buffer::{Buffer, room_to_keep};
use super::burst::Burst;
use super::export::Export;
use super::loops::{Loops, Message};
use super::negotiation::{Choice, answer_attach, negotiate};
use super::volume::{Route, STREAMING_BYTES};
use glockworks_disk::extents::{Content, split};
use glockworks_disk::nbd::{self, Reply, Request, SECTOR_BYTES, command, command_flag};
use glockworks_disk::{Key, OnRot, Steps};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is not read while its requests and replies hold this much memory. It is well above
/// our own client's window, so a short write always gets in.
const MEMORY_LIMIT_BYTES: usize = 64 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 4096;
/// After taking on this much work, a connection lets the others on its thread have a turn.
const TURN_BYTES: usize = 256 << 10;
const ZEROS_BYTES: u64 = 1 << 20;
/// A connection moves to another loop while it has no request open. If no such moment comes in this
/// time, it is not read until one does; but for no longer than this again, since pings wait too.
const MOVE_PATIENCE: Duration = Duration::from_millis(100);
const MOVE_RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The event loop that a connection is on.
pub struct Host {
    pub export: Arc<Export>,
    pub loops: Arc<Loops>,
    pub index: usize,
}

/// All there is to a connection that has no request open, in a form that can move to another loop.
pub struct Client {
    stream: Stream,
    peer: SocketAddr,
    gate: Arc<Gate>,
    history: History,
    /// Its header has been read, and nothing else done about it.
    next_request: Option<Request>,
}

#[derive(Default)]
struct History {
    /// The log position that covers every change that this client has been told is complete.
    written_until: Cell<u64>,
    burst: Burst,
    /// Whether a standard client may read, as its first read has decided.
    admission: Cell<Option<Result<(), u32>>>,
}

impl Host {
    pub async fn welcome(
        self,
        socket: std::net::TcpStream,
        peer: SocketAddr,
        admission: Admission,
    ) {
        let refusals = admission.refusals.clone();
        match admit(&self.export, socket, admission).await {
            Ok(Some((stream, gate))) => {
                let history = History::default();
                self.serve(Client { stream, peer, gate, history, next_request: None }).await;
            }
            Ok(None) => {}
            Err(error) => refusals.log(peer, &error),
        }
    }

    /// Until the connection ends, or moves to another loop.
    pub async fn serve(self, client: Client) {
        let Client { mut stream, peer, gate, history, next_request } = client;
        let connection = Rc::new(Connection {
            host: self,
            gate,
            history,
            is_with_a_node: stream.is_with_a_node(),
            link: stream.socket().meter().clone(),
            outbox: Outbox::default(),
            open_bytes: Cell::new(0),
            memory_freed: Notify::new(),
        });
        let shared = SharedStream::new(&mut stream);
        let on_progress = || connection.memory_freed.notify_waiters();
        let outcome = tokio::select! {
            biased;
            // First, so that a client that has been hung up on is sent nothing more.
            () = when_woken(connection.gate.hung_up()) => Ok(None),
            outcome = connection.outbox.write_to(&shared, on_progress) => outcome.map(|()| None),
            outcome = when_woken(connection.receive(&shared, next_request)) => outcome.map(Some),
        };
        match outcome {
            Ok(next_request @ Some(_)) => {
                let Connection { host, gate, history, .. } =
                    Rc::into_inner(connection).expect("it moves only with no request open");
                let home = host.loops.home(gate.id);
                let client = Client { stream, peer, gate, history, next_request };
                host.loops.send(home, Message::Moved(client));
            }
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%peer, %error, "closing a connection");
            }
            outcome => tracing::debug!(%peer, ?outcome, "a connection ended"),
        }
    }
}

async fn admit(
    export: &Export,
    socket: std::net::TcpStream,
    admission: Admission,
) -> Result<Option<(Stream, Arc<Gate>)>, NetError> {
    let socket = TcpStream::from_std(socket)?;
    let negotiated =
        timeout(HANDSHAKE_TIMEOUT, admission.shake_hands(negotiate(export, socket))).await;
    let (mut stream, choice) =
        negotiated.map_err(|_| io::Error::from(io::ErrorKind::TimedOut))??;
    let gate = match choice {
        Choice::Standard => export.access.open_gate(None),
        Choice::Attach(attach) => answer_attach(export, &mut stream, &attach).await?,
        Choice::Leave => return Ok(None),
    };
    Ok(Some((stream, gate)))
}

/// What follows a request's header.
enum Payload {
    Data(Bytes),
    Steps(Steps),
}

/// A long write is aligned, to go straight to the disk. A short one is kept until a checkpoint.
async fn read_data(stream: &SharedStream<'_>, length: usize) -> io::Result<Bytes> {
    if length >= STREAMING_BYTES || length >= 32 << 10 && glockworks_disk::trial::is("W") {
        let mut buffer = Buffer::new(length);
        stream.read_payload(&mut &mut buffer[..], || ()).await?;
        return Ok(buffer.freeze());
    }
    let mut data = room_to_keep(length).limit(length);
    stream.read_payload(&mut data, || ()).await?;
    Ok(data.into_inner().into())
}

struct Connection {
    host: Host,
    gate: Arc<Gate>,
    history: History,
    is_with_a_node: bool,
    link: Meter,
    outbox: Outbox,
    /// Memory held by requests that are not yet answered.
    open_bytes: Cell<usize>,
    memory_freed: Notify,
}

impl Connection {
    /// Returns when the connection is ready to move, with the request to carry on from.
    async fn receive(
        self: &Rc<Self>,
        mut stream: &SharedStream<'_>,
        mut next_request: Option<Request>,
    ) -> io::Result<Request> {
        let (mut turn_bytes, mut move_by) = (0, None);
        loop {
            let request = match next_request.take() {
                Some(request) => request,
                None => Request::read(&mut stream).await?,
            };
            if self.is_ready_to_move(&mut move_by).await {
                return Ok(request);
            }
            if request.command == command::DISCONNECT {
                // After a refusal, a tool may be hanging up only to try again.
                if self.history.admission.get().is_some() && !self.gate.has_been_refused() {
                    let (export, gate) = (Arc::clone(&self.host.export), Arc::clone(&self.gate));
                    // A task, since the client need not wait before it closes the socket.
                    spawn(async move {
                        let _admitted = export.holds.admit_change().await;
                        export.copiers.release(&gate).await;
                    });
                }
                self.wait_until(|| self.open_bytes.get() == 0).await;
                self.outbox.finish();
                return std::future::pending().await;
            }
            let payload = self.read_payload(stream, &request).await?;
            let cost = REQUEST_OVERHEAD_BYTES
                + match &payload {
                    Payload::Steps(steps) => steps.bytes() as usize,
                    _ if request.command == command::READ => request.length as usize,
                    Payload::Data(data) => data.len(),
                };
            self.open_bytes.set(self.open_bytes.get() + cost);
            let is_first_read = request.command == command::READ
                && !self.gate.is_attached()
                && self.history.admission.get().is_none();
            // The task outlives the socket: a change must never be abandoned half way.
            spawn(Rc::clone(self).answer(request, payload, cost));
            if request.command == command::REGISTER || is_first_read {
                // The requests behind it count on the key. And a tool must get the disk's start before
                // anything else, or it could resume a copy there.
                self.wait_until(|| self.open_bytes.get() == 0).await;
            }

            turn_bytes += cost;
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                next_turn().await;
            }
            self.wait_until(|| {
                self.open_bytes.get() + self.outbox.queued_bytes() < MEMORY_LIMIT_BYTES
            })
            .await;
        }
    }

    async fn read_payload(
        &self,
        stream: &SharedStream<'_>,
        request: &Request,
    ) -> io::Result<Payload> {
        if matches!(request.command, command::READ | command::WRITE | command::PING) {
            nbd::require(request.length <= nbd::MAX_PAYLOAD_BYTES, "an oversized request")?;
        }
        let read = async |length| read_data(stream, length).await;
        Ok(match request.command {
            command::WRITE | command::PING => Payload::Data(read(request.length as usize).await?),
            command::WRITE_IN_STEPS if self.gate.is_attached() => {
                Payload::Steps(Steps::receive(request, stream, read).await?)
            }
            _ => Payload::Data(Bytes::new()),
        })
    }

    async fn is_ready_to_move(&self, move_by: &mut Option<Instant>) -> bool {
        let is_idle = || self.open_bytes.get() == 0 && self.outbox.queued_bytes() == 0;
        if self.host.loops.home(self.gate.id) == self.host.index {
            *move_by = None;
            return false;
        }
        if *move_by.get_or_insert(now() + MOVE_PATIENCE) <= now() {
            // A slow disk or a client that does not read only puts the move off.
            let _ = timeout(MOVE_PATIENCE, self.wait_until(is_idle)).await;
            *move_by = Some(now() + MOVE_RETRY_PAUSE);
        }
        is_idle()
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.memory_freed.notified().await;
        }
    }

    async fn answer(self: Rc<Self>, request: Request, payload: Payload, cost: usize) {
        let meter = self.host.export.meters.of_loop(self.host.index);
        let began = now();
        meter.begin();
        let _admitted = match request.command {
            command::READ
            | command::PING
            | command::HEADROOM
            | command::HOLD
            | command::END_HOLD => None,
            _ => Some(self.host.export.holds.admit_change().await),
        };
        let outcome = match payload {
            Payload::Data(data) => self.perform(request, data).await,
            Payload::Steps(steps) => {
                let (places, bytes) = (steps.count() as u64, steps.bytes());
                let written = self.write_in_steps(steps).await;
                written.inspect(|()| meter.note_written(places, bytes)).map(|()| Bytes::new())
            }
        };
        let (error, payload) = match outcome {
            Ok(payload) => (0, payload),
            Err(code) => (code, Bytes::new()),
        };
        meter.end(&request, error, began.elapsed());
        let reply = Reply {
            error,
            cookie: request.cookie,
            position: self.host.export.volume.witness().position,
            payload_bytes: payload.len() as u32,
        };
        self.outbox.append(|buffer| reply.encode(self.gate.is_attached(), buffer));
        self.outbox.push(payload);
        self.open_bytes.set(self.open_bytes.get() - cost);
        self.memory_freed.notify_waiters();
    }

    async fn perform(&self, request: Request, payload: Bytes) -> Result<Bytes, u32> {
        let (export, gate) = (&self.host.export, &self.gate);
        let Request { offset, length, flags, .. } = request;
        let range = offset..offset.saturating_add(length.into());
        let inside = self.is_inside(&range);
        match request.command {
            command::READ if inside && gate.is_attached() => {
                return export
                    .read(gate, offset, length as usize, command_flag::on_rot(flags))
                    .await;
            }
            command::READ if inside => {
                self.admit_reader(offset).await?;
                return export.read(gate, offset, length as usize, OnRot::Fail).await;
            }
            command::WRITE if inside => self.change(offset, Content::Data(payload), flags).await?,
            command::WRITE_ZEROES if inside && flags & command_flag::NO_HOLE != 0 => {
                for part in split(range, ZEROS_BYTES) {
                    let mut zeros = Buffer::new((part.end - part.start) as usize);
                    zeros.fill(0);
                    self.change(part.start, Content::Data(zeros.freeze()), flags).await?;
                }
            }
            command::TRIM | command::WRITE_ZEROES if inside => {
                self.change(offset, Content::Zeros(length.into()), flags).await?;
            }
            command::FLUSH => export.flush(gate, self.history.written_until.get()).await?,
            // As NBD advises. Our own client takes that code for a full host, and would wait.
            command::WRITE | command::WRITE_ZEROES
                if is_sectors(offset, length.into()) && !gate.is_attached() =>
            {
                return Err(nbd::error::NO_SPACE);
            }
            _ if !gate.is_attached() => return Err(nbd::error::INVALID),
            command::REGISTER => export.register(gate, Key(offset)).await?,
            command::PREEMPT => export.preempt(gate, Key(offset)).await?,
            command::LIST_KEYS => {
                let keys = export.access.keys().await;
                gate.check()?;
                return Ok(keys.iter().flat_map(|key| key.0.to_be_bytes()).collect());
            }
            command::GROW | command::HOLD if self.is_with_a_node => {
                return Err(nbd::error::RESERVED);
            }
            command::GROW => export.grow(gate, offset).await?,
            command::HOLD => {
                export.holds.begin(gate.id, &export.volume, Duration::from_millis(offset)).await?
            }
            command::END_HOLD => export.holds.end(gate.id)?,
            command::HEADROOM => {
                let fields = export.volume.headroom().into_iter();
                let fields = fields.flat_map(|it| {
                    [it.free_bytes, it.stored_bytes, it.total_bytes, it.charges_overwrites.into()]
                });
                return Ok(fields.flat_map(u64::to_be_bytes).collect());
            }
            command::PING => {
                self.link.end_crawl();
                let (reading, mut answer) = (self.link.read().unwrap_or_default(), Vec::new());
                answer.put_u32(reading.delivered_packets);
                answer.put_u32(reading.lost_packets);
                answer.put_u64(reading.delivered_bytes);
                answer.put_slice(&payload);
                return Ok(answer.into());
            }
            _ => return Err(nbd::error::INVALID),
        }
        Ok(Bytes::new())
    }

    async fn admit_reader(&self, offset: u64) -> Result<(), u32> {
        if let Some(verdict) = self.history.admission.get() {
            return verdict;
        }
        let _admitted = self.host.export.holds.admit_change().await;
        let verdict = self.host.export.copiers.admit(&self.gate, offset).await;
        self.history.admission.set(Some(verdict));
        verdict
    }

    fn is_inside(&self, range: &Range<u64>) -> bool {
        is_sectors(range.start, range.end - range.start)
            && range.end <= self.host.export.volume.size_bytes()
    }

    async fn write_in_steps(&self, steps: Steps) -> Result<(), u32> {
        if !steps.ranges().all(|range| self.is_inside(&range)) {
            return Err(nbd::error::INVALID);
        }
        let is_stream = steps.is_stream;
        let route = |content: &Content| match is_stream {
            true => Route::Direct,
            false => self.history.burst.route(content, now),
        };
        self.host.export.write_in_steps(&self.gate, steps, route).await
    }

    async fn change(&self, offset: u64, content: Content, flags: u16) -> Result<(), u32> {
        let forced = flags & command_flag::FORCE != 0;
        let route = self.history.burst.route(&content, now);
        let position = self.host.export.change(&self.gate, offset, content, forced, route).await?;
        self.history.written_until.set(self.history.written_until.get().max(position));
        Ok(())
    }
}

fn is_sectors(offset: u64, length: u64) -> bool {
    length > 0 && (offset | length).is_multiple_of(SECTOR_BYTES as u64)
}
