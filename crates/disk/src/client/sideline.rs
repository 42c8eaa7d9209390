//! A second connection, which takes half of a long stream. One thread's cipher is too slow for a fast
//! link, at either end.
//!
//! It attaches under the first connection's number, so the store bars both when the client reconnects,
//! and if either fails both are dropped. It carries only reads and commits, which no flush need cover.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use glockworks_net::{Outbox, Stream};
use glockworks_runtime::{sleep, when_woken};

use super::session::{
    PING_COOKIE, SILENT_TICKS_BEFORE_PING, SILENT_TICKS_BEFORE_RECONNECTING, WATCHDOG_TICK,
};
use super::wire::{self, Signs};
use crate::nbd::{Reply, Request, command};

#[derive(Default)]
pub struct Sideline {
    outbox: Outbox,
    /// The length of each open request, by its cookie.
    open: RefCell<BTreeMap<u64, u64>>,
    was_used: Cell<bool>,
}

impl Sideline {
    /// Where to send the request, unless this has its half of `all_bytes`, which include the request's.
    pub fn take(&self, cookie: u64, bytes: u64, all_bytes: u64) -> Option<&Outbox> {
        let mut open = self.open.borrow_mut();
        (2 * (open.values().sum::<u64>() + bytes) <= all_bytes).then(|| {
            open.insert(cookie, bytes);
            self.was_used.set(true);
            &self.outbox
        })
    }

    /// Ends well once it has been idle for a tick.
    pub async fn carry(
        &self,
        stream: Stream,
        take: impl Fn(Reply, Bytes) -> io::Result<()>,
    ) -> io::Result<()> {
        let signs = Arc::new(Signs { streaming: true.into(), ..Signs::default() });
        let take = |reply: Reply, payload| {
            let is_a_ping = self.open.borrow_mut().remove(&reply.cookie).is_none();
            if is_a_ping { Ok(()) } else { take(reply, payload) }
        };
        tokio::select! {
            biased;
            error = wire::carry(stream, &self.outbox, &signs, take) => Err(error),
            outcome = when_woken(self.watch(&signs)) => outcome,
        }
    }

    /// The first connection may go on answering while this one is dead.
    async fn watch(&self, signs: &Signs) -> io::Result<()> {
        let mut silent_ticks = 0;
        while silent_ticks < SILENT_TICKS_BEFORE_RECONNECTING {
            sleep(WATCHDOG_TICK).await;
            if !self.was_used.take() && self.open.borrow().is_empty() {
                return Ok(());
            }
            silent_ticks = if signs.heard.swap(false, Relaxed) { 0 } else { silent_ticks + 1 };
            if silent_ticks == SILENT_TICKS_BEFORE_PING {
                let ping =
                    Request { command: command::PING, cookie: PING_COOKIE, ..Request::default() };
                self.outbox.append(|buffer| ping.encode(buffer));
            }
        }
        Err(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering a stream"))
    }
}
