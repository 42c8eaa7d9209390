//! Probes that use up memory and disk space.

use std::fs::{self, File};
use std::io;
use std::sync::atomic::Ordering;

use nix::errno::Errno;
use nix::fcntl::{FallocateFlags, fallocate};

use super::client::{Client, Step};
use super::mapping::Mapping;
use super::stamp;
use crate::record::Chore;

const FILLER: &str = "filler";
const FILES_PER_FOLDER: u64 = 500;
/// More than the squeezed cgroup leaves for the page cache.
const SCRIBBLED_LENGTH: usize = 256 << 20;

/// Takes ever smaller pieces of the volume until not one block is left.
pub fn fill(client: &Client) -> Step<()> {
    client.chore(Chore::Fill, || {
        let file = File::create(FILLER)?;
        let (mut length, mut piece) = (0, 256 << 20);
        while piece >= 4096 {
            client.lap();
            match fallocate(&file, FallocateFlags::empty(), length, piece) {
                Ok(()) => length += piece,
                Err(Errno::ENOSPC) => piece /= 2,
                Err(other) => return Err(other.into()),
            }
        }
        Ok(())
    })
}

/// Takes a little more than a full volume has left, and gives it back.
pub fn occupy(client: &Client) -> Step<()> {
    client.chore(Chore::Fill, || {
        let path = format!("{FILLER}-{}", client.node);
        let file = File::create(&path)?;
        client.lap();
        fallocate(&file, FallocateFlags::empty(), 0, 1 << 20)?;
        client.lap();
        fs::remove_file(path)
    })
}

pub fn free(client: &Client) -> Step<()> {
    client.chore(Chore::Free, || fs::remove_file(FILLER))
}

/// Keeps making new inodes and revisiting old ones, so that the node must evict some.
pub fn sweep(client: &Client) -> Step<()> {
    let top = format!("sweep-{}-{}", client.orders.place, client.fresh_value());
    for folder in 0.. {
        client.chore(Chore::Sweep, || {
            fs::create_dir_all(format!("{top}/{folder}"))?;
            let older = client.below(folder + 1);
            for file in 0..FILES_PER_FOLDER {
                client.lap();
                File::create_new(format!("{top}/{folder}/{file}"))?;
                client.lap();
                fs::metadata(format!("{top}/{older}/{file}"))?;
            }
            Ok(())
        })?;
        client.think(0)?;
    }
    Ok(())
}

/// Keeps dirtying a large mapping without syncing it, and checks what it stored the last time.
pub fn scribble(client: &Client) -> Step<()> {
    let mapping = client.chore(Chore::Open, || {
        let file = File::create_new(format!("scribble-{}-{}", client.node, client.fresh_value()))?;
        file.set_len(SCRIBBLED_LENGTH as u64)?;
        Mapping::new(&file, 0, SCRIBBLED_LENGTH)
    })?;
    let mark = |pass: u64, page: usize| if pass == 0 { 0 } else { stamp::hash((pass, page)) };
    for pass in 1.. {
        for (megabyte, words) in mapping.words().chunks(1 << 17).enumerate() {
            client.chore(Chore::Scribble, || {
                for (page, word) in (megabyte * 256..).zip(words.iter().step_by(512)) {
                    client.lap();
                    if word.swap(mark(pass, page), Ordering::SeqCst) != mark(pass - 1, page) {
                        return Err(io::Error::other(format!("page {page} lost a store")));
                    }
                }
                Ok(())
            })?;
            client.think(10)?;
        }
    }
    Ok(())
}
