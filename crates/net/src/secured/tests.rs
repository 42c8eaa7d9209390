//! Our stream against rustls's buffered one, as both client and server.

use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use glockworks_runtime::{block_on, random};
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::{
    CipherSuiteCommon, ClientConnection, Connection, ServerConnection, SupportedCipherSuite,
    Tls13CipherSuite,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::certificates::MEMBER_NAME;
use crate::handshake::shake_hands;
use crate::{Authority, Tls};

/// A real key lasts for 16 million records.
fn quickly_worn_suite() -> SupportedCipherSuite {
    let usual = rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
    let common = CipherSuiteCommon { confidentiality_limit: 7, ..usual.common };
    SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, ..*usual })))
}

fn against_rustls(theirs: impl Fn(Connection, UnixStream) + Sync, ours: impl AsyncFn(Secured)) {
    let credentials = Authority::generate().unwrap().issue("test", &[]).unwrap();
    let Tls { client, server, .. } = Tls::with_suite(&credentials, quickly_worn_suite()).unwrap();
    // As etcd does.
    let mut giver_of_tickets = Arc::clone(&server);
    Arc::make_mut(&mut giver_of_tickets).send_tls13_tickets = 2;
    let name = || MEMBER_NAME.try_into().unwrap();
    for is_server in [false, true] {
        let (near, mut far) = UnixStream::pair().unwrap();
        let mut peer: Connection = match is_server {
            true => ClientConnection::new(client.clone(), name()).unwrap().into(),
            false => ServerConnection::new(giver_of_tickets.clone()).unwrap().into(),
        };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                peer.set_buffer_limit(None);
                peer.complete_io(&mut far).unwrap();
                theirs(peer, far);
            });
            block_on(async {
                let socket = Socket::new(near).unwrap();
                let secured = if is_server {
                    shake_hands(UnbufferedServerConnection::new(server.clone()).unwrap(), socket, 0)
                        .await
                } else {
                    shake_hands(
                        UnbufferedClientConnection::new(client.clone(), name()).unwrap(),
                        socket,
                        0,
                    )
                    .await
                };
                ours(secured.unwrap().0).await;
            });
        });
    }
}

fn sealed(peer: &mut Connection, data: &[u8]) -> Vec<u8> {
    let mut records = Vec::new();
    peer.writer().write_all(data).unwrap();
    while peer.write_tls(&mut records).unwrap() > 0 {}
    records
}

fn below(limit: usize) -> usize {
    random() as usize % limit
}

#[test]
fn bytes_come_back_whole_through_new_keys_cut_records_and_a_full_socket() {
    let echo = |mut peer: Connection, mut socket: UnixStream| {
        let mut data = Vec::new();
        while peer.reader().read_to_end(&mut data).is_err() {
            if data.last() == Some(&1) {
                (below(4) == 0).then(|| peer.refresh_traffic_keys().unwrap());
                let records = sealed(&mut peer, &std::mem::take(&mut data));
                records
                    .chunks(1 + below(records.len()))
                    .for_each(|it| socket.write_all(it).unwrap());
            }
            assert!(peer.read_tls(&mut socket).unwrap() > 0, "the end was not announced");
            peer.process_new_packets().unwrap();
        }
        peer.send_close_notify();
        socket.write_all(&sealed(&mut peer, &[])).unwrap();
    };
    against_rustls(echo, async |mut stream| {
        for round in 0..200 {
            let length = if round < 4 { 16_382 + round } else { below(1 << below(21)) };
            // Zeros could be taken for padding. The one odd byte ends the round.
            let sent =
                Vec::from_iter((0..length).map(|index| (index / 7 % 5 * 2) as u8).chain([1]));
            let (first, second) = sent.split_at(below(sent.len()));
            let written = stream.write_vectored(&[first, &[], second].map(IoSlice::new)).await;
            stream.write_all(&sent[written.unwrap()..]).await.unwrap();
            stream.flush().await.unwrap();
            let mut received = vec![9; sent.len()];
            stream.read_exact(&mut received).await.unwrap();
            assert!(sent == received);
            assert!(stream.incoming.is_empty() && stream.outgoing.capacity() == 0);
        }
        stream.shutdown().await.unwrap();
        assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
    });
}

#[test]
fn a_worn_key_is_renewed() {
    against_rustls(
        |_, _| (),
        async |mut stream| {
            let renewals = (0..100).filter(|_| {
                let mut sealed = Vec::new();
                stream.records.seal(&[IoSlice::new(b"x")], 1, &mut sealed);
                record_bytes(sealed.first_chunk().unwrap()) < sealed.len()
            });
            assert!(renewals.count() >= 10);
            stream
                .read(&mut [0])
                .await
                .expect_err("the peer hangs up once it has sent its tickets");
        },
    );
}

#[test]
fn nothing_is_read_past_a_record_that_was_changed_cut_repeated_or_left_out() {
    const SECOND_BYTES: usize = 23;
    for harm in 0..2 * SECOND_BYTES + 2 {
        let send = |mut peer: Connection, mut socket: UnixStream| {
            let [first, mut second, mut third] = [b"a", b"b", b"c"].map(|it| sealed(&mut peer, it));
            assert_eq!(second.len(), SECOND_BYTES);
            match (harm / SECOND_BYTES, harm % SECOND_BYTES) {
                (0, place) => second[place] ^= 1 << below(8),
                (1, place) => (second, third) = (second[..place].into(), Vec::new()),
                (_, 0) => second = first.clone(),
                _ => second.clear(),
            }
            socket.write_all(&[first, second, third].concat()).unwrap();
        };
        against_rustls(send, async |mut stream| {
            assert_eq!(stream.read_u8().await.unwrap(), b'a');
            if harm < 3 {
                // The outer type and version mean nothing in TLS 1.3, and rustls may overlook them.
                let mut rest = Vec::new();
                stream.read_to_end(&mut rest).await.unwrap_err();
                return assert!(rest.is_empty() || rest == b"bc");
            }
            for _ in 0..3 {
                let error = stream.read(&mut [0]).await.unwrap_err();
                assert!(matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof));
            }
        });
    }
}
