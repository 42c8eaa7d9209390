//! Sealing and opening the records of an established connection, in buffers that are not rustls's.

use std::cell::RefCell;
use std::io::{self, IoSlice};

use rustls::unbuffered::{ConnectionState, EncryptError, UnbufferedStatus};
use rustls::{Error, InvalidMessage};

use crate::handshake::Side;

pub const HEADER_BYTES: usize = 5;
/// RFC 8446, section 5.2.
pub const LONGEST_RECORD_BYTES: usize = HEADER_BYTES + (1 << 14) + 256;

thread_local! {
    /// rustls would give each piece a record of its own.
    static JOINED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

pub enum Content {
    Data,
    End,
}

/// It is of no further use after a failure.
pub trait Records: Send {
    /// Appends the records for the first `length` bytes of `pieces`.
    fn seal(&mut self, pieces: &[IoSlice], length: usize, sealed: &mut Vec<u8>) -> io::Result<()>;

    fn seal_end(&mut self, sealed: &mut Vec<u8>) -> io::Result<()>;

    /// Appends what one whole record holds, which may be nothing.
    fn open(&mut self, record: &mut [u8], data: &mut Vec<u8>) -> Result<Content, Error>;
}

/// The length of the whole record.
pub fn record_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))
}

pub fn refusal(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

impl<S: Side> Records for S {
    fn seal(&mut self, pieces: &[IoSlice], length: usize, sealed: &mut Vec<u8>) -> io::Result<()> {
        if let [only] = pieces {
            return seal(self, Some(&only[..length]), sealed);
        }
        JOINED.with_borrow_mut(|joined| {
            joined.clear();
            for piece in pieces {
                joined.extend_from_slice(&piece[..piece.len().min(length - joined.len())]);
            }
            seal(self, Some(joined), sealed)
        })
    }

    fn seal_end(&mut self, sealed: &mut Vec<u8>) -> io::Result<()> {
        seal(self, None, sealed)
    }

    fn open(&mut self, record: &mut [u8], data: &mut Vec<u8>) -> Result<Content, Error> {
        let UnbufferedStatus { mut discard, state } = self.process(record);
        match state? {
            ConnectionState::ReadTraffic(mut traffic) => {
                while let Some(opened) = traffic.next_record().transpose()? {
                    data.extend_from_slice(opened.payload);
                    discard += opened.discard;
                }
            }
            ConnectionState::PeerClosed | ConnectionState::Closed => return Ok(Content::End),
            // Such as a change of key.
            ConnectionState::WriteTraffic(_) => {}
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        // Only a ticket is long enough to need two records, and our servers send none.
        if discard != record.len() {
            return Err(InvalidMessage::MessageTooShort.into());
        }
        Ok(Content::Data)
    }
}

/// `None` is the end of the stream.
fn seal(side: &mut impl Side, data: Option<&[u8]>, sealed: &mut Vec<u8>) -> io::Result<()> {
    let Ok(ConnectionState::WriteTraffic(mut traffic)) = side.process(&mut []).state else {
        return Err(io::ErrorKind::BrokenPipe.into());
    };
    // Too little only if a change of key is due.
    let (start, mut room) = (sealed.len(), data.map_or(0, |it| it.len() + it.len() / 512) + 32);
    loop {
        sealed.resize(start + room, 0);
        let written = match data {
            Some(data) => traffic.encrypt(data, &mut sealed[start..]),
            None => traffic.queue_close_notify(&mut sealed[start..]),
        };
        sealed.truncate(start + written.as_ref().unwrap_or(&0));
        match written {
            Err(EncryptError::InsufficientSize(needed)) => room = needed.required_size,
            written => return written.map(drop).map_err(io::Error::other),
        }
    }
}
