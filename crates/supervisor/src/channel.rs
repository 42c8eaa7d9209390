//! What the daemon and its supervisor say to each other.

use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::Sentry;
use glockworks_fuse::request::Request;
use glockworks_machine::linux::bell::Bell;
use glockworks_runtime::{Socket, now, spawn};
use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, ControlMessageOwned, MsgFlags, recvmsg, sendmsg};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

/// What a supervisor and its undertaker look after.
#[derive(Clone, Serialize, Deserialize)]
pub struct Charge {
    pub mount_point: PathBuf,
    pub connection: u64,
    /// The list of the locks that programs hold.
    pub locks: Option<PathBuf>,
    /// The file that names a gateway's server.
    pub server: Option<PathBuf>,
    pub sentry: Option<Sentry>,
    /// The daemon and its supervisor, which fills its own in.
    pub processes: [u32; 2],
    /// How many supervisors the daemon has had before.
    pub number: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Look after this mount from now on, and say [`Report::Watching`].
    Watch(Charge),
    /// Treat this request as if you had read it yourself.
    Take(Passed),
    /// Cover for the daemon, empty the kernel's cache afresh, and say [`Report::Purged`].
    Purge,
    /// Fail the calls that you hold, and those that come, until you hand back.
    Refuse,
    /// Stop covering, send what you hold, and say [`Report::HandedBack`].
    HandBack,
    /// Fail all calls, and abort the connection once the kernel's cache is empty. This one comes
    /// from an operator, through [`super::forcing`].
    Abort,
}

#[derive(Serialize, Deserialize)]
pub enum Report {
    Watching,
    Covering,
    Purged,
    /// Every call that the daemon had in progress has been failed.
    Refused,
    /// The kernel's size of this file is being raised to this, past [`super::HIDDEN_END`].
    Hidden((u64, u64)),
    /// A request that has not been answered.
    Held(Passed),
    /// The writes that have been [kept](super::kept) before this place are the daemon's.
    Kept(u64),
    HandedBack,
}

/// A request on its way from one process to the other, whose clocks differ.
#[derive(Serialize, Deserialize)]
pub struct Passed {
    message: Bytes,
    age: Duration,
}

impl Passed {
    pub fn new(request: &Request) -> Self {
        Self { message: request.to_message().into(), age: request.came.elapsed() }
    }

    pub fn into_request(self) -> Result<Request, Errno> {
        Ok(Request { came: now() - self.age, ..Request::parse(self.message)? })
    }
}

/// The receiver ends when the other process does. Dropping the sender ends the other's receiver.
pub fn open<Out, In>(
    socket: UnixStream,
) -> io::Result<(UnboundedSender<Out>, UnboundedReceiver<In>)>
where
    Out: Serialize + 'static,
    In: DeserializeOwned + 'static,
{
    let (reader, mut writer) = (Socket::new(socket.try_clone()?)?, Socket::new(socket)?);
    let (sender, mut outgoing) = unbounded_channel::<Out>();
    let (incoming, receiver) = unbounded_channel();
    spawn(async move {
        while let Some(message) = outgoing.recv().await {
            let frame = postcard::to_stdvec(&message).expect("these messages always encode");
            let frame = [&(frame.len() as u32).to_le_bytes(), frame.as_slice()].concat();
            if writer.write_all(&frame).await.is_err() {
                break;
            }
        }
        let _already_gone = writer.shutdown().await;
    });
    spawn(async move {
        let mut reader = BufReader::new(reader);
        while let Ok(length) = reader.read_u32_le().await {
            let mut frame = vec![0; length as usize];
            if reader.read_exact(&mut frame).await.is_err() {
                break;
            }
            let message = postcard::from_bytes(&frame).expect("both ends are the same program");
            if incoming.send(message).is_err() {
                break;
            }
        }
    });
    Ok((sender, receiver))
}

/// For a supervisor and an undertaker: the device, the board, the sentry's socket, the proof, the set of tags, the vault of guards and the
/// pipe of requests, and then any bell's.
pub fn send_descriptors<const COUNT: usize>(
    socket: &UnixStream,
    descriptors: [RawFd; COUNT],
    bell: Option<&Bell>,
) -> io::Result<()> {
    let descriptors =
        Vec::from_iter(descriptors.into_iter().chain(bell.into_iter().flat_map(Bell::descriptors)));
    let rights = [ControlMessage::ScmRights(&descriptors)];
    sendmsg::<()>(socket.as_raw_fd(), &[IoSlice::new(&[0])], &rights, MsgFlags::empty(), None)?;
    Ok(())
}

#[expect(unsafe_code, reason = "descriptors arrive as plain numbers")]
pub fn receive_descriptors<const COUNT: usize>(
    socket: &UnixStream,
) -> io::Result<([OwnedFd; COUNT], Option<[OwnedFd; 4]>)> {
    let (mut byte, mut room) = ([0], nix::cmsg_space!([RawFd; 11]));
    let mut parts = [IoSliceMut::new(&mut byte)];
    let flags = MsgFlags::MSG_CMSG_CLOEXEC;
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut parts, Some(&mut room), flags)?;
    let Some(ControlMessageOwned::ScmRights(descriptors)) = message.cmsgs()?.next() else {
        return Err(io::ErrorKind::InvalidData.into());
    };
    // SAFETY: the kernel has just made these descriptors for us, so nothing else owns them.
    let mut owned = descriptors.into_iter().map(|it| unsafe { OwnedFd::from_raw_fd(it) });
    let first = Vec::from_iter(owned.by_ref().take(COUNT)).try_into();
    Ok((first.or(Err(io::ErrorKind::InvalidData))?, Vec::from_iter(owned).try_into().ok()))
}
