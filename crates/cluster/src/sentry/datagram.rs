//! What a sentry and its askers send, and the sockets that take nothing else.
//!
//! Each datagram is signed with the sentry's secrets, which are not sent, and an answer
//! has its question's number.

use std::io;
use std::net::SocketAddr;

use aws_lc_rs::{constant_time, hmac};
use glockworks_lock::Incarnation;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockFilter, Socket, Type};

use super::{Remains, Sentry};

pub const MOST_BYTES: usize = 80;
pub const PREFIX_BYTES: usize = 8;
const SIGNATURE_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saying {
    WhatRemains,
    Remains(Remains),
    DoesItLive(Incarnation),
    Lives(bool),
    /// No member needs its farewell any more.
    Dismissed,
}

impl Sentry {
    pub(super) fn sign(self, number: u64, saying: Saying) -> Vec<u8> {
        let body = postcard::to_stdvec(&(number, saying)).expect("it is only numbers");
        [&self.prefix()[..], self.signature(&body).as_ref(), &body].concat()
    }

    pub(super) fn verify(self, datagram: &[u8]) -> Option<(u64, Saying)> {
        let (signature, body) = datagram.get(PREFIX_BYTES..)?.split_at_checked(SIGNATURE_BYTES)?;
        constant_time::verify_slices_are_equal(signature, self.signature(body).as_ref()).ok()?;
        postcard::from_bytes(body).ok()
    }

    fn signature(self, body: &[u8]) -> hmac::Tag {
        let key = [self.question, self.farewell].map(u64::to_le_bytes).concat();
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), body)
    }

    fn prefix(self) -> [u8; PREFIX_BYTES] {
        *self.signature(&[]).as_ref().first_chunk().expect("a signature is longer")
    }

    /// The kernel drops whatever begins as none of this sentry's datagrams does, so a stranger's
    /// flood cannot fill the queue.
    pub(super) fn listen(self, address: SocketAddr) -> io::Result<Socket> {
        const UDP_HEADER_BYTES: u32 = 8;
        let load = |offset| SockFilter::new(0x20, 0, 0, UDP_HEADER_BYTES + offset);
        let skip_unless = |word, steps| SockFilter::new(0x15, 0, steps, word);
        let keep = |bytes| SockFilter::new(0x06, 0, 0, bytes);
        // A filter reads its words with the high byte first.
        let words = u64::from_be_bytes(self.prefix());
        let (first, second) = ((words >> 32) as u32, words as u32);
        let steps = [
            load(0),
            skip_unless(first, 3),
            load(4),
            skip_unless(second, 1),
            keep(u32::MAX),
            keep(0),
        ];
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.attach_filter(&steps)?;
        socket.set_reuse_port(address.port() != 0)?;
        socket.bind(&address.into())?;
        Ok(socket)
    }
}
