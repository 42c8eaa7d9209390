//! Serves one client. Each request is a task of its own, and is answered as soon as it is done.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_net::{NetError, Outbox, Stream};
use glockworks_runtime::{spawn, timeout};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;

use super::access::Gate;
use super::buffer::Buffer;
use super::export::Export;
use super::negotiation::{Choice, answer_attach, negotiate};
use crate::Key;
use crate::extents::{Content, split};
use crate::nbd::{self, Reply, Request, command, command_flag};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is not read while its requests and replies hold this much memory. It is well above
/// our own client's window, so a lease write always gets in.
const MEMORY_LIMIT_BYTES: usize = 64 << 20;
const REQUEST_OVERHEAD_BYTES: usize = 4096;
/// After taking on this much work, a connection lets the others on its thread have a turn.
const TURN_BYTES: usize = 256 << 10;
const ZEROS_BYTES: u64 = 1 << 20;

pub async fn serve(export: Arc<Export>, socket: TcpStream, peer: SocketAddr) {
    let (stream, gate) = match admit(&export, socket).await {
        Ok(Some(admitted)) => admitted,
        Ok(None) => return,
        Err(error) => return tracing::warn!(%peer, %error, "refused a connection"),
    };
    let connection = Rc::new(Connection {
        export,
        gate,
        outbox: Outbox::default(),
        open_bytes: Cell::new(0),
        memory_freed: Notify::new(),
        written_until: Cell::new(0),
    });
    let (reader, writer) = tokio::io::split(stream);
    let outcome = tokio::select! {
        biased;
        // First, so that a client that has been hung up on is sent nothing more.
        () = connection.gate.hung_up() => Ok(()),
        outcome = connection.outbox.write_to(writer, || connection.memory_freed.notify_waiters()) => outcome,
        Err(error) = connection.receive(reader) => Err(error),
    };
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%peer, %error, "closing a connection");
        }
        outcome => tracing::debug!(%peer, ?outcome, "a connection ended"),
    }
}

async fn admit(
    export: &Export,
    socket: TcpStream,
) -> Result<Option<(Stream, Arc<Gate>)>, NetError> {
    let negotiated = timeout(HANDSHAKE_TIMEOUT, negotiate(export, socket)).await;
    let (mut stream, choice) =
        negotiated.map_err(|_| io::Error::from(io::ErrorKind::TimedOut))??;
    let gate = match choice {
        Choice::Standard => export.access.open_gate(None),
        Choice::Attach(attach) => answer_attach(export, &mut stream, &attach).await?,
        Choice::Leave => return Ok(None),
    };
    Ok(Some((stream, gate)))
}

struct Connection {
    export: Arc<Export>,
    gate: Arc<Gate>,
    outbox: Outbox,
    /// Memory held by requests that are not yet answered.
    open_bytes: Cell<usize>,
    memory_freed: Notify,
    /// The log position that covers every change that this client has been told is complete.
    written_until: Cell<u64>,
}

impl Connection {
    async fn receive(self: &Rc<Self>, mut stream: impl AsyncRead + Unpin) -> io::Result<()> {
        let mut turn_bytes = 0;
        loop {
            let request = Request::read(&mut stream).await?;
            if request.command == command::DISCONNECT {
                self.wait_until(|| self.open_bytes.get() == 0).await;
                self.outbox.finish();
                return Ok(());
            }
            let transfers = matches!(request.command, command::READ | command::WRITE);
            let transfer_bytes = if transfers { request.length } else { 0 };
            nbd::require(transfer_bytes <= nbd::MAX_PAYLOAD_BYTES, "an oversized request")?;
            let mut payload = Bytes::new();
            if request.command == command::WRITE {
                let mut buffer = Buffer::new(request.length as usize);
                stream.read_exact(&mut buffer).await?;
                payload = buffer.freeze();
            }

            let cost = transfer_bytes as usize + REQUEST_OVERHEAD_BYTES;
            self.open_bytes.set(self.open_bytes.get() + cost);
            // The task outlives the socket: a change must never be abandoned half way.
            spawn(Rc::clone(self).answer(request, payload, cost));
            if request.command == command::REGISTER {
                // The requests behind it count on the key.
                self.wait_until(|| self.open_bytes.get() == 0).await;
            }

            turn_bytes += cost;
            if turn_bytes >= TURN_BYTES {
                turn_bytes = 0;
                tokio::task::yield_now().await;
            }
            self.wait_until(|| {
                self.open_bytes.get() + self.outbox.queued_bytes() < MEMORY_LIMIT_BYTES
            })
            .await;
        }
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) {
        while !condition() {
            self.memory_freed.notified().await;
        }
    }

    async fn answer(self: Rc<Self>, request: Request, payload: Bytes, cost: usize) {
        let (error, payload) = match self.perform(request, payload).await {
            Ok(payload) => (0, payload),
            Err(code) => (code, Bytes::new()),
        };
        let reply = Reply {
            error,
            cookie: request.cookie,
            position: self.export.volume.witness().position,
            payload_bytes: payload.len() as u32,
        };
        self.outbox.append(|buffer| reply.encode(self.gate.is_attached(), buffer));
        self.outbox.push(payload);
        self.open_bytes.set(self.open_bytes.get() - cost);
        self.memory_freed.notify_waiters();
    }

    async fn perform(&self, request: Request, payload: Bytes) -> Result<Bytes, u32> {
        let (export, gate) = (&self.export, &self.gate);
        let Request { offset, length, flags, .. } = request;
        let end = offset.saturating_add(length.into());
        let inside = length > 0 && end <= export.volume.size_bytes();
        match request.command {
            command::READ if inside => return export.read(gate, offset, length as usize).await,
            command::WRITE if inside => self.change(offset, Content::Data(payload), flags).await?,
            command::WRITE_ZEROES if inside && flags & command_flag::NO_HOLE != 0 => {
                for part in split(offset..end, ZEROS_BYTES) {
                    let mut zeros = Buffer::new((part.end - part.start) as usize);
                    zeros.fill(0);
                    self.change(part.start, Content::Data(zeros.freeze()), flags).await?;
                }
            }
            command::TRIM | command::WRITE_ZEROES if inside => {
                self.change(offset, Content::Zeros(length.into()), flags).await?;
            }
            command::FLUSH => export.flush(gate, self.written_until.get()).await?,
            _ if !gate.is_attached() => return Err(nbd::error::INVALID),
            command::REGISTER => export.register(gate, Key(offset)).await?,
            command::PREEMPT => export.preempt(gate, Key(offset)).await?,
            command::LIST_KEYS => {
                let keys = export.access.keys().await;
                gate.check()?;
                return Ok(keys.iter().flat_map(|key| key.0.to_be_bytes()).collect());
            }
            command::PING => {}
            _ => return Err(nbd::error::INVALID),
        }
        Ok(Bytes::new())
    }

    async fn change(&self, offset: u64, content: Content, flags: u16) -> Result<(), u32> {
        let forced = flags & command_flag::FORCE != 0;
        let position = self.export.change(&self.gate, offset, content, forced).await?;
        self.written_until.set(self.written_until.get().max(position));
        Ok(())
    }
}
