//! Authenticated, ordered, framed connections between the processes of one cluster.
//!
//! Protocols are written against [`Network`], so that they run unchanged on sockets and in the
//! simulator. [`TcpNetwork`] is the real one. It is built from a [`Transport`], which makes byte
//! streams with or without mutual TLS, and an [`Outbox`], which batches writes; the disk's client
//! and the block store speak their own protocol over those two.

mod build;
mod certificates;
mod connection;
mod error;
mod framing;
mod handshake;
mod hello;
mod lobby;
mod outbox;
mod records;
mod refusals;
mod revoked;
mod secured;
mod stream;
mod tcp;
mod tls;
mod transport;
mod verifier;

pub use build::{Build, LEVEL_OF_0_7, LEVEL_OF_0_8, Levels, Release, WrongLevel};
pub use certificates::{Authority, CertificateError, Credentials, Role, Serial};
pub use connection::{
    Connection, FrameSink, FrameSource, Listener, MAX_FRAME_BYTES, Network, Receiver, Sender,
    Service,
};
pub use error::{NetError, is_revocation};
pub use glockworks_runtime::Reading;
pub use hello::{FULL_SIZE_BYTES, full_size_padding};
pub use lobby::{Admission, Lobby, MOST_HANDSHAKES};
pub use outbox::Outbox;
pub use refusals::Refusals;
pub use revoked::Revoked;
pub use stream::{SharedStream, Stream};
pub use tcp::TcpNetwork;
pub use tls::Tls;
pub use transport::Transport;
