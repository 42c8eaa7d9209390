//! The records of an established connection, through rustls's unbuffered interface.

use std::cell::RefCell;
use std::io::{self, IoSlice};

use rustls::Error;
use rustls::unbuffered::ConnectionState;

use crate::handshake::{Side, encode};

pub const HEADER_BYTES: usize = 5;
pub const LONGEST_RECORD_BYTES: usize = HEADER_BYTES + (1 << 14) + 17;

thread_local! {
    static JOINED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub enum Content {
    Data(usize),
    End,
}

pub type Records = Box<dyn Sealer>;

pub trait Sealer: Send {
    fn seal(&mut self, pieces: &[IoSlice], length: usize, sealed: &mut Vec<u8>);
    fn seal_end(&mut self, sealed: &mut Vec<u8>);
    fn open(&mut self, record: &mut [u8]) -> Result<Content, Error>;
}

pub fn record_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))
}

pub fn refusal(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

fn write(side: &mut impl Side, data: Option<&[u8]>, sealed: &mut Vec<u8>) {
    loop {
        match side.process(&mut []).state {
            Ok(ConnectionState::EncodeTlsData(record)) => encode(record, sealed),
            Ok(ConnectionState::TransmitTlsData(flight)) => flight.done(),
            Ok(ConnectionState::WriteTraffic(mut traffic)) => {
                let (start, length) = (sealed.len(), data.map_or(0, <[u8]>::len));
                sealed.resize(start + length + length / 512 + 96, 0);
                let written = match data {
                    Some(data) => traffic.encrypt(data, &mut sealed[start..]),
                    None => traffic.queue_close_notify(&mut sealed[start..]),
                };
                return sealed.truncate(start + written.expect("there is room"));
            }
            _ => return,
        }
    }
}

impl<S: Side + Send> Sealer for S {
    fn seal(&mut self, pieces: &[IoSlice], length: usize, sealed: &mut Vec<u8>) {
        if let [only] = pieces {
            return write(self, Some(&only[..length]), sealed);
        }
        JOINED.with_borrow_mut(|joined| {
            joined.clear();
            pieces.iter().for_each(|piece| joined.extend_from_slice(piece));
            write(self, Some(&joined[..length]), sealed);
        });
    }

    fn seal_end(&mut self, sealed: &mut Vec<u8>) {
        write(self, None, sealed);
    }

    fn open(&mut self, record: &mut [u8]) -> Result<Content, Error> {
        Ok(match self.process(record).state? {
            // rustls hands out a copy. That it has also left the bytes in place is not promised.
            ConnectionState::ReadTraffic(mut traffic) => {
                Content::Data(traffic.next_record().transpose()?.map_or(0, |it| it.payload.len()))
            }
            ConnectionState::PeerClosed | ConnectionState::Closed => Content::End,
            _ => Content::Data(0),
        })
    }
}
