//! A socket whose bytes go in TLS [`Records`].
//!
//! A process has hundreds of connections, and each is idle between two messages. So they borrow their
//! thread's buffers, which are in the processor's cache, and keep one only while it holds something
//! (journal/records-in-shared-buffers.md).

use std::cell::{Cell, RefCell};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use glockworks_runtime::Socket;
use rustls::Error;
use smallvec::SmallVec;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};

use crate::records::{Content, HEADER_BYTES, LONGEST_RECORD_BYTES, Records, record_bytes, refusal};
use crate::revoked::Peer;
use crate::stream::Duplex;

const MOST_SPARE_BUFFERS: usize = 4;
/// As much as an outbox gives at a time.
const LONGEST_WRITE_BYTES: usize = 512 << 10;

thread_local! {
    static SPARE_INCOMING: RefCell<SmallVec<[Box<[u8]>; MOST_SPARE_BUFFERS]>> = RefCell::default();
    static SPARE_OUTGOING: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub struct Secured {
    socket: Socket,
    records: Records,
    pub(crate) peer: Option<Peer>,
    /// Empty, or `buffer_bytes` long. Outside the two ranges it has other connections' bytes.
    incoming: Box<[u8]>,
    buffer_bytes: usize,
    unopened: Range<usize>,
    /// What is still to be read of the latest record, which was opened where it lay.
    opened: Range<usize>,
    /// Why there is no more to read.
    end: Option<Result<(), Box<Error>>>,
    outgoing: Vec<u8>,
    sent_bytes: usize,
    has_sealed_end: bool,
}

impl Secured {
    pub fn new(socket: Socket, records: Records, buffer_bytes: usize) -> Self {
        Self {
            socket,
            records,
            peer: None,
            incoming: Box::default(),
            buffer_bytes: buffer_bytes.max(2 * LONGEST_RECORD_BYTES),
            unopened: 0..0,
            opened: 0..0,
            end: None,
            outgoing: Vec::new(),
            sent_bytes: 0,
            has_sealed_end: false,
        }
    }

    fn check(&self) -> io::Result<()> {
        self.end.clone().unwrap_or(Ok(())).map_err(|error| refusal(*error))
    }

    /// Returns false if no whole record has come.
    fn open_record(&mut self) -> Result<bool, Error> {
        let unopened = &mut self.incoming[self.unopened.clone()];
        let length = unopened.first_chunk().map_or(HEADER_BYTES, record_bytes);
        if length > LONGEST_RECORD_BYTES {
            return Err(Error::PeerSentOversizedRecord);
        }
        let Some(record) = unopened.get_mut(..length) else { return Ok(false) };
        let start = self.unopened.start + HEADER_BYTES;
        match self.records.open(record)? {
            Content::Data(bytes) => self.opened = start..start + bytes,
            Content::End => self.end = Some(Ok(())),
        }
        self.unopened.start += length;
        self.give_back_if_empty();
        Ok(true)
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.incoming.is_empty() {
            let spare = SPARE_INCOMING.with_borrow_mut(|spares| {
                let latest = spares.iter().rposition(|it| it.len() == self.buffer_bytes)?;
                Some(spares.remove(latest))
            });
            self.incoming = spare.unwrap_or_else(|| vec![0; self.buffer_bytes].into());
        } else if self.unopened.start > self.buffer_bytes / 2 {
            self.incoming.copy_within(self.unopened.clone(), 0);
            self.unopened = 0..self.unopened.len();
        }
        let mut room = ReadBuf::new(&mut self.incoming[self.unopened.end..]);
        let outcome = Pin::new(&mut self.socket).poll_read(context, &mut room);
        let received = room.filled().len();
        self.unopened.end += received;
        self.give_back_if_empty();
        ready!(outcome)?;
        Poll::Ready(if received == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    fn give_back_if_empty(&mut self) {
        if self.unopened.is_empty() && self.opened.is_empty() && !self.incoming.is_empty() {
            (self.unopened, self.opened) = (0..0, 0..0);
            SPARE_INCOMING.with_borrow_mut(|spares| {
                if spares.len() == MOST_SPARE_BUFFERS {
                    spares.remove(0);
                }
                spares.push(std::mem::take(&mut self.incoming));
            });
        }
    }

    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.outgoing.is_empty() {
            let unsent = &self.outgoing[self.sent_bytes..];
            // So several records go by `sendmsg`, which is how fault tests tell data from a request.
            let (first, rest) = unsent.split_at(unsent.len().min(LONGEST_RECORD_BYTES));
            let parts = &[first, rest].map(IoSlice::new)[..1 + usize::from(!rest.is_empty())];
            self.sent_bytes +=
                ready!(Pin::new(&mut self.socket).poll_write_vectored(context, parts))?;
            if self.sent_bytes == self.outgoing.len() {
                self.sent_bytes = 0;
                self.outgoing.clear();
                SPARE_OUTGOING.set(std::mem::take(&mut self.outgoing));
            }
        }
        Poll::Ready(Ok(()))
    }
}

impl Duplex for Secured {
    fn socket(&mut self) -> &mut Socket {
        &mut self.socket
    }

    fn is_with_a_node(&self) -> bool {
        self.peer.as_ref().is_some_and(|peer| peer.is_only_a_node)
    }

    fn can_be_revoked(&self) -> bool {
        self.peer.is_some()
    }
}

impl AsyncBufRead for Secured {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        this.peer.as_ref().map_or(Ok(()), Peer::check)?;
        while this.opened.is_empty() {
            if this.end.is_some() {
                return Poll::Ready(this.check().map(|()| &[][..]));
            }
            match this.open_record() {
                Ok(true) => {}
                Ok(false) => ready!(this.poll_receive(context))?,
                Err(error) => this.end = Some(Err(error.into())),
            }
        }
        Poll::Ready(Ok(&this.incoming[this.opened.clone()]))
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        self.opened.start += bytes;
        self.give_back_if_empty();
    }
}

impl AsyncRead for Secured {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        room: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let opened = ready!(self.as_mut().poll_fill_buf(context))?;
        let bytes = opened.len().min(room.remaining());
        room.put_slice(&opened[..bytes]);
        self.consume(bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Secured {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_send(context))?;
        this.check()?;
        let length = pieces.iter().map(|piece| piece.len()).sum::<usize>().min(LONGEST_WRITE_BYTES);
        this.outgoing = SPARE_OUTGOING.take();
        this.records.seal(pieces, length, &mut this.outgoing);
        let _a_flush_sends_the_rest = this.poll_send(context)?;
        Poll::Ready(Ok(length))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_send(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !std::mem::replace(&mut this.has_sealed_end, true) {
            this.check()?;
            this.records.seal_end(&mut this.outgoing);
        }
        ready!(this.poll_send(context))?;
        Pin::new(&mut this.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
