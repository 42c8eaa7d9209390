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

use crate::extents::split;
use crate::nbd::{Request, SECTOR_BYTES, command, command_flag, require};

const ENTRY_BYTES: usize = 12;
/// As for any other request, so that a slow link shows progress as often.
const MOST_BYTES: u64 = 1 << 20;
const MOST_WRITES: usize = MOST_BYTES as usize / SECTOR_BYTES;

/// Offsets, and what goes there. No two overlap, and none is empty. Those that follow each other on
/// the disk are sent as one write, so nobody need copy them together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Steps {
    pub first: Vec<(u64, Bytes)>,
    pub second: Vec<(u64, Bytes)>,
    /// Advice that its long writes are not worth caching.
    pub is_stream: bool,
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
        length_of(&self.first) + length_of(&self.second)
    }

    pub fn fit_one_request(&self) -> bool {
        (1..=MOST_BYTES).contains(&self.bytes())
    }

    /// The pieces of each write.
    pub fn places(&self) -> impl Iterator<Item = &[(u64, Bytes)]> {
        places(&self.first).chain(places(&self.second))
    }

    /// Cuts one step of any size into as few requests as keep each mebibyte of the disk whole. The
    /// block store takes those past its log, in one write each.
    pub fn cut(mut step: Vec<(u64, Bytes)>) -> Vec<Self> {
        step.sort_by_key(|(offset, _)| *offset);
        let pieces = Vec::from_iter(step.iter().flat_map(|(offset, data)| {
            split(*offset..offset + data.len() as u64, MOST_BYTES).map(move |part| {
                (
                    part.start,
                    data.slice((part.start - offset) as usize..(part.end - offset) as usize),
                )
            })
        }));
        let (mut requests, mut room) = (Vec::<Self>::new(), 0);
        for mebibyte in pieces.chunk_by(|one, next| one.0 / MOST_BYTES == next.0 / MOST_BYTES) {
            if length_of(mebibyte) > room {
                requests.push(Self::default());
                room = MOST_BYTES;
            }
            room -= length_of(mebibyte);
            requests.last_mut().expect("there was room").first.extend_from_slice(mebibyte);
        }
        requests
    }

    pub(crate) fn send(&self, cookie: u64, outbox: &Outbox) {
        let entries = || {
            let earlier = [&[][..]].into_iter().chain(self.places());
            self.places().zip(earlier).map(|(pieces, earlier)| match (pieces, earlier) {
                ([(offset, data)], [(_, last)]) if data.as_ptr_range() == last.as_ptr_range() => {
                    (*offset, &[][..])
                }
                _ => (pieces[0].0, pieces),
            })
        };
        let (offset, length) = (places(&self.first).count() as u64, self.places().count() as u32);
        let flags = if self.is_stream { command_flag::STREAM } else { 0 };
        outbox.append(|buffer| {
            Request { flags, command: command::WRITE_IN_STEPS, cookie, offset, length }
                .encode(buffer);
            for (offset, pieces) in entries() {
                buffer.put_u64(offset);
                buffer.put_u32(length_of(pieces) as u32);
            }
        });
        entries().flat_map(|(_, pieces)| pieces).for_each(|(_, data)| outbox.push(data.clone()));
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
        Ok(Self { first, second, is_stream: request.flags & command_flag::STREAM != 0 })
    }
}

fn places(step: &[(u64, Bytes)]) -> impl Iterator<Item = &[(u64, Bytes)]> {
    step.chunk_by(|(offset, data), (next, _)| offset + data.len() as u64 == *next)
}

fn length_of(pieces: &[(u64, Bytes)]) -> u64 {
    pieces.iter().map(|(_, data)| data.len() as u64).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_step_is_cut_only_where_the_disks_mebibytes_end() {
        const KIB: u64 = 1 << 10;
        let piece =
            |(at, length): (u64, u64)| (at * KIB, Bytes::from(vec![0; (length * KIB) as usize]));
        let step = [(2024, 1024), (1000, 1024), (9000, 4), (0, 4)].map(piece).into();
        let outline = |steps: &Steps| {
            Vec::from_iter(steps.places().map(|it| (it[0].0 / KIB, length_of(it) / KIB)))
        };
        assert_eq!(
            Vec::from_iter(Steps::cut(step).iter().map(outline)),
            [vec![(0, 4), (1000, 24)], vec![(1024, 1024)], vec![(2048, 1000), (9000, 4)]]
        );
    }
}
