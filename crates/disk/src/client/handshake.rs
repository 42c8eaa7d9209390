//! Connects to a store and attaches to it.

use std::io;
use std::net::SocketAddr;

use glockworks_net::{Build, NetError, Stream, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::DiskError;
use crate::nbd::{self, Attach, Attached, Refusal, option, option_reply};

const READ_BUFFER_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    /// The store may be restarting or cut off.
    #[error(transparent)]
    Passing(NetError),
    /// Trying again would get the same answer.
    #[error(transparent)]
    Lasting(DiskError),
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        // That is how rustls and our own parsers say "I understood you, and no".
        if error.kind() == io::ErrorKind::InvalidData {
            return unreachable_store(&format!("{error}; check its address and the certificates"));
        }
        Self::Passing(error.into())
    }
}

impl From<NetError> for HandshakeError {
    fn from(error: NetError) -> Self {
        match error {
            NetError::Tls(error) => error.into(),
            error => Self::Passing(error),
        }
    }
}

impl From<Refusal> for HandshakeError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Fenced => Self::Lasting(DiskError::Fenced),
            Refusal::DifferentDisk | Refusal::OldCopy => {
                Self::Lasting(DiskError::Replaced(refusal.to_string()))
            }
            Refusal::WrongCluster => unreachable_store(&refusal.to_string()),
            Refusal::Superseded | Refusal::Failed => io::Error::other(refusal).into(),
        }
    }
}

fn unreachable_store(why: &str) -> HandshakeError {
    HandshakeError::Lasting(DiskError::Unreachable(why.to_owned()))
}

pub async fn attach(
    transport: &Transport,
    address: SocketAddr,
    attach: Attach,
) -> Result<(Stream, Attached), HandshakeError> {
    let mut socket = transport.dial(address).await?;
    nbd::require(nbd::read_array(&mut socket).await? == nbd::GREETING, "not an NBD server")?;
    nbd::require(socket.read_u16().await? & nbd::FIXED_NEWSTYLE != 0, "too old an NBD server")?;
    socket.write_u32(nbd::FIXED_NEWSTYLE.into()).await?;
    if transport.tls.is_some() {
        nbd::write_option(&mut socket, option::START_TLS, &[]).await?;
        if nbd::read_option_reply(&mut socket).await?.0 != option_reply::ACK {
            return Err(unreachable_store("it runs without TLS, and this process with it"));
        }
    }
    let mut stream = transport.secure_outgoing(socket, READ_BUFFER_BYTES).await?;
    if stream.is_with_a_node() {
        return Err(unreachable_store(&NetError::NoServer.to_string()));
    }
    nbd::write_option(&mut stream, option::ATTACH, &nbd::padded(&attach)).await?;
    match nbd::read_option_reply(&mut stream).await? {
        (option_reply::ATTACH, data) => {
            let answer: Result<Attached, Refusal> = postcard::from_bytes(&data)
                .map_err(|_| unreachable_store("its answer is malformed"))?;
            let attached = answer?;
            let (ours, theirs) = (Build::this().levels, attached.build.levels);
            let misfit = NetError::WrongVersion { ours, theirs };
            match attach.key {
                _ if ours.overlap(theirs) => Ok((stream, attached)),
                // A node that is at work loses nothing by waiting for the right store to be put back.
                Some(_) => Err(HandshakeError::Passing(misfit)),
                None => Err(unreachable_store(&misfit.to_string())),
            }
        }
        (option_reply::TLS_REQUIRED, _) => {
            Err(unreachable_store("it runs with TLS, and this process without"))
        }
        _ => Err(unreachable_store("it is an NBD server without this version's reservations")),
    }
}
