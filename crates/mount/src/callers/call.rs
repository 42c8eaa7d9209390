//! A request that is owed exactly one reply.

use std::any::Any;
use std::num::NonZeroU64;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::observer::Errand;
use glockworks_fs::interface::{Error, InodeId, NewInode, Side};
use glockworks_fuse::abi::{AttributesOut, InHeader, opcode};
use glockworks_fuse::inodes::with_birth;
use glockworks_fuse::request::Request;
use glockworks_machine::Machine;
use glockworks_supervisor::Listing;
use nix::errno::Errno;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::file_servers::FileServer;

/// Fails with `EIO` if it is dropped unanswered, as all are when the node is fenced.
pub struct Call {
    pub request: Request,
    pub inode: InodeId,
    /// What `names` keeps for a call that has started over.
    pub pass: Option<Rc<dyn Any>>,
    pub machine: Rc<dyn Machine>,
    /// Runs just before a reply that is no error, and can make it one.
    pub before_reply: Option<Box<dyn FnOnce() -> Result<(), Errno>>>,
    /// Where the supervisor has no other way to fail it.
    pub listing: Option<Box<Listing>>,
    /// The server whose mount this is.
    pub server: Option<Rc<FileServer>>,
    /// It is a change, from [an NFS or SMB server](super::file_servers).
    pub never_syncs: bool,
    /// Given in place of `EIO`, where the kernel would turn that into a lasting verdict.
    pub passing_error: Option<Errno>,
    /// The body, if it is a lookup.
    lookup: Option<Bytes>,
    /// For a reply with attributes.
    pub born: Option<NonZeroU64>,
    /// It came as a `STATX`. The kernel treats that as it does a `GETATTR`, so all but its reply is one here.
    asks_for_birth: bool,
    is_owed: bool,
    /// The kernel has accepted a reply that is no error.
    pub is_delivered: bool,
}

pub enum Failure {
    Filesystem(Error),
    Errno(Errno),
}

/// A handler replies by itself when it succeeds.
pub type Outcome<T = ()> = Result<T, Failure>;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Filesystem(error)
    }
}

impl From<Errno> for Failure {
    fn from(errno: Errno) -> Self {
        Self::Errno(errno)
    }
}

impl Call {
    pub fn new(mut request: Request, inode: InodeId, machine: Rc<dyn Machine>) -> Self {
        let asks_for_birth = request.header.opcode == opcode::STATX;
        if asks_for_birth {
            request.header.opcode = opcode::GETATTR;
        }
        Self {
            born: None,
            asks_for_birth,
            passing_error: request.passing_error(),
            lookup: (request.header.opcode == opcode::LOOKUP).then(|| request.body.clone()),
            request,
            inode,
            pass: None,
            machine,
            before_reply: None,
            listing: None,
            server: None,
            never_syncs: false,
            is_owed: true,
            is_delivered: false,
        }
    }

    pub fn thread(&self) -> u32 {
        self.request.header.thread
    }

    /// Its thread is outside our process namespace.
    pub fn is_from_outside(&self) -> bool {
        self.thread() == 0
    }

    /// Whose allowances of locks and open files the call draws on.
    pub fn account(&self) -> u32 {
        self.machine.account_of(self.request.header.user)
    }

    /// Whether the kernel sends such requests on its way along a path.
    pub fn is_part_of_a_walk(&self) -> bool {
        use opcode::{GETATTR, GETXATTR, LOOKUP, READLINK};
        matches!(self.request.header.opcode, LOOKUP | GETATTR | READLINK | GETXATTR)
    }

    pub fn is_about_the_inode_itself(&self) -> bool {
        use opcode::{FSYNCDIR, GETXATTR, IOCTL, LISTXATTR, REMOVEXATTR, SETATTR, SETXATTR};
        matches!(
            self.request.header.opcode,
            FSYNCDIR | GETXATTR | IOCTL | LISTXATTR | REMOVEXATTR | SETATTR | SETXATTR
        )
    }

    /// Call before anything has been taken from the request.
    pub fn errand(&self) -> Errand {
        let InHeader { unique, thread, opcode: operation, .. } = self.request.header;
        let is_a_name = matches!(operation, opcode::LOOKUP | opcode::UNLINK | opcode::RMDIR);
        let name = if is_a_name { self.request.body.clone() } else { Bytes::new() };
        Errand { number: unique, thread, operation, inode: self.inode.0, name }
    }

    pub fn new_inode(&self, mode: u32, umask: u32, side: Side) -> NewInode {
        let header = &self.request.header;
        NewInode {
            mode,
            user: header.user,
            group: header.group,
            umask,
            device: side.number(),
            link_target: Bytes::new(),
        }
    }

    pub fn reply(&mut self, message: &(impl IntoBytes + Immutable + ?Sized)) -> Outcome {
        self.deliver(message.as_bytes(), &[]);
        Ok(())
    }

    /// Returns false if the caller has gone, or the supervisor has answered in our place.
    pub fn deliver(&mut self, first: &[u8], second: &[u8]) -> bool {
        if let Some(Err(error)) = self.before_reply.take().map(|before_reply| before_reply()) {
            self.fail(error);
        }
        let unique = self.request.header.unique;
        let plain = self.asks_for_birth.then(|| AttributesOut::read_from_bytes(first));
        let longer = plain
            .map(|it| Box::new(with_birth(it.expect("a `GETATTR` gets attributes"), self.born)));
        let first = longer.as_deref().map_or(first, IntoBytes::as_bytes);
        self.is_delivered =
            std::mem::take(&mut self.is_owed) && self.machine.reply(unique, first, second).is_ok();
        self.is_delivered
    }

    pub fn fail(&mut self, error: Errno) {
        if std::mem::take(&mut self.is_owed) {
            if let Some(server) = &self.server {
                server.end_if_misled_by(error, &self.request.header);
            }
            let may_pass = matches!(error, Errno::EIO | Errno::ENOTCONN);
            let sparing = || self.machine.sparing_error(self.lookup.as_ref()?);
            let instead = if may_pass { self.passing_error.or_else(sparing) } else { None };
            let error = instead.unwrap_or(error);
            self.machine.fail(self.request.header.unique, error);
        }
    }

    /// Somebody else will reply.
    pub fn leave_unanswered(&mut self) {
        self.is_owed = false;
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.fail(Errno::EIO);
    }
}
