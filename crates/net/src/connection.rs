//! What a network offers, whatever carries it.

use std::net::SocketAddr;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures::future::{LocalBoxFuture, poll_fn};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{NetError, Reading, Revoked};

/// No encoded message may be longer. Sending or receiving a longer one ends the connection.
pub const MAX_FRAME_BYTES: usize = 4 << 20;

/// What a connection is for. Both ends must agree, which catches an address that was mistyped or
/// has been taken over by another role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Service {
    /// A lock client talking to a master.
    Locks = 1,
    /// A node calling another node.
    Calls = 2,
    /// An operator's command asking a process about itself.
    Status = 3,
}

/// One process's way to reach the others. It knows the cluster's identity, the credentials, and
/// the IP address to connect from.
pub trait Network {
    /// Port 0 picks a free port; see [`Listener::address`].
    fn listen(&self, address: SocketAddr, service: Service) -> Result<Box<dyn Listener>, NetError>;

    /// Makes one attempt. It may take seconds to fail if packets are being dropped.
    fn connect(
        &self,
        address: SocketAddr,
        service: Service,
    ) -> LocalBoxFuture<'static, Result<Connection, NetError>>;

    /// `None` if it has no certificates.
    fn revoked(&self) -> Option<&Revoked> {
        None
    }
}

/// Dropping it stops the listening, and leaves accepted connections open.
pub trait Listener {
    fn address(&self) -> SocketAddr;

    /// The next peer that has proved who it is. Others are logged and dropped, and delay nobody.
    /// Cancel-safe.
    fn accept(&mut self) -> LocalBoxFuture<'_, Connection>;
}

/// Messages arrive in order and at most once. If the connection breaks, a tail of them is lost.
pub struct Connection {
    pub sender: Sender,
    pub receiver: Receiver,
    pub peer: SocketAddr,
}

/// A network's side of a [`Sender`]. Dropping it delivers what is queued and then ends the stream.
pub trait FrameSink {
    fn is_to_a_node(&self) -> bool {
        false
    }

    /// Queues one frame: whatever `encode` appends to the buffer that it is given.
    fn send(&self, encode: &mut dyn FnMut(&mut Vec<u8>));
    /// Bytes that were queued and have not yet left this process.
    fn queued_bytes(&self) -> usize;
    /// How well the network carries what is sent, however busy the two processes are.
    fn reading(&self) -> Option<Reading>;
    /// Ends both directions at once; what is queued may be lost. The local source fails next.
    fn close(&self);
}

/// A network's side of a [`Receiver`].
pub trait FrameSource {
    /// Shows the next frame to `decode`, wherever it lies. Once it has failed, it keeps failing.
    fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        decode: &mut dyn FnMut(&[u8]),
    ) -> Poll<Result<(), NetError>>;
}

/// The sending half. When its last clone is dropped, the peer gets what was queued and then
/// [`NetError::Closed`].
#[derive(Clone)]
pub struct Sender(Rc<dyn FrameSink>);

impl Sender {
    pub fn new(sink: impl FrameSink + 'static) -> Self {
        Self(Rc::new(sink))
    }

    /// Whether the peer has only a node's certificate.
    pub fn is_to_a_node(&self) -> bool {
        self.0.is_to_a_node()
    }

    /// Never blocks or fails: a broken connection shows at the [`Receiver`]. All that is sent in
    /// one turn of the event loop leaves in one write.
    pub fn send<Message: Serialize + ?Sized>(&self, message: &Message) {
        self.0.send(&mut |buffer| {
            postcard::to_io(message, buffer).expect("every message type can be encoded");
        });
    }

    pub fn queued_bytes(&self) -> usize {
        self.0.queued_bytes()
    }

    /// See [`FrameSink::reading`].
    pub fn reading(&self) -> Option<Reading> {
        self.0.reading()
    }

    /// Ends both directions at once. What is queued may be lost.
    pub fn close(&self) {
        self.0.close();
    }
}

/// The receiving half.
pub struct Receiver(Box<dyn FrameSource>);

impl Receiver {
    pub fn new(source: impl FrameSource + 'static) -> Self {
        Self(Box::new(source))
    }

    /// Cancel-safe. Messages that came in one read are returned without a task switch. After an
    /// error the connection is of no further use: drop both halves.
    pub async fn receive<Message: DeserializeOwned>(&mut self) -> Result<Message, NetError> {
        let decoded = poll_fn(|context| {
            let mut decoded = None;
            let decode = &mut |frame: &[u8]| decoded = Some(postcard::from_bytes(frame));
            self.0.poll_frame(context, decode).map_ok(|()| decoded.expect("a frame was shown"))
        });
        decoded.await?.map_err(|error| {
            tracing::warn!(%error, "a peer sent a malformed message");
            NetError::Malformed(error)
        })
    }
}
