//! A thread that makes the system calls when one turn has many short messages to send.
//!
//! Sending wakes the receiver, which costs the sender more than all else that it does with a short
//! message. A node that answers a whole farm would spend half of its one thread on that.

use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, mpsc};
use std::task::{Context, Poll, Waker};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use rustix::net::{SendFlags, Shutdown, send, shutdown};

/// `None` if the thread could not be started.
static COURIER: LazyLock<Option<mpsc::Sender<Arc<Parcel>>>> = LazyLock::new(|| {
    let (sender, parcels) = mpsc::channel();
    start(move || parcels.into_iter().for_each(Parcel::deliver)).then_some(sender)
});

fn start(work: impl FnOnce() + Send + 'static) -> bool {
    std::thread::Builder::new().name("courier".into()).spawn(work).is_ok()
}

/// One socket's bytes on their way. Nothing else may be written to it until they have gone.
pub(crate) struct Parcel {
    socket: Arc<OwnedFd>,
    /// Changes only under the mutex, and lets most writes do without that.
    is_out: AtomicBool,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    writer: Option<Waker>,
}

impl Parcel {
    pub(crate) fn new(socket: Arc<OwnedFd>) -> Arc<Self> {
        Arc::new(Self { socket, is_out: false.into(), contents: Mutex::default() })
    }

    pub(crate) fn poll_gone(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.is_out.load(Ordering::Acquire) {
            let mut contents = self.contents();
            if self.is_out.load(Ordering::Acquire) {
                contents.writer = Some(context.waker().clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    /// The last bytes must have gone. False if there is no courier.
    pub(crate) fn post(self: &Arc<Self>, bytes: &[u8]) -> bool {
        let Some(courier) = &*COURIER else { return false };
        {
            let mut contents = self.contents();
            contents.bytes.extend_from_slice(bytes);
            self.is_out.store(true, Ordering::Release);
        }
        courier.send(Arc::clone(self)).expect("the courier never ends");
        true
    }

    /// A peer that has stopped reading gets a thread to itself, so that it holds up no other.
    fn deliver(self: Arc<Self>) {
        if self.try_to_send() {
            return;
        }
        let parcel = Arc::clone(&self);
        let is_waited_for = start(move || {
            while !parcel.try_to_send() {
                // Only until the parcel is all that keeps the socket open.
                let patience = rustix::event::Timespec { tv_sec: 1, tv_nsec: 0 };
                _ = poll(&mut [PollFd::new(&*parcel.socket, PollFlags::OUT)], Some(&patience));
                if Arc::strong_count(&parcel.socket) == 1 {
                    return;
                }
            }
        });
        if !is_waited_for {
            self.end(self.contents(), false);
        }
    }

    /// False if the socket has no room for the rest.
    fn try_to_send(&self) -> bool {
        let mut contents = self.contents();
        while !contents.bytes.is_empty() {
            match send(&*self.socket, &contents.bytes, SendFlags::NOSIGNAL) {
                Ok(sent) => drop(contents.bytes.drain(..sent)),
                Err(Errno::AGAIN) => return false,
                Err(Errno::INTR) => {}
                Err(_) => break,
            }
        }
        let is_whole = contents.bytes.is_empty();
        self.end(contents, is_whole);
        true
    }

    fn end(&self, mut contents: MutexGuard<'_, Contents>, is_whole: bool) {
        if !is_whole {
            // Later bytes must not follow a gap.
            _ = shutdown(&*self.socket, Shutdown::Both);
            contents.bytes.clear();
        }
        self.is_out.store(false, Ordering::Release);
        let writer = contents.writer.take();
        drop(contents);
        writer.into_iter().for_each(Waker::wake);
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("nothing panics under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use futures::future::poll_fn;
    use tokio::io::AsyncWrite;

    use super::*;
    use crate::{Socket, block_on, sleep, spawn, wake_last};

    const MESSAGES: u32 = 3000;

    /// Writes last in each turn, beside the other sockets, as an outbox does.
    async fn write_numbers(mut socket: Socket) {
        let mut socket = std::pin::Pin::new(&mut socket);
        for number in 0..MESSAGES {
            let mut has_waited = false;
            poll_fn(|context| match std::mem::replace(&mut has_waited, true) {
                true => Poll::Ready(()),
                false => {
                    wake_last(context.waker().clone());
                    Poll::Pending
                }
            })
            .await;
            let message = number.to_le_bytes().repeat(100);
            let mut rest = &message[..];
            while !rest.is_empty() {
                let write = poll_fn(|context| socket.as_mut().poll_write(context, rest));
                rest = &rest[write.await.unwrap()..];
            }
        }
        poll_fn(|context| socket.as_mut().poll_shutdown(context)).await.unwrap();
    }

    #[test]
    fn bytes_keep_their_order_and_a_peer_that_does_not_read_holds_up_no_other() {
        let expected: Vec<u8> = (0..MESSAGES).flat_map(|it| it.to_le_bytes().repeat(100)).collect();
        let read = move |mut far: UnixStream| {
            let mut received = Vec::new();
            far.read_to_end(&mut received).unwrap();
            assert!(received == expected);
        };
        let (near, mut far): (Vec<_>, Vec<_>) = (0..8).map(|_| UnixStream::pair().unwrap()).unzip();
        let readers = std::thread::spawn(move || {
            let (late, read) = (far.remove(0), &read);
            std::thread::scope(|scope| {
                far.into_iter().for_each(|far| _ = scope.spawn(move || read(far)));
            });
            read(late);
        });
        block_on(async {
            for near in near {
                let mut socket = Socket::new(near).unwrap();
                socket.allow_courier();
                spawn(write_numbers(socket));
            }
            while !readers.is_finished() {
                sleep(Duration::from_millis(5)).await;
            }
        });
        readers.join().unwrap();
        assert!(LazyLock::get(&COURIER).is_some(), "nothing went by courier");
    }
}
