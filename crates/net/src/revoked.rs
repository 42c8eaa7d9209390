//! The certificates that are no longer good, and the end of the connections made with them.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use glockworks_runtime::{Socket, sleep};
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};

use crate::certificates::Identity;
use crate::stream::Duplex;
use crate::{Serial, Stream};

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// It only grows. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Revoked(Arc<Mutex<Flags>>);

#[derive(Debug, Default)]
struct Flags {
    of_each_peer: BTreeMap<Serial, Arc<AtomicBool>>,
    raised: Vec<Serial>,
    lacks_list: bool,
}

impl Revoked {
    /// For a process that keeps no list of its own. Until [`Self::note_whole_list`], it accepts no
    /// certificate that can be revoked.
    pub fn expect_list(&self) {
        self.0.lock().lacks_list = true;
    }

    pub fn note_whole_list(&self) {
        self.0.lock().lacks_list = false;
    }

    pub fn lacks_list(&self) -> bool {
        self.0.lock().lacks_list
    }

    pub async fn await_list(&self) {
        while self.lacks_list() {
            sleep(LOOK_INTERVAL).await;
        }
    }

    pub fn add(&self, serials: impl IntoIterator<Item = Serial>) {
        for serial in serials {
            if !self.flag(serial).swap(true, Relaxed) {
                tracing::info!(%serial, "this certificate is revoked");
                self.0.lock().raised.push(serial);
            }
        }
    }

    /// In the order in which this process learnt of them.
    pub fn all(&self) -> Vec<Serial> {
        self.0.lock().raised.clone()
    }

    pub(crate) fn has(&self, serial: Serial) -> bool {
        self.flag(serial).load(Relaxed)
    }

    /// Nothing more is read from the result once its peer's certificate is revoked.
    pub(crate) fn guard(&self, stream: Stream, peer: Identity) -> Stream {
        Box::new(RevocableStream { stream, peer, is_revoked: self.flag(peer.serial) })
    }

    fn flag(&self, serial: Serial) -> Arc<AtomicBool> {
        Arc::clone(self.0.lock().of_each_peer.entry(serial).or_default())
    }
}

struct RevocableStream {
    stream: Stream,
    peer: Identity,
    is_revoked: Arc<AtomicBool>,
}

impl RevocableStream {
    fn readable(&mut self) -> io::Result<Pin<&mut Stream>> {
        match self.is_revoked.load(Relaxed) {
            true => Err(io::Error::other("the peer's certificate has been revoked")),
            false => Ok(Pin::new(&mut self.stream)),
        }
    }
}

impl Duplex for RevocableStream {
    fn socket(&mut self) -> &mut Socket {
        self.stream.socket()
    }

    fn is_with_a_node(&self) -> bool {
        self.peer.is_only_a_node
    }

    fn can_be_revoked(&self) -> bool {
        true
    }
}

impl AsyncRead for RevocableStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_mut().readable()?.poll_read(context, buffer)
    }
}

impl AsyncBufRead for RevocableStream {
    fn poll_fill_buf(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<&[u8]>> {
        self.get_mut().readable()?.poll_fill_buf(context)
    }

    fn consume(mut self: Pin<&mut Self>, bytes: usize) {
        Pin::new(&mut self.stream).consume(bytes);
    }
}

impl AsyncWrite for RevocableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
