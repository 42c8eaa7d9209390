//! The records of an established TLS 1.3 connection (RFC 8446, sections 4.6.3, 5 and 6), with no I/O.
//!
//! rustls would copy each byte three times, through memory of the connection's own that is always cold
//! (journal/records-in-shared-buffers.md). It still makes every key, and aws-lc is the cipher.

use std::io::{self, IoSlice};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::crypto::cipher::{self, Iv};
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

pub const HEADER_BYTES: usize = 5;
const MOST_CONTENT_BYTES: usize = 1 << 14;
const TAG_BYTES: usize = 16;
/// One byte gives the content's type. Padding counts as content.
pub const LONGEST_RECORD_BYTES: usize = HEADER_BYTES + MOST_CONTENT_BYTES + 1 + TAG_BYTES;
/// Half of what AES-GCM can safely take. The tests here renew their keys all the time.
const RECORDS_FOR_A_KEY: u64 = if cfg!(test) { 7 } else { 1 << 23 };

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
/// It does not ask the peer to renew its own key. A last byte of 1 would.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];

type Secret = (u64, ConnectionTrafficSecrets);

pub struct Records {
    outgoing: Key,
    incoming: Key,
    owes_a_new_key: bool,
    schedule: Box<dyn Schedule>,
}

pub enum Content {
    /// This many bytes, straight after the header.
    Data(usize),
    End,
}

trait Schedule: Send {
    fn next_outgoing(&mut self) -> Result<Secret, Error>;
    fn next_incoming(&mut self) -> Result<Secret, Error>;
}

impl<Data: Send> Schedule for KernelConnection<Data> {
    fn next_outgoing(&mut self) -> Result<Secret, Error> {
        self.update_tx_secret()
    }

    fn next_incoming(&mut self) -> Result<Secret, Error> {
        self.update_rx_secret()
    }
}

struct Key {
    cipher: LessSafeKey,
    vector: Iv,
    records: u64,
}

impl Key {
    fn new((records, secret): Secret) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv: vector } = secret else {
            unreachable!("no other suite is offered")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key is of that suite");
        Self { cipher: LessSafeKey::new(key), vector, records }
    }

    fn next_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.vector, self.records);
        self.records += 1;
        Nonce::assume_unique_for_key(nonce.0)
    }

    /// `write` appends the content.
    fn seal(&mut self, kind: u8, sealed: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        let start = sealed.len();
        sealed.extend_from_slice(&[DATA, 3, 3, 0, 0]);
        write(sealed);
        sealed.push(kind);
        let (header, body) = sealed[start..].split_at_mut(HEADER_BYTES);
        header[3..].copy_from_slice(&((body.len() + TAG_BYTES) as u16).to_be_bytes());
        let nonce = self.next_nonce();
        let tag = self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        sealed.extend_from_slice(tag.expect("a record is short enough").as_ref());
    }
}

/// The length of the whole record.
pub fn record_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))
}

pub fn refusal(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: KernelConnection<impl Send + 'static>) -> Self {
        let (outgoing, incoming) = (Key::new(secrets.tx), Key::new(secrets.rx));
        Self { outgoing, incoming, owes_a_new_key: false, schedule: Box::new(schedule) }
    }

    /// Appends the records for the first `length` bytes of `pieces`.
    pub fn seal(&mut self, pieces: &[IoSlice], length: usize, sealed: &mut Vec<u8>) {
        let (mut pieces, mut piece) = (pieces.iter(), &[][..]);
        for start in (0..length).step_by(MOST_CONTENT_BYTES) {
            if self.owes_a_new_key || self.outgoing.records >= RECORDS_FOR_A_KEY {
                self.renew_key(sealed);
            }
            self.outgoing.seal(DATA, sealed, |content| {
                let mut missing = (length - start).min(MOST_CONTENT_BYTES);
                while missing > piece.len() {
                    content.extend_from_slice(piece);
                    missing -= piece.len();
                    piece = pieces.next().expect("they have that many bytes");
                }
                content.extend_from_slice(&piece[..missing]);
                piece = &piece[missing..];
            });
        }
    }

    pub fn seal_end(&mut self, sealed: &mut Vec<u8>) {
        self.outgoing.seal(ALERT, sealed, |content| content.extend(CLOSE_NOTIFY));
    }

    #[cold]
    fn renew_key(&mut self, sealed: &mut Vec<u8>) {
        self.outgoing.seal(HANDSHAKE, sealed, |content| content.extend(KEY_UPDATE));
        self.outgoing = Key::new(self.schedule.next_outgoing().expect("this is TLS 1.3"));
        self.owes_a_new_key = false;
    }

    /// Decrypts one whole record where it lies. No other may be opened after a failure.
    pub fn open(&mut self, record: &mut [u8]) -> Result<Content, Error> {
        let ((header, body), nonce) =
            (record.split_at_mut(HEADER_BYTES), self.incoming.next_nonce());
        let opened = self.incoming.cipher.open_in_place(nonce, Aad::from(header), body);
        let padded = opened.or(Err(Error::DecryptError))?;
        let length = padded.iter().rposition(|&byte| byte != 0);
        let length = length.ok_or(InvalidMessage::InvalidContentType)?;
        match (padded[length], &padded[..length]) {
            (DATA, _) => Ok(Content::Data(length)),
            (ALERT, [_, 0]) => Ok(Content::End),
            (ALERT, &[_, description]) => Err(Error::AlertReceived(description.into())),
            // Our servers send no tickets, so this is the only message that can follow a handshake.
            (HANDSHAKE, &[24, 0, 0, 1, asks @ (0 | 1)]) => {
                self.incoming = Key::new(self.schedule.next_incoming()?);
                self.owes_a_new_key |= asks == 1;
                Ok(Content::Data(0))
            }
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }
}
