//! Moves one connection's bytes: requests out, whole replies in.
//!
//! That is done on the caller's thread, except while a stream is passing. Then the cipher and the
//! socket would take half of that thread's time, so the connection goes to a thread of its own. It
//! moves only between two replies, and takes along whatever has not been written yet.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::Builder;

use bytes::{BufMut, Bytes, BytesMut};
use glockworks_net::{Outbox, SharedStream, Stream};
use glockworks_runtime::{next_turn, try_block_on, when_woken};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use crate::nbd::Reply;

const LONG_BYTES: usize = 512 << 10;
/// More than a node reads ahead.
const MOST_USED_ROOMS: usize = 40;

/// What the session and whichever thread has the connection tell each other.
#[derive(Default)]
pub struct Signs {
    /// Set whenever bytes come.
    pub heard: AtomicBool,
    /// Whether the connection should have a thread of its own.
    pub streaming: AtomicBool,
}

/// Memory for replies. The heap gives long blocks back to the kernel, so a stream keeps its own, and
/// does not fault each page in afresh.
struct Rooms {
    /// Each gets its room back once the reply that had it is dropped.
    used: VecDeque<BytesMut>,
    are_kept: bool,
}

impl Rooms {
    fn take(&mut self, length: usize) -> BytesMut {
        if !self.are_kept || length < LONG_BYTES {
            return BytesMut::with_capacity(length);
        }
        let free = self.used.iter_mut().position(|room| room.try_reclaim(LONG_BYTES));
        let mut room = free.and_then(|index| self.used.remove(index)).unwrap_or_default();
        if room.capacity() < length {
            room = BytesMut::with_capacity(length);
        }
        self.used.truncate(MOST_USED_ROOMS - 1);
        self.used.push_front(room.split_off(room.capacity()));
        room
    }
}

enum News {
    Reply(Reply, Bytes),
    Over(io::Result<Returned>),
}

struct Returned {
    stream: Stream,
    unwritten: Vec<Bytes>,
    /// What is still in here comes after `unwritten`.
    unfetched: UnboundedReceiver<Vec<Bytes>>,
}

/// Runs until the connection or `take` fails. Dropping the future closes the connection.
pub async fn carry(
    mut stream: Stream,
    outbox: &Outbox,
    signs: &Arc<Signs>,
    mut take: impl FnMut(Reply, Bytes) -> io::Result<()>,
) -> io::Error {
    loop {
        if let Err(error) = pump(&mut stream, outbox, signs, false, &mut take).await {
            return error;
        }
        match Box::pin(pump_aside(stream, outbox, signs, &mut take)).await {
            Ok(returned) => stream = returned,
            Err(error) => return error,
        }
    }
}

/// Ends well after the first reply at which the connection belongs on the other thread.
async fn pump(
    stream: &mut Stream,
    outbox: &Outbox,
    signs: &Signs,
    is_aside: bool,
    mut take: impl FnMut(Reply, Bytes) -> io::Result<()>,
) -> io::Result<()> {
    let stream = SharedStream::new(stream);
    let receive = async {
        let mut rooms = Rooms { used: VecDeque::new(), are_kept: is_aside };
        loop {
            let (reply, payload) = read_reply(&stream, &signs.heard, &mut rooms).await?;
            take(reply, payload)?;
            if signs.streaming.load(Ordering::Relaxed) != is_aside {
                return Ok(());
            }
            if reply.payload_bytes as usize >= LONG_BYTES {
                // The next requests must leave meanwhile, or the store runs dry.
                next_turn().await;
            }
        }
    };
    tokio::select! {
        biased;
        outcome = outbox.write_to(&stream, || ()) => outcome,
        outcome = when_woken(receive) => outcome,
    }
}

async fn read_reply(
    mut stream: &SharedStream<'_>,
    heard: &AtomicBool,
    rooms: &mut Rooms,
) -> io::Result<(Reply, Bytes)> {
    let reply = Reply::read_attached(&mut stream).await?;
    heard.store(true, Ordering::Relaxed);
    let length = reply.payload_bytes as usize;
    let mut payload = rooms.take(length).limit(length);
    stream.read_payload(&mut payload, || heard.store(true, Ordering::Relaxed)).await?;
    Ok((reply, payload.into_inner().into()))
}

/// Lends the connection to a new thread, which ends when this does.
///
/// That is only for speed. So the connection stays here unless the thread has got its event loop.
async fn pump_aside(
    stream: Stream,
    outbox: &Outbox,
    signs: &Arc<Signs>,
    mut take: impl FnMut(Reply, Bytes) -> io::Result<()>,
) -> io::Result<Stream> {
    let ((outgoing, to_write), (tell, mut news)) = (unbounded_channel(), unbounded_channel());
    let ((ask, asked), its_signs) = (oneshot::channel(), Arc::clone(signs));
    let _it_then_asks_for_nothing = Builder::new().name("disk-stream".into()).spawn(move || {
        let outcome = try_block_on(async {
            let (lend, lent) = oneshot::channel();
            let _nobody_waits = ask.send(lend);
            let stream = lent.await.or(Err(io::ErrorKind::ConnectionAborted))?;
            borrow(stream, to_write, &its_signs, &tell).await
        });
        let _nobody_waits = tell.send(News::Over(outcome.flatten()));
    });
    let Ok(lend) = asked.await else {
        signs.streaming.store(false, Ordering::Relaxed);
        return Ok(stream);
    };
    let _the_thread_is_waiting = lend.send(stream);
    let Returned { stream, mut unwritten, mut unfetched } = loop {
        tokio::select! {
            biased;
            () = outbox.has_more() => drop(outgoing.send(outbox.take_unwritten())),
            news = news.recv() => match news.expect("the thread says when it is over") {
                News::Reply(reply, payload) => take(reply, payload)?,
                News::Over(outcome) => break outcome?,
            },
        }
    };
    unwritten.extend(std::iter::from_fn(|| unfetched.try_recv().ok()).flatten());
    unwritten.extend(outbox.take_unwritten());
    unwritten.into_iter().for_each(|bytes| outbox.push(bytes));
    Ok(stream)
}

async fn borrow(
    mut stream: Stream,
    mut to_write: UnboundedReceiver<Vec<Bytes>>,
    signs: &Signs,
    tell: &UnboundedSender<News>,
) -> io::Result<Returned> {
    let outbox = Outbox::default();
    let abandoned = || io::Error::from(io::ErrorKind::ConnectionAborted);
    let pass_on = |reply, payload| tell.send(News::Reply(reply, payload)).map_err(|_| abandoned());
    let fetch = async {
        while let Some(pieces) = to_write.recv().await {
            pieces.into_iter().for_each(|bytes| outbox.push(bytes));
        }
    };
    tokio::select! {
        biased;
        () = fetch => return Err(abandoned()),
        outcome = pump(&mut stream, &outbox, signs, true, pass_on) => outcome?,
    }
    Ok(Returned { stream, unwritten: outbox.take_unwritten(), unfetched: to_write })
}
