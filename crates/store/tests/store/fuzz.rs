//! Whatever an NBD client sends, the store ends that connection, serves the next, and can restart.
//! Whatever a store answers, each of its client's requests ends.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::BufMut;
use glockworks_disk::{Key, StoreClient};
use glockworks_fuzz::{Fuzzer, run};
use glockworks_runtime::{block_on, timeout};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::rig::{MIB, Rig, filled};

const SIZE_BYTES: u64 = 64 * MIB;
const CASES_FOR_EACH_STORE: u64 = 100;
const GO: u32 = 7;
const ATTACH: u32 = u32::from_be_bytes(*b"GLKB");
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
const PING: u16 = 0x4704;
/// Read, write, flush, trim and write-zeroes; then register, preempt, list keys and ping.
const COMMANDS: [u16; 12] = [0, 0, WRITE, WRITE, WRITE, 3, 4, 6, 0x4701, 0x4702, 0x4703, PING];
const GROW: u16 = 0x4705;
const WRITE_IN_STEPS: u16 = 0x4707;

fn put_option(bytes: &mut Vec<u8>, option: u32, data: &[u8]) {
    bytes.put_slice(b"IHAVEOPT");
    bytes.put_u32(option);
    bytes.put_u32(data.len() as u32);
    bytes.put_slice(data);
}

fn put_steps(bytes: &mut Vec<u8>, fuzzer: &mut Fuzzer) {
    let (count, mut total) = (fuzzer.few(20), 0);
    bytes.put_u32(0x2560_9513);
    bytes.put_u32(WRITE_IN_STEPS.into());
    bytes.put_u64(fuzzer.number(64));
    bytes.put_u64(fuzzer.below(count + 1) as u64);
    bytes.put_u32(count as u32);
    let unit = *fuzzer.pick(&[1, 512, 4096]);
    for _ in 0..count {
        let (offset, length) =
            (fuzzer.few(SIZE_BYTES as usize) / unit * unit, fuzzer.few(400_000) / unit * unit);
        bytes.put_u64(if fuzzer.one_in(30) { fuzzer.number(64) } else { offset as u64 });
        bytes.put_u32(length as u32);
        total += length;
    }
    bytes.put_bytes(0xa5, total);
}

fn put_request(bytes: &mut Vec<u8>, fuzzer: &mut Fuzzer) {
    let command = match fuzzer.below(50) {
        0 => fuzzer.number(16) as u16,
        1 => GROW,
        _ => *fuzzer.pick(&COMMANDS),
    };
    let unit = *fuzzer.pick(&[1, 512, 4096]);
    let length = fuzzer.few(400_000) / unit * unit;
    let offset = fuzzer.few(SIZE_BYTES as usize) / unit * unit;
    bytes.put_u32(0x2560_9513);
    bytes.put_u16(fuzzer.number(16) as u16);
    bytes.put_u16(command);
    bytes.put_u64(fuzzer.number(64));
    bytes.put_u64(if fuzzer.one_in(3) { fuzzer.number(64) } else { offset as u64 });
    if command == WRITE || command == PING {
        bytes.put_u32(length as u32);
        bytes.put_bytes(0xa5, length);
    } else {
        bytes.put_u32(if fuzzer.one_in(8) { fuzzer.number(25) as u32 } else { length as u32 });
    }
}

fn conversation(fuzzer: &mut Fuzzer) -> Vec<u8> {
    fuzzer.known = vec![SIZE_BYTES, SIZE_BYTES - 512, MIB, 32 * MIB];
    let mut bytes = Vec::new();
    bytes.put_u32(*fuzzer.pick(&[1, 3]));
    for _ in 0..fuzzer.few(3) {
        let length = fuzzer.few(40);
        put_option(&mut bytes, *fuzzer.pick(&[0, 3, 5, 6, 8, 10]), &fuzzer.bytes(length));
    }
    let is_standard = fuzzer.one_in(2);
    if is_standard {
        put_option(&mut bytes, GO, &[0; 6]);
    } else {
        // A made-up witness is always refused, so there is seldom one.
        let witness = fuzzer.one_in(8).then(|| fuzzer.invent::<(u128, u64, u64, u64)>());
        let (cluster, session, connection, key) =
            (1_u128, fuzzer.number(64), fuzzer.number(64), fuzzer.invent::<Option<u64>>());
        let attach =
            postcard::to_stdvec(&(cluster, session, connection, key, witness, false)).unwrap();
        put_option(&mut bytes, ATTACH, &attach);
    }
    if fuzzer.one_in(4) {
        fuzzer.reshape(&mut bytes);
    }
    (0..fuzzer.below(40)).for_each(|_| put_request(&mut bytes, fuzzer));
    if fuzzer.one_in(4) {
        fuzzer.reshape(&mut bytes);
    }
    if !is_standard {
        (0..fuzzer.below(4)).for_each(|_| put_steps(&mut bytes, fuzzer));
    }
    // So that the store answers what is open before it sees the end of the stream.
    bytes.put_u32(0x2560_9513);
    bytes.put_u32(DISCONNECT.into());
    bytes.put_bytes(0, 20);
    bytes
}

/// Returns once the store has hung up, with how much it said.
async fn say(address: SocketAddr, bytes: &[u8]) -> u64 {
    let (mut reader, mut writer) = TcpStream::connect(address).await.unwrap().into_split();
    let write = async {
        _ = writer.write_all(bytes).await;
        _ = writer.shutdown().await;
    };
    let read = async {
        let (mut buffer, mut total) = (vec![0; 1 << 16], 0);
        while let Ok(length @ 1..) = reader.read(&mut buffer).await {
            total += length as u64;
        }
        total
    };
    futures::join!(write, read).1
}

async fn check_it_serves(rig: &Rig) {
    let disk = rig.open().await;
    for key in disk.keys().await.unwrap() {
        disk.preempt(key).await.unwrap();
    }
    disk.write_forced(MIB, filled(3, 4096)).await.unwrap();
    assert_eq!(disk.read(MIB, 4096).await.unwrap(), filled(3, 4096));
}

#[test]
fn the_nbd_server() {
    for lose_unflushed_writes in [false, true] {
        let start = || {
            Rig::with(SIZE_BYTES, |settings| {
                settings.transport.tls = None;
                settings.lose_unflushed_writes = lose_unflushed_writes;
            })
        };
        let (mut rig, mut cases, mut heard) = (start(), 0, 0);
        run(CASES_FOR_EACH_STORE, 64 << 20, |fuzzer| {
            heard += block_on(say(rig.settings.address, &conversation(fuzzer)));
            block_on(check_it_serves(&rig));
            cases += 1;
            if cases % CASES_FOR_EACH_STORE == 0 {
                assert!(heard > MIB, "the store served no reads");
                rig.restart();
                block_on(check_it_serves(&rig));
                (rig, heard) = (start(), 0);
            }
        });
    }
}

/// Passes a conversation on, but spoils one of the store's answers, and hangs up soon after.
async fn garble(mut client: TcpStream, store: SocketAddr, fuzzer: &mut Fuzzer) -> io::Result<()> {
    let mut store = TcpStream::connect(store).await?;
    let ((mut from_client, mut to_client), (mut from_store, mut to_store)) =
        (client.split(), store.split());
    let answers = async {
        for left in (0..=fuzzer.below(10)).rev() {
            let mut bytes = Vec::with_capacity(1 << 16);
            from_store.read_buf(&mut bytes).await?;
            if left == 0 {
                // The data of a read may be anything, so aim at what comes before it.
                let data = bytes.split_off(bytes.len().min(100));
                fuzzer.reshape(&mut bytes);
                bytes.extend(data);
            }
            to_client.write_all(&bytes).await?;
        }
        let rest = tokio::io::copy(&mut from_store, &mut to_client);
        timeout(Duration::from_millis(5), rest).await.unwrap_or(Ok(0))
    };
    tokio::select! {
        outcome = answers => outcome.map(drop),
        outcome = tokio::io::copy(&mut from_client, &mut to_store) => outcome.map(drop),
    }
}

/// Says whether every request succeeded.
async fn use_in_every_way(client: StoreClient) -> bool {
    let Ok(disk) = client.open().await else { return false };
    let key = Key(glockworks_runtime::random() | 1);
    let first = [disk.register(key).await, disk.write(0, filled(1, 8192)).await];
    let (read, keys, forced, discarded, flushed) = futures::join!(
        disk.read(0, 8192),
        disk.keys(),
        disk.write_forced(MIB, filled(2, 512)),
        disk.discard(4096, 4096),
        disk.flush(),
    );
    let read = read.map(|data| assert_eq!(data.len(), 8192));
    let last = [read, keys.map(drop), forced, discarded, flushed, disk.preempt(key).await];
    first.iter().chain(&last).all(Result::is_ok)
}

#[test]
fn the_stores_client() {
    let start = || Rig::with(SIZE_BYTES, |settings| settings.transport.tls = None);
    let (mut rig, mut outcomes) = (start(), [0, 0]);
    run(CASES_FOR_EACH_STORE, 128 << 20, |fuzzer| {
        let store = rig.settings.address;
        fuzzer.known = (0..10).chain([512, 8192, 32 * MIB]).collect();
        let succeeded = block_on(async {
            let listener = TcpListener::bind((store.ip(), 0)).await.unwrap();
            let transport = rig.settings.transport.clone();
            let client = StoreClient::new(transport, listener.local_addr().unwrap());
            let accept = async || listener.accept().await.unwrap().0;
            let stand_between = async {
                for _ in 0..=fuzzer.below(3) {
                    _ = garble(accept().await, store, fuzzer).await;
                }
                loop {
                    let (mut client, store) = (accept().await, TcpStream::connect(store).await);
                    _ = tokio::io::copy_bidirectional(&mut client, &mut store.unwrap()).await;
                }
            };
            tokio::select! {
                succeeded = use_in_every_way(client) => succeeded,
                never = stand_between => never,
            }
        });
        outcomes[usize::from(succeeded)] += 1;
        if outcomes[0] + outcomes[1] == CASES_FOR_EACH_STORE {
            assert!(!outcomes.contains(&0), "failed and succeeded: {outcomes:?}");
        }
        // A store that is told of a later position than its own takes itself for an old copy.
        if !succeeded {
            rig = start();
        }
    });
}
