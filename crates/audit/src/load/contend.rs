//! Probes in which every node competes for one thing, so that two holders at once leave a mark.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;

use nix::fcntl::{FcntlArg, fcntl};

use super::client::{Client, Step};
use super::{layout, read};
use crate::record::{Guard, Object, Reply, Request};

pub fn count_in_a_mapping(client: &Client) -> Step<()> {
    let counter = Object::Counter(Guard::Atomic);
    let mapping = read::map(client, counter)?;
    loop {
        client.call(Request::Increment(counter), || {
            Ok(Reply::value(mapping.words()[0].fetch_add(1, Ordering::SeqCst)))
        })?;
        if client.one_in(8) {
            client.act(Request::Sync(counter), || mapping.sync())?;
        }
        client.think(10)?;
    }
}

fn set_lock(file: &File, guard: Guard, locked: bool) -> io::Result<()> {
    let l_type = if locked { libc::F_WRLCK } else { libc::F_UNLCK } as _;
    let range =
        libc::flock { l_type, l_whence: libc::SEEK_SET as _, l_start: 0, l_len: 8, l_pid: 0 };
    match guard {
        Guard::Fcntl => Ok(fcntl(file, FcntlArg::F_SETLKW(&range)).map(drop)?),
        Guard::OpenFile => Ok(fcntl(file, FcntlArg::F_OFD_SETLKW(&range)).map(drop)?),
        Guard::Flock | Guard::Atomic if locked => file.lock(),
        Guard::Flock | Guard::Atomic => file.unlock(),
    }
}

pub fn count_under_locks(client: &Client) -> Step<()> {
    let mut counters = Vec::new();
    for guard in [Guard::Flock, Guard::Fcntl, Guard::OpenFile] {
        counters.push((guard, client.open(Object::Counter(guard))?));
    }
    loop {
        let (guard, file) = &counters[client.below(3) as usize];
        let counter = Object::Counter(*guard);
        client.act(Request::Lock(counter), || set_lock(file, *guard, true))?;
        client.call(Request::Increment(counter), || {
            let mut word = [0; 8];
            file.read_exact_at(&mut word, 0)?;
            client.lap();
            let before = u64::from_le_bytes(word);
            file.write_all_at(&(before + 1).to_le_bytes(), 0)?;
            Ok(Reply::value(before))
        })?;
        if client.one_in(2) {
            client.act(Request::Sync(counter), || file.sync_data())?;
        }
        client.act(Request::Unlock(counter), || set_lock(file, *guard, false))?;
        client.think(10)?;
    }
}

/// Every node tries to create the same name at the same moment, ten times a second.
pub fn claim_names(client: &Client) -> Step<()> {
    let period = 100_000 * u64::from(client.nodes / 8).max(1);
    loop {
        let wait = period - client.fresh_value() % period;
        std::thread::sleep(std::time::Duration::from_micros(wait));
        let name = Object::Claim((client.fresh_value() / period) as u32);
        let mut won = None;
        client.call(Request::Claim(name), || match File::create_new(layout::path(name)) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Reply::Won(false)),
            file => {
                won = Some(file?);
                Ok(Reply::Won(true))
            }
        })?;
        if let Some(file) = won {
            client.act(Request::Sync(name), move || file.sync_all())?;
        }
        client.think(0)?;
    }
}

/// Creates files in the shared directory as fast as it can.
pub fn create_entries(client: &Client) -> Step<()> {
    loop {
        let entry = Object::Entry(client.board.next_task());
        client.act(Request::Write(entry, 1), || File::create_new(layout::path(entry)).map(drop))?;
        client.think(0)?;
    }
}
