//! Why a connection could not be made, or ended.

use std::io;
use std::net::SocketAddr;

use crate::{Levels, Service, WrongLevel};

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("cannot listen on {address}: {source}; is another process using that address?")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot reach {address}: {source}")]
    Connect { address: SocketAddr, source: io::Error },
    #[error("the connection was closed")]
    Closed,
    #[error("the connection broke: {0}")]
    Broken(#[from] io::Error),
    #[error("TLS failed: {0}; both sides need certificates from this cluster's authority")]
    Tls(io::Error),
    #[error("the peer does not speak this protocol; check the address and the TLS setting")]
    Stranger,
    #[error("the peer belongs to cluster {theirs:032x}, not {ours:032x}; check the address")]
    WrongCluster { ours: u128, theirs: u128 },
    #[error(
        "the peer speaks protocol version {theirs}, not {ours}; upgrade the older side, and skip no release"
    )]
    WrongVersion { ours: Levels, theirs: Levels },
    #[error(transparent)]
    WrongLevel(#[from] WrongLevel),
    #[error("the peer is not there for the {0:?} service; check the address")]
    WrongService(Service),
    #[error(
        "the peer has only a node's certificate; a server needs one from `glockworks certify --server`"
    )]
    NoServer,
    #[error("too many connections have not finished their handshake; is that address flooding us?")]
    Crowded,
    #[error("a frame of {0} bytes is over the limit")]
    OversizedFrame(usize),
    /// A bug of this process. Another connection would meet the same message again.
    #[error("a message of {0} bytes is over the limit, and cannot be sent")]
    Unsendable(usize),
    #[error("the peer sent a malformed message: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("the peer has stopped reading, and too much is queued for it")]
    Backlogged,
}

/// Whether the peer has refused our certificate as revoked. The store's client keeps only an error's words.
pub fn is_revocation(error: &impl ToString) -> bool {
    error.to_string().contains(&format!("{:?}", rustls::AlertDescription::CertificateRevoked))
}
