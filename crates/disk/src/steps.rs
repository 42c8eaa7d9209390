//! A whole commit as one request: writes in two steps, which the disk keeps in order.
//!
//! On the wire, the request's length counts the writes, and its offset those of the first step. A
//! table follows, with each write's offset (64 bits) and length (32 bits), and then their bytes. A
//! length of zero repeats the bytes of the write before, so a mirrored record is sent once.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use glockworks_net::Outbox;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::nbd::{Request, command, require};

const ENTRY_BYTES: usize = 12;
const MOST_WRITES: usize = 1024;
/// As for any other request, so that a slow link shows progress as often.
const MOST_BYTES: u64 = 1 << 20;

/// Offsets, and what goes there. No two overlap, and none is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Steps {
    pub first: Vec<(u64, Bytes)>,
    pub second: Vec<(u64, Bytes)>,
}

impl Steps {
    fn writes(&self) -> impl Iterator<Item = &(u64, Bytes)> {
        self.first.iter().chain(&self.second)
    }

    pub fn count(&self) -> usize {
        self.first.len() + self.second.len()
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.writes().map(|(offset, data)| *offset..offset.saturating_add(data.len() as u64))
    }

    pub fn bytes(&self) -> u64 {
        self.writes().map(|(_, data)| data.len() as u64).sum()
    }

    pub fn fit_one_request(&self) -> bool {
        (1..=MOST_WRITES).contains(&self.count()) && self.bytes() <= MOST_BYTES
    }

    pub(crate) fn send(&self, cookie: u64, outbox: &Outbox) {
        let entries = || {
            let earlier = [None].into_iter().chain(self.writes().map(|(_, data)| Some(data)));
            self.writes().zip(earlier).map(|((offset, data), earlier)| {
                let is_repeat = earlier.is_some_and(|it| it.as_ptr_range() == data.as_ptr_range());
                (*offset, (!is_repeat).then_some(data))
            })
        };
        let (offset, length) = (self.first.len() as u64, self.count() as u32);
        outbox.append(|buffer| {
            Request { flags: 0, command: command::WRITE_IN_STEPS, cookie, offset, length }
                .encode(buffer);
            for (offset, data) in entries() {
                buffer.put_u64(offset);
                buffer.put_u32(data.map_or(0, Bytes::len) as u32);
            }
        });
        entries().filter_map(|(_, data)| data).for_each(|data| outbox.push(data.clone()));
    }

    /// Takes what follows `request`. `read_data` reads so many bytes from the same stream.
    pub async fn receive(
        request: &Request,
        mut stream: impl AsyncRead + Unpin,
        read_data: impl AsyncFn(usize) -> io::Result<Bytes>,
    ) -> io::Result<Self> {
        let count = request.length as usize;
        require(count <= MOST_WRITES && request.offset <= count as u64, "too many writes")?;
        let mut table = vec![0; count * ENTRY_BYTES];
        stream.read_exact(&mut table).await?;
        let (mut first, mut data, mut total) = (Vec::with_capacity(count), Bytes::new(), 0);
        for mut entry in table.chunks(ENTRY_BYTES) {
            let (offset, length) = (entry.get_u64(), entry.get_u32() as usize);
            total += if length == 0 { data.len() } else { length } as u64;
            require(total <= MOST_BYTES, "an oversized request")?;
            if length > 0 {
                data = read_data(length).await?;
            }
            first.push((offset, data.clone()));
        }
        let second = first.split_off(request.offset as usize);
        Ok(Self { first, second })
    }
}
