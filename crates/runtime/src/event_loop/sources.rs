//! Non-blocking descriptors, and what is known of their readiness.
//!
//! The kernel reports edges. A descriptor counts as ready from an event until an attempt shows it
//! not to be. No event is taken between an attempt and the note of its outcome, so none is lost.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use rustix::event::epoll::{self, EventData, EventFlags};

use super::wakers::{LoopId, this_loop};
use super::{EPOLL, wake_next_turn};

/// A descriptor that never runs dry lets the others have a turn after this many reads.
const READS_PER_TURN: u8 = 32;
const READING: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);
const ENDED: EventFlags = EventFlags::RDHUP.union(EventFlags::HUP).union(EventFlags::ERR);

#[derive(Default)]
struct Readiness {
    is_drained: bool,
    /// The end of a stream lies behind its last bytes, and has no edge of its own if they came together.
    has_ended: bool,
    reads_in_a_row: u8,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

thread_local! {
    /// By the number of the descriptor. An entry is reset when its number is registered again.
    static TABLE: RefCell<Vec<Readiness>> = const { RefCell::new(Vec::new()) };
}

pub fn announce(descriptor: usize, flags: EventFlags) {
    let (reader, writer) = TABLE.with_borrow_mut(|table| {
        let entry = &mut table[descriptor];
        let is_readable = flags.intersects(EventFlags::IN | ENDED);
        let is_writable = flags.intersects(EventFlags::OUT | ENDED);
        entry.has_ended |= flags.intersects(ENDED);
        entry.is_drained &= !is_readable;
        (entry.reader.take_if(|_| is_readable), entry.writer.take_if(|_| is_writable))
    });
    reader.into_iter().chain(writer).for_each(Waker::wake);
}

pub fn close() {
    TABLE.take();
}

/// A non-blocking descriptor, for one reader and one writer at a time. It belongs to the loop that
/// polled it last, so it can move between threads.
pub struct Source<T: AsFd> {
    descriptor: T,
    registration: Option<Registration>,
}

struct Registration {
    owner: LoopId,
    epoll: Arc<OwnedFd>,
    /// Room to write is only asked about once there has been none, since it causes idle wakes.
    watches_room: bool,
}

impl<T: AsFd> Source<T> {
    pub fn new(descriptor: T) -> Self {
        Self { descriptor, registration: None }
    }

    pub fn get_ref(&self) -> &T {
        &self.descriptor
    }

    /// Calls `read` whenever there may be something, until it gives anything but `EAGAIN`.
    pub fn poll_read<R>(
        &mut self,
        context: &mut Context<'_>,
        mut read: impl FnMut(&T) -> io::Result<R>,
    ) -> Poll<io::Result<R>> {
        self.register()?;
        loop {
            let may_read = self.edit(|entry| {
                if entry.is_drained {
                    entry.reader = Some(context.waker().clone());
                } else if entry.reads_in_a_row == READS_PER_TURN {
                    wake_next_turn(context.waker());
                } else {
                    entry.reads_in_a_row += 1;
                    return true;
                }
                entry.reads_in_a_row = 0;
                false
            });
            if !may_read {
                return Poll::Pending;
            }
            match read(&self.descriptor) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.edit(|entry| entry.is_drained = true)
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                outcome => return Poll::Ready(outcome),
            }
        }
    }

    /// Says that the read just made on a stream left room in its buffer, which spares the next one.
    pub fn note_short_read(&mut self) {
        self.edit(|entry| entry.is_drained = !entry.has_ended);
    }

    /// Calls `write` until it gives anything but `EAGAIN`.
    pub fn poll_write<R>(
        &mut self,
        context: &mut Context<'_>,
        write: impl FnOnce(&T) -> io::Result<R>,
    ) -> Poll<io::Result<R>> {
        match write(&self.descriptor) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.await_room(context)?;
                Poll::Pending
            }
            outcome => Poll::Ready(outcome),
        }
    }

    #[cold]
    fn await_room(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        self.register()?;
        let event = self.event();
        if let Some(registration) = self.registration.as_mut().filter(|it| !it.watches_room) {
            // Room that has come since the attempt is reported too.
            epoll::modify(&registration.epoll, &self.descriptor, event, READING | EventFlags::OUT)?;
            registration.watches_room = true;
        }
        self.edit(|entry| entry.writer = Some(context.waker().clone()));
        Ok(())
    }

    fn register(&mut self) -> io::Result<()> {
        match &self.registration {
            Some(registration) if registration.owner == this_loop() => Ok(()),
            _ => self.move_here(),
        }
    }

    #[cold]
    fn move_here(&mut self) -> io::Result<()> {
        self.withdraw();
        let epoll = EPOLL.with_borrow(Clone::clone).expect("sources work only inside `block_on`");
        epoll::add(&epoll, &self.descriptor, self.event(), READING)?;
        self.registration = Some(Registration { owner: this_loop(), epoll, watches_room: false });
        TABLE.with_borrow_mut(|table| {
            table.resize_with(table.len().max(self.number() + 1), Readiness::default);
            table[self.number()] = Readiness::default();
        });
        Ok(())
    }

    /// Closing would not do, if the descriptor has a duplicate.
    fn withdraw(&mut self) {
        if let Some(Registration { epoll, .. }) = self.registration.take() {
            let _nothing_to_be_done = epoll::delete(epoll, &self.descriptor);
        }
    }

    fn edit<R>(&self, edit: impl FnOnce(&mut Readiness) -> R) -> R {
        TABLE.with_borrow_mut(|table| edit(&mut table[self.number()]))
    }

    fn number(&self) -> usize {
        self.descriptor.as_fd().as_raw_fd() as usize
    }

    fn event(&self) -> EventData {
        EventData::new_u64(self.number() as u64)
    }
}

impl<T: AsFd> Drop for Source<T> {
    fn drop(&mut self) {
        self.withdraw();
    }
}
