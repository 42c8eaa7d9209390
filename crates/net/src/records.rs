//! The records of an established TLS 1.3 connection (RFC 8446, sections 4.6.3, 5 and 6), with no I/O.
//!
//! rustls would copy each byte three times, by way of much code that is cold at each wake
//! (journal/the-path-of-a-byte.md). It still makes every key, and its provider is the cipher.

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
/// A piece this long is sealed from where it lies. Shorter ones are joined, to share a record.
const LONG_PIECE_BYTES: usize = 8 << 10;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const TICKET: u8 = 4;
const NEW_KEY: u8 = 24;
const CLOSE_NOTIFY: [u8; 2] = [1, 0];
/// It does not ask the peer to renew its own key. A last byte of 1 would.
const KEY_UPDATE: [u8; 5] = [NEW_KEY, 0, 0, 1, 0];

type Secret = (u64, ConnectionTrafficSecrets);

pub struct Records {
    outgoing: Key,
    incoming: Key,
    /// The most that one key may seal.
    records_for_a_key: u64,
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
        sealed.extend_from_slice(&[0; HEADER_BYTES]);
        write(sealed);
        sealed.push(kind);
        let (front, body) = sealed[start..].split_at_mut(HEADER_BYTES);
        front.copy_from_slice(&header(body.len()));
        let nonce = self.next_nonce();
        let tag = self.cipher.seal_in_place_separate_tag(nonce, Aad::from(front), body);
        sealed.extend_from_slice(tag.expect("a record is short enough").as_ref());
    }

    /// As [`Self::seal`], with no copy.
    fn seal_from(&mut self, content: &[u8], sealed: &mut Vec<u8>) {
        let (header, nonce) = (header(content.len() + 1), self.next_nonce());
        sealed.extend_from_slice(&header);
        self.cipher
            .seal_out_of_place_append(nonce, Aad::from(header), content, &[DATA], sealed)
            .expect("a record is short enough");
    }
}

/// Takes the length of the content with its type.
fn header(bytes: usize) -> [u8; HEADER_BYTES] {
    let [high, low] = ((bytes + TAG_BYTES) as u16).to_be_bytes();
    [DATA, 3, 3, high, low]
}

/// The length of the whole record.
pub fn record_bytes(&[.., high, low]: &[u8; HEADER_BYTES]) -> usize {
    HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]))
}

fn take_front<'a>(piece: &mut &'a [u8], most: usize) -> &'a [u8] {
    piece.split_off(..most.min(piece.len())).expect("it is that long")
}

pub fn refusal(error: impl Into<Error>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.into())
}

impl Records {
    pub fn new(secrets: ExtractedSecrets, schedule: KernelConnection<impl Send + 'static>) -> Self {
        let suite = schedule.negotiated_cipher_suite().tls13().expect("only TLS 1.3 is offered");
        Self {
            outgoing: Key::new(secrets.tx),
            incoming: Key::new(secrets.rx),
            records_for_a_key: suite.common.confidentiality_limit,
            owes_a_new_key: false,
            schedule: Box::new(schedule),
        }
    }

    /// Appends the records for the first `length` bytes of `pieces`.
    pub fn seal(&mut self, pieces: &[IoSlice], mut length: usize, sealed: &mut Vec<u8>) {
        let (mut pieces, mut piece) = (pieces.iter(), &[][..]);
        while length > 0 {
            while piece.is_empty() {
                piece = pieces.next().expect("they have that many bytes");
            }
            // A key's last record announces the next key, or the end.
            if self.owes_a_new_key || self.outgoing.records + 1 >= self.records_for_a_key {
                self.renew_key(sealed);
            }
            let most = length.min(MOST_CONTENT_BYTES);
            let mut room = most;
            let mut cut = |piece: &mut _| {
                let part = take_front(piece, room);
                room -= part.len();
                (part, room > 0)
            };
            if piece.len() >= LONG_PIECE_BYTES {
                self.outgoing.seal_from(cut(&mut piece).0, sealed);
            } else {
                self.outgoing.seal(DATA, sealed, |content| {
                    while piece.len() < LONG_PIECE_BYTES {
                        let (part, has_room) = cut(&mut piece);
                        content.extend_from_slice(part);
                        if !has_room {
                            break;
                        }
                        piece = pieces.next().expect("they have that many bytes");
                    }
                });
            }
            length -= most - room;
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
            (HANDSHAKE, messages @ [_, ..]) => {
                self.take_messages(messages).map(|()| Content::Data(0))
            }
            _ => Err(InvalidMessage::InvalidContentType.into()),
        }
    }

    /// Those that may follow a handshake. A ticket must fit its record, as etcd's do.
    #[cold]
    fn take_messages(&mut self, mut messages: &[u8]) -> Result<(), Error> {
        loop {
            match *messages {
                [] => return Ok(()),
                [NEW_KEY, 0, 0, 1, asks @ (0 | 1)] => {
                    self.incoming = Key::new(self.schedule.next_incoming()?);
                    self.owes_a_new_key |= asks == 1;
                    return Ok(());
                }
                // We resume no session.
                [TICKET, 0, high, low, ref rest @ ..] => {
                    let after = rest.get(usize::from(u16::from_be_bytes([high, low]))..);
                    messages = after.ok_or(InvalidMessage::MessageTooShort)?;
                }
                _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
            }
        }
    }
}
