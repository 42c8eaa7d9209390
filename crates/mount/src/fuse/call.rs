//! A request that is owed exactly one reply.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::observer::Errand;
use glockworks_fs::interface::{Deadline, Error, InodeId};
use glockworks_runtime::sleep;
use nix::errno::Errno;
use zerocopy::{Immutable, IntoBytes};

use super::abi::{InHeader, opcode};
use super::request::Request;
use crate::callers::stacks::Stack;
use crate::callers::watches::{Caller, SystemCall, is_runnable};
use crate::machine::{Machine, Worker};
use crate::names::retries::SecondPass;

const LOOK_AGAIN: Duration = Duration::from_millis(20);

/// Fails with `EIO` if it is dropped unanswered, as all are when the node is fenced.
pub struct Call {
    pub request: Request,
    pub inode: InodeId,
    pub second_pass: Option<Rc<SecondPass>>,
    pub machine: Rc<dyn Machine>,
    /// Runs just before a reply that is no error.
    pub before_reply: Option<Box<dyn FnOnce()>>,
    is_owed: bool,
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
    pub fn new(request: Request, inode: InodeId, machine: Rc<dyn Machine>) -> Self {
        Self { request, inode, second_pass: None, machine, before_reply: None, is_owed: true }
    }

    pub fn thread(&self) -> u32 {
        self.request.header.thread
    }

    /// Whose allowances of locks and open files the call draws on.
    pub fn account(&self) -> u32 {
        self.machine.account_of(self.request.header.user)
    }

    pub fn caller(&self) -> Caller {
        Caller { thread: self.thread(), inode: self.inode, may_block: false }
    }

    /// Whether the kernel sends such requests on its way along a path.
    pub fn is_part_of_a_walk(&self) -> bool {
        use opcode::{GETATTR, GETXATTR, LOOKUP, READLINK};
        matches!(self.request.header.opcode, LOOKUP | GETATTR | READLINK | GETXATTR)
    }

    pub async fn system_call(&self) -> Result<SystemCall, Error> {
        let thread = self.thread();
        self.machine.start(async move |worker| SystemCall::of(worker, thread).await).await
    }

    pub async fn stack(&self) -> Option<Stack> {
        let thread = self.thread();
        self.machine.start(async move |worker| Stack::of(worker, thread).await).await
    }

    /// As [`Self::system_call`], but `Other` for a thread that is seen to be still on its way along
    /// a path. Such a lookup is none of those that the call is about.
    pub async fn system_call_past_walks(&self) -> Result<SystemCall, Error> {
        let system_call = self.system_call_once_asleep().await?;
        if !matches!(system_call, SystemCall::Rename | SystemCall::Make | SystemCall::Unknown) {
            return Ok(system_call);
        }
        Ok(match self.stack().await {
            Some(stack) if stack.is_walking => SystemCall::Other,
            Some(stack) if stack.is_making => SystemCall::Make,
            _ => system_call,
        })
    }

    /// A thread can lose its processor between sending a request and falling asleep, and `/proc` says
    /// nothing of it meanwhile. It could not take an answer in either, so it loses little by the wait.
    async fn system_call_once_asleep(&self) -> Result<SystemCall, Error> {
        let thread = self.thread();
        loop {
            let look = async move |worker: &dyn Worker| {
                (is_runnable(worker, thread).await, SystemCall::of(worker, thread).await)
            };
            match self.machine.start(look).await {
                (true, Ok(SystemCall::Unknown)) => {
                    Deadline::current().limit(sleep(LOOK_AGAIN)).await?
                }
                (_, system_call) => return system_call,
            }
        }
    }

    /// Whether this seems to be from the second pass of a call that removes or renames.
    pub fn has_names_frozen(&self) -> bool {
        self.second_pass.as_ref().is_some_and(|pass| pass.relies_on_names())
    }

    /// Call before anything has been taken from the request.
    pub fn errand(&self) -> Errand {
        let InHeader { unique, thread, opcode: operation, .. } = self.request.header;
        let is_a_name = matches!(operation, opcode::LOOKUP | opcode::UNLINK | opcode::RMDIR);
        let name = if is_a_name { self.request.body.clone() } else { Bytes::new() };
        Errand { number: unique, thread, operation, inode: self.inode.0, name }
    }

    pub fn reply(&mut self, message: &(impl IntoBytes + Immutable + ?Sized)) -> Outcome {
        self.deliver(message.as_bytes(), &[]);
        Ok(())
    }

    /// Returns false if the caller has gone, or the supervisor has answered in our place.
    pub fn deliver(&mut self, first: &[u8], second: &[u8]) -> bool {
        if let Some(before_reply) = self.before_reply.take() {
            before_reply();
        }
        let unique = self.request.header.unique;
        std::mem::take(&mut self.is_owed) && self.machine.reply(unique, first, second).is_ok()
    }

    pub fn fail(&mut self, error: Errno) {
        if std::mem::take(&mut self.is_owed) {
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
