//! Whatever an NBD client sends, the store ends that connection, serves the next, and can restart.

use std::net::SocketAddr;

use bytes::BufMut;
use glockworks_fuzz::{Fuzzer, run};
use glockworks_runtime::block_on;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::rig::{MIB, Rig, filled};

const SIZE_BYTES: u64 = 64 * MIB;
const CASES_FOR_EACH_STORE: u64 = 100;
const GO: u32 = 7;
const ATTACH: u32 = u32::from_be_bytes(*b"GLKA");
const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
/// Read, write, flush, trim and write-zeroes; then register, preempt, list keys and ping.
const COMMANDS: [u16; 12] = [0, 0, WRITE, WRITE, WRITE, 3, 4, 6, 0x4701, 0x4702, 0x4703, 0x4704];
const GROW: u16 = 0x4705;

fn put_option(bytes: &mut Vec<u8>, option: u32, data: &[u8]) {
    bytes.put_slice(b"IHAVEOPT");
    bytes.put_u32(option);
    bytes.put_u32(data.len() as u32);
    bytes.put_slice(data);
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
    if command == WRITE {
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
    if fuzzer.one_in(2) {
        put_option(&mut bytes, GO, &[0; 6]);
    } else {
        // A made-up witness is always refused, so there is seldom one.
        let witness = fuzzer.one_in(8).then(|| fuzzer.invent::<(u128, u64, u64, u64)>());
        let (cluster, session, connection, key) =
            (1_u128, fuzzer.number(64), fuzzer.number(64), fuzzer.invent::<Option<u64>>());
        let attach = postcard::to_stdvec(&(cluster, session, connection, key, witness)).unwrap();
        put_option(&mut bytes, ATTACH, &attach);
    }
    if fuzzer.one_in(4) {
        fuzzer.reshape(&mut bytes);
    }
    (0..fuzzer.below(40)).for_each(|_| put_request(&mut bytes, fuzzer));
    if fuzzer.one_in(4) {
        fuzzer.reshape(&mut bytes);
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
