//! The server's side of NBD's handshake.

use std::io;
use std::sync::Arc;

use bytes::{Buf, BufMut};
use glockworks_net::{NetError, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::access::Gate;
use super::buffer::ALIGNMENT;
use super::export::Export;
use glockworks_disk::nbd::{self, Attach, Attached, export_flag, info, option, option_reply};

const READ_BUFFER_BYTES: usize = 128 << 10;
/// What follows the export's flags for a client that has not declined it.
const HISTORIC_PADDING_BYTES: usize = 124;

/// How a client chose to go on from the handshake.
pub enum Choice {
    Standard,
    /// It is owed an [`answer_attach`].
    Attach(Attach),
    /// It only wanted to look.
    Leave,
}

pub async fn negotiate(
    export: &Export,
    mut socket: TcpStream,
) -> Result<(Stream, Choice), NetError> {
    let offered = nbd::FIXED_NEWSTYLE | nbd::NO_ZEROES;
    socket.write_all(&[&nbd::GREETING[..], &offered.to_be_bytes()].concat()).await?;
    let flags = socket.read_u32().await?;
    if flags | u32::from(nbd::NO_ZEROES) != u32::from(offered) {
        return Err(NetError::Stranger);
    }
    if export.transport.tls.is_some() {
        insist_on_tls(&mut socket).await?;
    }
    let mut stream = export.transport.secure_incoming(socket, READ_BUFFER_BYTES).await?;
    let wants_padding = flags & u32::from(nbd::NO_ZEROES) == 0;
    let choice = haggle(export, &mut stream, wants_padding).await?;
    Ok((stream, choice))
}

/// The socket is not buffered yet, so nothing sent in the clear can be taken as sent under TLS.
async fn insist_on_tls(socket: &mut TcpStream) -> io::Result<()> {
    loop {
        let (option, _) = nbd::read_option(socket).await?;
        nbd::require(option != option::EXPORT_NAME && option != option::ABORT, "TLS is required")?;
        if option == option::START_TLS {
            return nbd::write_option_reply(socket, option, option_reply::ACK, &[]).await;
        }
        nbd::write_option_reply(socket, option, option_reply::TLS_REQUIRED, &[]).await?;
    }
}

async fn haggle(export: &Export, stream: &mut Stream, wants_padding: bool) -> io::Result<Choice> {
    loop {
        let (option, data) = nbd::read_option(stream).await?;
        let mut reply =
            async |kind, data: &[u8]| nbd::write_option_reply(stream, option, kind, data).await;
        match option {
            option::ATTACH => {
                let malformed = |error| io::Error::new(io::ErrorKind::InvalidData, error);
                return postcard::from_bytes(&data).map(Choice::Attach).map_err(malformed);
            }
            option::ABORT => {
                // The client need not wait for this.
                let _ = reply(option_reply::ACK, &[]).await;
                return Ok(Choice::Leave);
            }
            option::LIST => {
                reply(option_reply::SERVER, &0_u32.to_be_bytes()).await?;
                reply(option_reply::ACK, &[]).await?;
            }
            option::INFO | option::GO => match (&data[..]).try_get_u32() {
                Err(_) => reply(option_reply::INVALID, &[]).await?,
                Ok(1..) => reply(option_reply::UNKNOWN_EXPORT, b"use the default export").await?,
                Ok(0) if export.is_old_copy() => {
                    reply(option_reply::POLICY, b"an old copy").await?
                }
                Ok(0) => {
                    let description = [&info::EXPORT.to_be_bytes()[..], &describe(export)].concat();
                    reply(option_reply::INFO, &description).await?;
                    reply(option_reply::INFO, &block_sizes()).await?;
                    reply(option_reply::ACK, &[]).await?;
                    if option == option::GO {
                        return Ok(Choice::Standard);
                    }
                }
            },
            option::EXPORT_NAME => {
                nbd::require(data.is_empty() && !export.is_old_copy(), "no such export")?;
                let mut description = describe(export);
                description.put_bytes(0, if wants_padding { HISTORIC_PADDING_BYTES } else { 0 });
                stream.write_all(&description).await?;
                stream.flush().await?;
                return Ok(Choice::Standard);
            }
            option::START_TLS if export.transport.tls.is_some() => {
                reply(option_reply::INVALID, &[]).await?
            }
            option::START_TLS => {
                reply(option_reply::POLICY, b"this store runs without TLS").await?
            }
            _ => reply(option_reply::UNSUPPORTED, &[]).await?,
        }
    }
}

/// Kept out of [`negotiate`] because it changes reservations, so no timeout may cut it short.
pub async fn answer_attach(
    export: &Export,
    stream: &mut Stream,
    attach: &Attach,
) -> io::Result<Arc<Gate>> {
    let gate = export.attach(attach).await;
    let attached = Attached {
        build: glockworks_net::Build::this(),
        size_bytes: export.volume.size_bytes(),
        witness: export.volume.witness(),
        writes_in_steps: true,
        ends: export.volume.run_ends(),
        is_unproven_copy: export.provenance.is_in_doubt(),
    };
    let answer = nbd::padded(&gate.as_ref().map(|_| attached));
    nbd::write_option_reply(stream, option::ATTACH, option_reply::ATTACH, &answer).await?;
    gate.map_err(|refusal| io::Error::other(format!("told the client that {refusal}")))
}

fn describe(export: &Export) -> Vec<u8> {
    use export_flag::{FLUSH, FORCE, HAS_FLAGS, READ_ONLY, TRIM, WRITE_ZEROES};
    let rights = if export.access.is_reserved() { READ_ONLY } else { FORCE | TRIM | WRITE_ZEROES };
    let mut description = Vec::new();
    description.put_u64(export.volume.size_bytes());
    description.put_u16(HAS_FLAGS | FLUSH | rights);
    description
}

fn block_sizes() -> Vec<u8> {
    let mut sizes = Vec::new();
    sizes.put_u16(info::BLOCK_SIZE);
    sizes.put_u32(nbd::SECTOR_BYTES as u32);
    sizes.put_u32(ALIGNMENT as u32);
    sizes.put_u32(nbd::MAX_PAYLOAD_BYTES);
    sizes
}
