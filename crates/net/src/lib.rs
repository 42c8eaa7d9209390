//! Authenticated, ordered, framed connections between the processes of one cluster.
//!
//! Protocols are written against [`Network`], so that they run unchanged on sockets and in the
//! simulator.

mod connection;
mod error;

pub use connection::{
    Connection, FrameSink, FrameSource, Listener, MAX_FRAME_BYTES, Network, Receiver, Sender,
    Service,
};
pub use error::NetError;
