//! Whatever bytes a peer sends, with TLS or without, its connection ends and the listener goes on.

use glockworks_fuzz::{Fuzzer, run};
use glockworks_net::{
    Authority, Build, MAX_FRAME_BYTES, Network, Service, TcpNetwork, Tls, Transport,
};
use glockworks_runtime::block_on;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const CLUSTER: u128 = 7;

fn conversation(fuzzer: &mut Fuzzer) -> Vec<u8> {
    let version = Build::this().levels.newest.to_be_bytes();
    let mut bytes = [b"glockwrk", &version[..], &CLUSTER.to_be_bytes(), &[1]].concat();
    bytes.extend(glockworks_net::full_size_padding());
    for _ in 0..fuzzer.few(8) {
        let length = fuzzer.few(10_000);
        let claimed = if fuzzer.one_in(4) { fuzzer.number(32) as u32 } else { length as u32 };
        bytes.extend(claimed.to_be_bytes());
        bytes.extend(fuzzer.bytes(length));
    }
    if fuzzer.one_in(2) {
        fuzzer.reshape(&mut bytes);
    }
    bytes
}

#[test]
fn fuzz_a_listener() {
    let credentials = Authority::generate().unwrap().issue("test", &[]).unwrap();
    let tls = [None, None, None, Some(Tls::new(&credentials).unwrap())];
    run(1000, 3 * MAX_FRAME_BYTES as u64, |fuzzer| {
        let transport =
            Transport { cluster_id: CLUSTER, source: None, tls: fuzzer.pick(&tls).clone() };
        let (network, bytes) = (TcpNetwork::new(transport), conversation(fuzzer));
        block_on(async {
            let mut listener = network.listen(([127, 0, 0, 1], 0).into(), Service::Locks).unwrap();
            let address = listener.address();
            let serve = async {
                loop {
                    let mut connection = listener.accept().await;
                    while connection.receiver.receive::<()>().await.is_ok() {}
                }
            };
            let talk = async {
                let mut socket = TcpStream::connect(address).await.unwrap();
                // The listener may well hang up first.
                _ = socket.write_all(&bytes).await;
                _ = socket.shutdown().await;
                _ = socket.read_to_end(&mut Vec::new()).await;
                network.connect(address, Service::Locks).await.unwrap();
            };
            tokio::select! {
                biased;
                () = serve => {}
                () = talk => {}
            }
        });
    });
}
