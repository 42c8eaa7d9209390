//! The queue of requests, and the replies that end them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use glockworks_fuse::abi::{self, InHeader, InitIn, InitOut, opcode};
use glockworks_fuse::request::Request;
use nix::errno::Errno;
use zerocopy::{FromBytes, IntoBytes};

use glockworks_machine::Frames;

use super::frames::frame_of;
use super::pages::Page;
use super::scheduler::{Queue, Sleep};
use super::{Kernel, Result, Thread};
use crate::world::{detail, world};

/// Marks the number of a request that has been sent again.
const RESENT: u64 = 1 << 63;

/// Runs inside the daemon's own write of the reply.
type Ending = Box<dyn FnOnce(Result<Bytes>)>;

#[derive(Default)]
pub struct Connection {
    unread: RefCell<VecDeque<(Request, Option<Ending>)>>,
    unanswered: RefCell<BTreeMap<u64, (Request, Ending)>>,
    /// The page of each write-back that has not been answered, and how much of it is written.
    pages: RefCell<BTreeMap<u64, (Rc<Page>, usize)>>,
    /// The handles whose releases have been sent.
    released: RefCell<BTreeSet<u64>>,
    readers: RefCell<Vec<Waker>>,
    last_unique: Cell<u64>,
    capabilities: Cell<u64>,
    is_aborted: Cell<bool>,
}

pub fn parse<T: FromBytes>(reply: &[u8]) -> T {
    T::read_from_prefix(reply).expect("a reply is too short").0
}

impl Connection {
    pub fn has_agreed(&self, capability: u64) -> bool {
        self.capabilities.get() & capability != 0
    }

    pub fn check(&self) -> Result {
        if self.is_aborted.get() { Err(Errno::ENODEV) } else { Ok(()) }
    }

    /// `from` is the thread that the request names. Writeback and releases name none.
    pub fn send(
        &self,
        from: Option<&Thread>,
        to: (u32, u64),
        parts: &[&[u8]],
        end: Option<Ending>,
    ) {
        self.send_with_page(from, to, parts, None, end);
    }

    pub(super) fn send_with_page(
        &self,
        from: Option<&Thread>,
        to: (u32, u64),
        parts: &[&[u8]],
        page: Option<(Rc<Page>, usize)>,
        end: Option<Ending>,
    ) {
        if self.is_aborted.get() {
            return end.into_iter().for_each(|end| end(Err(Errno::ENOTCONN)));
        }
        self.last_unique.update(|unique| unique + 2);
        let ((opcode, node), unique) = (to, self.last_unique.get());
        let (thread, user, group) =
            from.map_or((0, 0, 0), |it| (it.seen_as, it.user(), it.group()));
        let body = Bytes::from(parts.concat());
        let length = (size_of::<InHeader>() + body.len()) as u32;
        let header = InHeader { length, opcode, unique, node, user, group, thread, padding: 0 };
        let request =
            Request::parse([header.as_bytes(), &body].concat().into()).expect("it has a header");
        detail(format_args!("thread {thread} asks #{unique}: {}", Summary(&request)));
        world().count("requests from the kernel", 1);
        if opcode == opcode::RELEASE {
            self.released.borrow_mut().extend(request.peek::<u64>());
        }
        self.pages.borrow_mut().extend(page.map(|page| (unique, page)));
        self.unread.borrow_mut().push_back((request, end));
        self.wake_readers();
    }

    pub fn poll_read(&self, context: &mut Context<'_>) -> Poll<Result<Request>> {
        self.check()?;
        let Some((request, end)) = self.unread.borrow_mut().pop_front() else {
            let mut readers = self.readers.borrow_mut();
            readers.retain(|reader| !reader.will_wake(context.waker()));
            readers.push(context.waker().clone());
            return Poll::Pending;
        };
        let request = Request { came: glockworks_runtime::now(), ..request };
        if let Some(end) = end {
            self.unanswered.borrow_mut().insert(request.header.unique, (request.clone(), end));
        }
        Poll::Ready(Ok(request))
    }

    /// Linux writes a mapping's pages back before its release. Here a program that is given up can end
    /// without unmapping them.
    pub fn is_after_its_release(&self, write_back: &Request) -> bool {
        write_back.peek().is_ok_and(|handle: u64| self.released.borrow().contains(&handle))
    }

    pub fn frames_of(&self, request: &Request) -> Frames {
        let page = self.pages.borrow().get(&(request.header.unique & !RESENT)).cloned();
        Frames::new(Vec::from_iter(page.map(|(page, length)| frame_of(page, length))))
    }

    pub fn answer(&self, unique: u64, reply: Result<Bytes>) -> Result {
        let (_, end) = self.unanswered.borrow_mut().remove(&unique).ok_or(Errno::ENOENT)?;
        self.pages.borrow_mut().remove(&(unique & !RESENT));
        detail(format_args!("answers #{unique}: {:?}", reply.as_ref().map(Bytes::len)));
        end(reply);
        Ok(())
    }

    pub fn resend(&self) {
        for (_, (mut request, end)) in self.unanswered.take().into_iter().rev() {
            request.header.unique |= RESENT;
            self.unread.borrow_mut().push_front((request, Some(end)));
        }
        self.wake_readers();
    }

    fn wake_readers(&self) {
        self.readers.take().into_iter().for_each(Waker::wake);
    }
}

impl Kernel {
    /// Fails every request, from now on too.
    pub fn abort(&self) {
        let connection = &self.connection;
        connection.is_aborted.set(true);
        let unread = connection.unread.take().into_iter().filter_map(|(_, end)| end);
        let unanswered = connection.unanswered.take().into_values().map(|(_, end)| end);
        unread.chain(unanswered).for_each(|end| end(Err(Errno::ECONNABORTED)));
        connection.wake_readers();
    }

    /// Offers everything, so that the daemon's wishes decide.
    pub(super) fn begin_handshake(self: &Rc<Self>) {
        let (major, minor) = (abi::MAJOR_VERSION, abi::MINOR_VERSION);
        let init = InitIn { major, minor, readahead_bytes: 128 << 10, capabilities: u32::MAX };
        let kernel = Rc::downgrade(self);
        let end = move |reply: Result<Bytes>| {
            if let (Some(kernel), Ok(reply)) = (kernel.upgrade(), reply) {
                let InitOut { capabilities, more_capabilities, .. } = parse(&reply);
                let agreed = u64::from(more_capabilities) << 32 | u64::from(capabilities);
                kernel.connection.capabilities.set(agreed);
            }
        };
        let newer = abi::capability::MAP_DIRECT_HANDLES | abi::capability::RESEND;
        let missing = if self.maps_direct_handles() { 0 } else { newer };
        let more = (!missing >> 32) as u32;
        let parts = [init.as_bytes(), more.as_bytes()];
        self.connection.send(None, (opcode::INIT, 0), &parts, Some(Box::new(end)));
    }
}

impl Thread {
    /// Ends when the reply has come and this thread has a processor to take it in.
    pub(super) async fn ask(&self, opcode: u32, node: u64, parts: &[&[u8]]) -> Result<Bytes> {
        let slot = Rc::new((RefCell::new(None), Queue::default()));
        let filled = Rc::clone(&slot);
        let end = move |reply| {
            filled.0.replace(Some(reply));
            filled.1.wake_all();
        };
        self.kernel.connection.send(Some(self), (opcode, node), parts, Some(Box::new(end)));
        self.wait_until(&slot.1, Sleep::FOR_REPLY, || slot.0.borrow().is_some()).await;
        if let Some((_, length)) = self.activity.starved_after.get().filter(|it| it.0 == opcode) {
            self.activity.starved_after.set(None);
            world().sleep(length).await;
        }
        slot.0.take().expect("it has been waited for")
    }
}

/// A request, as a timeline shows it.
pub struct Summary<'a>(pub &'a Request);

impl std::fmt::Display for Summary<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Request { header: InHeader { opcode, node, .. }, body, .. } = self.0;
        write!(formatter, "{} ({opcode}) of {node:#x}", opcode::name(*opcode))?;
        match *opcode {
            opcode::LOOKUP | opcode::UNLINK | opcode::RMDIR => write!(formatter, " {body:?}"),
            opcode::READ | opcode::WRITE => {
                let abi::TransferIn { offset, length, transfer_flags, .. } = parse(body);
                write!(formatter, " {offset}+{length}, flags {transfer_flags}")
            }
            _ => Ok(()),
        }
    }
}
