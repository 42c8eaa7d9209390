//! The wire format: fixed newstyle NBD, and our extension to it (see `docs/internals/store.md`).

use std::io;

use bytes::{Buf, BufMut};
use glockworks_net::FULL_SIZE_BYTES;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::Key;
use crate::hearsay::RunEnds;

pub const SECTOR_BYTES: usize = 512;
/// The longest read or write that NBD clients may assume a server takes.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;
/// Far more than any option needs, and little for a stranger to make us allocate.
const MAX_OPTION_BYTES: u32 = FULL_SIZE_BYTES as u32;

pub const GREETING: [u8; 16] = *b"NBDMAGICIHAVEOPT";
pub const FIXED_NEWSTYLE: u16 = 1;
pub const NO_ZEROES: u16 = 2;

const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const ATTACHED_REPLY_MAGIC: u32 = u32::from_be_bytes(*b"GLKR");

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const START_TLS: u32 = 5;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    /// Ours: like `GO`, but with an [`Attach`](super::Attach), and it turns the extension on.
    pub const ATTACH: u32 = u32::from_be_bytes(*b"GLKB");
}

pub mod option_reply {
    const ERROR: u32 = 1 << 31;
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const UNSUPPORTED: u32 = ERROR | 1;
    pub const POLICY: u32 = ERROR | 2;
    pub const INVALID: u32 = ERROR | 3;
    pub const TLS_REQUIRED: u32 = ERROR | 5;
    pub const UNKNOWN_EXPORT: u32 = ERROR | 6;
    /// Ours: carries a `Result<Attached, Refusal>`.
    pub const ATTACH: u32 = 0x474c;
}

pub mod info {
    pub const EXPORT: u16 = 0;
    pub const BLOCK_SIZE: u16 = 3;
}

pub mod export_flag {
    pub const HAS_FLAGS: u16 = 1;
    pub const READ_ONLY: u16 = 1 << 1;
    pub const FLUSH: u16 = 1 << 2;
    pub const FORCE: u16 = 1 << 3;
    pub const TRIM: u16 = 1 << 5;
    pub const WRITE_ZEROES: u16 = 1 << 6;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISCONNECT: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const WRITE_ZEROES: u16 = 6;
    // Ours. The first two carry their key in the offset field.
    pub const REGISTER: u16 = 0x4701;
    pub const PREEMPT: u16 = 0x4702;
    pub const LIST_KEYS: u16 = 0x4703;
    /// Answered with the packets that the store has delivered and lost on this connection, and the
    /// bytes that it has delivered. It carries padding of its length, which ends the answer too.
    pub const PING: u16 = 0x4704;
    /// Carries the new size in the offset field.
    pub const GROW: u16 = 0x4705;
    /// Answered with the bytes that are free, those stored, and the total, and then 1 if overwrites take room.
    pub const HEADROOM: u16 = 0x4706;
    /// Carries [`Steps`](crate::Steps).
    pub const WRITE_IN_STEPS: u16 = 0x4707;
    /// Carries the hold's longest time in the offset field, in milliseconds.
    pub const HOLD: u16 = 0x4710;
    pub const END_HOLD: u16 = 0x4711;
}

pub mod command_flag {
    use crate::OnRot;

    pub const FORCE: u16 = 1;
    pub const NO_HOLE: u16 = 2;
    /// Ours, for writes in steps.
    pub const STREAM: u16 = 1 << 13;
    // Ours, for reads.
    const MARK_ROT: u16 = 1 << 14;
    const SALVAGE: u16 = 1 << 15;
    /// A store before 0.8.0 takes this for an ordinary read.
    const SEEK_ROT: u16 = MARK_ROT | SALVAGE;

    pub fn for_rot(on_rot: OnRot) -> u16 {
        match on_rot {
            OnRot::Fail => 0,
            OnRot::Mark => MARK_ROT,
            OnRot::Salvage => SALVAGE,
            OnRot::Seek => SEEK_ROT,
        }
    }

    pub fn on_rot(flags: u16) -> OnRot {
        match flags & (MARK_ROT | SALVAGE) {
            MARK_ROT => OnRot::Mark,
            SALVAGE => OnRot::Salvage,
            SEEK_ROT => OnRot::Seek,
            _ => OnRot::Fail,
        }
    }
}

pub mod error {
    pub const RESERVED: u32 = 1;
    pub const IO: u32 = 5;
    /// Ours.
    pub const FENCED: u32 = 13;
    pub const INVALID: u32 = 22;
    pub const NO_SPACE: u32 = 28;
    /// Ours, for a growth.
    pub const TOO_LARGE: u32 = 27;
    /// Ours.
    pub const HOLD_RAN_OUT: u32 = 110;
}

/// A state of the store that a client has seen to be durable. A store that cannot account for it
/// has gone back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub store_id: u128,
    /// How many times the store had been started before.
    pub run_number: u64,
    /// Tells apart the runs of two copies of one store.
    pub run_id: u64,
    /// Rises with every durable change.
    pub position: u64,
}

impl Witness {
    /// Whether a store that has reached this state is known to have reached the other.
    pub fn covers(self, other: Self) -> bool {
        (self.store_id, self.run_id) == (other.store_id, other.run_id)
            && self.position >= other.position
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attach {
    pub cluster_id: u128,
    /// Names a handle. Each new connection of a session shuts out the ones before it.
    pub session: u64,
    pub connection_number: u64,
    pub key: Option<Key>,
    pub witness: Option<Witness>,
    /// A client that has only read may have seen the wrong disk, so it cannot condemn this one.
    pub has_written: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attached {
    pub size_bytes: u64,
    pub witness: Witness,
    /// A store from before that command leaves zeros here.
    pub writes_in_steps: bool,
    /// Zeros, from a store before 0.5.0.
    pub build: glockworks_net::Build,
    /// None, from a store before 0.6.0.
    pub ends: RunEnds,
    /// See [`Disk::is_unproven_copy`](crate::Disk::is_unproven_copy).
    pub is_unproven_copy: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it belongs to another cluster")]
    WrongCluster,
    #[error("it holds a new or different disk from the one that was in use")]
    DifferentDisk,
    #[error("it holds an old copy of the disk, without writes that were once durable")]
    OldCopy,
    #[error("the key has been preempted")]
    Fenced,
    #[error("a newer connection has taken over")]
    Superseded,
    #[error("it cannot record reservations")]
    Failed,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Request {
    pub flags: u16,
    pub command: u16,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        buffer.put_u32(REQUEST_MAGIC);
        buffer.put_u16(self.flags);
        buffer.put_u16(self.command);
        buffer.put_u64(self.cookie);
        buffer.put_u64(self.offset);
        buffer.put_u32(self.length);
    }

    pub async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = &read_array::<28>(stream).await?[..];
        require(bytes.get_u32() == REQUEST_MAGIC, "not an NBD request")?;
        Ok(Self {
            flags: bytes.get_u16(),
            command: bytes.get_u16(),
            cookie: bytes.get_u64(),
            offset: bytes.get_u64(),
            length: bytes.get_u32(),
        })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Reply {
    pub error: u32,
    pub cookie: u64,
    /// The store's durable [`Witness::position`].
    pub position: u64,
    pub payload_bytes: u32,
}

impl Reply {
    /// Only an attached client is told the last two fields.
    pub fn encode(&self, attached: bool, buffer: &mut Vec<u8>) {
        buffer.put_u32(if attached { ATTACHED_REPLY_MAGIC } else { SIMPLE_REPLY_MAGIC });
        buffer.put_u32(self.error);
        buffer.put_u64(self.cookie);
        if attached {
            buffer.put_u64(self.position);
            buffer.put_u32(self.payload_bytes);
        }
    }

    pub async fn read_attached(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Self> {
        let mut bytes = &read_array::<28>(stream).await?[..];
        require(bytes.get_u32() == ATTACHED_REPLY_MAGIC, "not a reply from a block store")?;
        let reply = Self {
            error: bytes.get_u32(),
            cookie: bytes.get_u64(),
            position: bytes.get_u64(),
            payload_bytes: bytes.get_u32(),
        };
        require(reply.payload_bytes <= MAX_PAYLOAD_BYTES, "an oversized reply")?;
        Ok(reply)
    }
}

pub async fn write_option(
    stream: &mut (impl AsyncWrite + Unpin),
    option: u32,
    data: &[u8],
) -> io::Result<()> {
    write_negotiation(stream, &[&OPTION_MAGIC.to_be_bytes(), &option.to_be_bytes()], data).await
}

pub async fn read_option(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(u32, Vec<u8>)> {
    require(stream.read_u64().await? == OPTION_MAGIC, "not an NBD option")?;
    Ok((stream.read_u32().await?, read_negotiation_data(stream).await?))
}

pub async fn write_option_reply(
    stream: &mut (impl AsyncWrite + Unpin),
    option: u32,
    kind: u32,
    data: &[u8],
) -> io::Result<()> {
    let header =
        [&OPTION_REPLY_MAGIC.to_be_bytes()[..], &option.to_be_bytes(), &kind.to_be_bytes()];
    write_negotiation(stream, &header, data).await
}

/// Returns the kind of reply, and its data.
pub async fn read_option_reply(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<(u32, Vec<u8>)> {
    let mut header = &read_array::<16>(stream).await?[..];
    require(header.get_u64() == OPTION_REPLY_MAGIC, "not a reply to an NBD option")?;
    let _option = header.get_u32();
    Ok((header.get_u32(), read_negotiation_data(stream).await?))
}

/// Encodes either half of an attachment, padded so that it fails on a path that drops large packets.
/// On such a path a client could renew its lease, and keep its locks, but never write back.
pub fn padded(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(message).expect("plain data can be encoded");
    bytes.resize(FULL_SIZE_BYTES, 0);
    bytes
}

async fn write_negotiation(
    stream: &mut (impl AsyncWrite + Unpin),
    header: &[&[u8]],
    data: &[u8],
) -> io::Result<()> {
    let mut message = header.concat();
    message.put_u32(data.len() as u32);
    message.put_slice(data);
    stream.write_all(&message).await?;
    stream.flush().await
}

async fn read_negotiation_data(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = stream.read_u32().await?;
    require(length <= MAX_OPTION_BYTES, "an oversized NBD option")?;
    let mut data = vec![0; length as usize];
    stream.read_exact(&mut data).await?;
    Ok(data)
}

pub async fn read_array<const N: usize>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

/// Fails the connection if the peer has broken the protocol.
pub fn require(condition: bool, complaint: &'static str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, complaint)) }
}
