//! The TLS handshake, which is all rustls's. It ends by handing the traffic keys to [`Records`].

use std::io;
use std::ops::Deref;

use glockworks_runtime::Socket;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::kernel::KernelConnection;
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{Error, ExtractedSecrets, InvalidMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::certificates::Identity;
use crate::records::{HEADER_BYTES, Records, record_bytes, refusal};
use crate::secured::Secured;

/// Twice the longest message that rustls takes. It does not count the headers of their records.
const MOST_UNPROCESSED_BYTES: usize = 128 << 10;

/// What a client and a server both do, for which rustls has no trait.
pub trait Side: Deref<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data: Send + 'static;

    fn process<'c, 'i>(&'c mut self, bytes: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn finish(self) -> Result<(ExtractedSecrets, KernelConnection<Self::Data>), Error>;
}

macro_rules! side {
    ($connection:ty, $data:ty) => {
        impl Side for $connection {
            type Data = $data;

            fn process<'c, 'i>(
                &'c mut self,
                bytes: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(bytes)
            }

            fn finish(self) -> Result<(ExtractedSecrets, KernelConnection<$data>), Error> {
                self.dangerous_into_kernel_connection()
            }
        }
    };
}

side!(UnbufferedClientConnection, ClientConnectionData);
side!(UnbufferedServerConnection, ServerConnectionData);

/// Also returns what the peer's certificate says of it.
pub async fn shake_hands(
    mut side: impl Side,
    mut socket: Socket,
    buffer_bytes: usize,
) -> io::Result<(Secured, Option<Identity>)> {
    let (mut incoming, mut outgoing, mut body_bytes) = (Vec::new(), Vec::new(), None);
    loop {
        let is_done = advance(&mut side, &mut incoming, &mut outgoing);
        // After a failure, this is the alert that tells the peer why.
        while side.wants_write()
            && let Ok(ConnectionState::EncodeTlsData(alert)) = side.process(&mut incoming).state
        {
            encode(alert, &mut outgoing);
        }
        let sent = socket.write_all(&std::mem::take(&mut outgoing)).await;
        let is_done = is_done?;
        sent?;
        if is_done {
            let peer = side.peer_certificates().and_then(|chain| Identity::of(chain.first()?));
            let (secrets, schedule) = side.finish().map_err(refusal)?;
            return Ok((Secured::new(socket, Records::new(secrets, schedule), buffer_bytes), peer));
        }
        let start = incoming.len();
        if start > MOST_UNPROCESSED_BYTES {
            return Err(refusal(InvalidMessage::HandshakePayloadTooLarge));
        }
        // A header and its body come in turn, so a stranger is found out at once, and nothing that
        // follows the handshake is read.
        incoming.resize(start + body_bytes.unwrap_or(HEADER_BYTES), 0);
        socket.read_exact(&mut incoming[start..]).await?;
        let header = incoming[start..].first_chunk().filter(|_| body_bytes.is_none());
        body_bytes = header.map(|header| record_bytes(header) - HEADER_BYTES);
    }
}

/// Does all that can be done with what has come. Returns whether the handshake is over.
fn advance(
    side: &mut impl Side,
    incoming: &mut Vec<u8>,
    outgoing: &mut Vec<u8>,
) -> io::Result<bool> {
    loop {
        let UnbufferedStatus { discard, state } = side.process(incoming);
        let mut is_done = None;
        match state.map_err(refusal)? {
            ConnectionState::EncodeTlsData(record) => encode(record, outgoing),
            ConnectionState::TransmitTlsData(flight) => flight.done(),
            ConnectionState::BlockedHandshake => is_done = Some(false),
            ConnectionState::WriteTraffic(_) => is_done = Some(true),
            _ => return Err(io::ErrorKind::UnexpectedEof.into()),
        }
        incoming.drain(..discard);
        if let Some(is_done) = is_done {
            return Ok(is_done);
        }
    }
}

fn encode<Data>(mut record: EncodeTlsData<'_, Data>, outgoing: &mut Vec<u8>) {
    let start = outgoing.len();
    while let Err(EncodeError::InsufficientSize(room)) = record.encode(&mut outgoing[start..]) {
        outgoing.resize(start + room.required_size, 0);
    }
}
