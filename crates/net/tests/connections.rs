//! Real sockets: what gets through, and who is turned away.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use glockworks_net::{
    Authority, Connection, Listener, MAX_FRAME_BYTES, NetError, Network, Service, TcpNetwork, Tls,
    Transport,
};
use glockworks_runtime::{block_on, timeout};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const CLUSTER: u128 = 7;
const PLAIN: Transport = Transport { cluster_id: CLUSTER, source: None, tls: None };

fn run(test: impl Future<Output = ()>) {
    block_on(async { timeout(Duration::from_secs(60), test).await.expect("the test hung") });
}

fn secure() -> Transport {
    let credentials = Authority::generate().unwrap().issue("test", &[]).unwrap();
    Transport { tls: Some(Tls::new(&credentials).unwrap()), ..PLAIN }
}

fn listen(transport: &Transport) -> Box<dyn Listener> {
    let address = "127.0.0.1:0".parse().unwrap();
    TcpNetwork::new(transport.clone()).listen(address, Service::Locks).unwrap()
}

async fn connect(transport: &Transport, address: SocketAddr) -> Result<Connection, NetError> {
    TcpNetwork::new(transport.clone()).connect(address, Service::Locks).await
}

async fn pair(transport: &Transport) -> (Connection, Connection) {
    let mut listener = listen(transport);
    (connect(transport, listener.address()).await.unwrap(), listener.accept().await)
}

async fn raw_hello(address: SocketAddr, version: u16) -> TcpStream {
    let hello = [b"glockwrk", &version.to_be_bytes()[..], &CLUSTER.to_be_bytes(), &[1]].concat();
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&hello).await.unwrap();
    if version == glockworks_net::Build::this().levels.newest {
        socket.write_all(&glockworks_net::full_size_padding()).await.unwrap();
    } else {
        socket.write_u16(0).await.unwrap();
    }
    socket
}

#[test]
fn messages_arrive_in_order_even_after_the_sender_is_dropped() {
    run(async {
        for transport in [PLAIN, secure()] {
            let (client, mut server) = pair(&transport).await;
            let messages =
                [0, 1, 5000, MAX_FRAME_BYTES - 8, 3, 70_000].map(|size| "x".repeat(size));
            messages.iter().for_each(|message| client.sender.send(message));
            drop(client);
            for message in messages {
                assert!(server.receiver.receive::<String>().await.unwrap() == message);
            }
            assert!(matches!(server.receiver.receive::<String>().await, Err(NetError::Closed)));
        }
    });
}

#[test]
fn connections_come_from_the_chosen_address() {
    run(async {
        let source: IpAddr = "127.3.2.1".parse().unwrap();
        let (_client, server) = pair(&Transport { source: Some(source), ..secure() }).await;
        assert_eq!(server.peer.ip(), source);
    });
}

#[test]
fn closing_wakes_the_receivers_on_both_sides() {
    run(async {
        let (mut client, mut server) = pair(&secure()).await;
        let (near, far, ()) = tokio::join!(biased; client.receiver.receive::<u8>(), server.receiver.receive::<u8>(), async {
            client.sender.close();
        });
        assert!(near.is_err() && far.is_err());
    });
}

#[test]
fn strangers_are_refused_and_delay_nobody() {
    run(async {
        let transport = secure();
        let mut listener = listen(&transport);
        let address = listener.address();
        let _mute = TcpStream::connect(address).await.unwrap();

        assert!(matches!(connect(&secure(), address).await, Err(NetError::Tls(_))));
        assert!(connect(&PLAIN, address).await.is_err());
        let other_cluster = Transport { cluster_id: 8, ..transport.clone() };
        assert!(matches!(
            connect(&other_cluster, address).await,
            Err(NetError::WrongCluster { .. })
        ));
        let other_service = TcpNetwork::new(transport.clone()).connect(address, Service::Calls);
        assert!(matches!(other_service.await, Err(NetError::WrongService(_))));

        let member = connect(&transport, address).await.unwrap();
        member.sender.send("member");
        assert_eq!(listener.accept().await.receiver.receive::<String>().await.unwrap(), "member");
    });
}

#[test]
fn a_client_that_trusts_us_still_needs_our_certificate() {
    run(async {
        let ours = Authority::generate().unwrap().issue("server", &[]).unwrap();
        let mut theirs = Authority::generate().unwrap().issue("stranger", &[]).unwrap();
        theirs.authority_pem.clone_from(&ours.authority_pem);
        let listener = listen(&Transport { tls: Some(Tls::new(&ours).unwrap()), ..PLAIN });
        let stranger = Transport { tls: Some(Tls::new(&theirs).unwrap()), ..PLAIN };
        assert!(connect(&stranger, listener.address()).await.is_err());
    });
}

#[test]
fn another_protocol_version_is_hung_up_on() {
    run(async {
        let listener = listen(&PLAIN);
        let mut socket = raw_hello(listener.address(), u16::MAX).await;
        socket.read_to_end(&mut Vec::new()).await.unwrap();
    });
}

#[test]
fn an_oversized_frame_ends_the_connection() {
    run(async {
        let mut listener = listen(&PLAIN);
        let mut socket =
            raw_hello(listener.address(), glockworks_net::Build::this().levels.newest).await;
        socket.write_u32(u32::MAX).await.unwrap();
        let mut server = listener.accept().await;
        assert!(matches!(server.receiver.receive::<u8>().await, Err(NetError::OversizedFrame(_))));
        socket.read_to_end(&mut Vec::new()).await.unwrap();
    });
}

#[test]
fn a_malformed_message_is_an_error() {
    run(async {
        let (client, mut server) = pair(&PLAIN).await;
        client.sender.send(&9_u8);
        assert!(matches!(server.receiver.receive::<bool>().await, Err(NetError::Malformed(_))));
    });
}

#[test]
fn a_frame_may_be_cut_anywhere() {
    run(async {
        let mut listener = listen(&PLAIN);
        let mut socket =
            raw_hello(listener.address(), glockworks_net::Build::this().levels.newest).await;
        socket.set_nodelay(true).unwrap();
        let mut server = listener.accept().await;
        let frames = b"\0\0\0\x03\x02ab\0\0\0\0\0\0\0\x02\x01c";
        for piece_bytes in 1..=frames.len() {
            let send = async {
                for piece in frames.chunks(piece_bytes) {
                    socket.write_all(piece).await.unwrap();
                    glockworks_runtime::sleep(Duration::from_millis(1)).await;
                }
            };
            let receive = async {
                assert_eq!(server.receiver.receive::<String>().await.unwrap(), "ab");
                server.receiver.receive::<()>().await.unwrap();
                assert_eq!(server.receiver.receive::<String>().await.unwrap(), "c");
            };
            futures::join!(send, receive);
        }
    });
}
