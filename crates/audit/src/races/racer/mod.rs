//! A process that makes calls on one node's mount, as ordered, and says what each gave and when.
//! Orders and answers are lines of JSON on its standard input and output.

mod system;

use std::io::{self, BufRead, BufReader, Stdin, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};
use system::System;

use super::call::{At, Call, Entry, MAPPED_LENGTH, On, PAGE, Path, Reply, Slot, Via};
use crate::record::Node;
use crate::time::{Nanos, Span, now};

/// Racers write the bytes from 1 to 248, each from a range of its own.
pub const MOST_RACERS: usize = 8;
const BYTES_EACH: u32 = 31;
/// Deeper than any tree that a race can build, so that only a loop would reach it.
const DEEPEST_SURVEY: usize = 12;

#[derive(Serialize, Deserialize)]
pub struct Identity {
    pub racer: usize,
    pub node: Node,
    /// The race's directory, on this node's mount.
    pub arena: PathBuf,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Script {
    pub calls: Vec<Call>,
    pub start: Nanos,
    /// Before each call but the first, a racer waits for up to this long.
    pub pause: Nanos,
    /// It slows down as it goes, so as to outlast the others, and stops when it is told to.
    pub follows: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    MakeArena,
    Play(Script),
    /// Ends a script that follows. It has no answer of its own.
    Stop,
    /// Lists every directory, and reads everything about each file.
    Survey,
    RemoveArena,
}

struct Racer {
    identity: Identity,
    system: System,
    orders: BufReader<Stdin>,
    entries: Vec<Entry>,
    values_written: u32,
    last_size: u64,
}

pub fn run(identity: Identity) -> Result<()> {
    let system = System::new(identity.arena.clone())?;
    let orders = BufReader::new(io::stdin());
    let mut racer =
        Racer { identity, system, orders, entries: Vec::new(), values_written: 0, last_size: 0 };
    let mut line = String::new();
    while racer.orders.read_line(&mut line)? > 0 {
        let outcome = match serde_json::from_str(&std::mem::take(&mut line))? {
            Order::Stop => continue,
            Order::MakeArena => racer.system.make_arena(),
            Order::RemoveArena => std::fs::remove_dir_all(&racer.identity.arena),
            Order::Play(script) => racer.play(script),
            Order::Survey => {
                racer.survey("", 0);
                Ok(())
            }
        };
        let entries = std::mem::take(&mut racer.entries);
        let answer = outcome.map(|()| entries).map_err(|error| error.to_string());
        io::stdout().write_all((serde_json::to_string(&answer)? + "\n").as_bytes())?;
    }
    Ok(())
}

impl Racer {
    /// Waits for this long at most, and says whether another order has come.
    fn is_told_to_stop(&self, wait: Nanos) -> io::Result<bool> {
        let wait = Timespec::try_from(Duration::from_nanos(wait)).map_err(io::Error::other)?;
        let mut input = [PollFd::new(self.orders.get_ref(), PollFlags::IN)];
        Ok(!self.orders.buffer().is_empty() || poll(&mut input, Some(&wait))? > 0)
    }

    fn play(&mut self, script: Script) -> io::Result<()> {
        self.is_told_to_stop(script.start.saturating_sub(now()))?;
        let began = now();
        for (place, call) in script.calls.into_iter().enumerate() {
            let pause = script.pause + if script.follows { (now() - began) / 12 } else { 0 };
            if place > 0 && pause > 0 && self.is_told_to_stop(rand::random_range(0..pause))? {
                break;
            }
            self.make(call);
        }
        Ok(())
    }

    fn next_value(&mut self) -> u8 {
        self.values_written += 1;
        (self.identity.racer as u32 * BYTES_EACH + (self.values_written - 1) % BYTES_EACH + 1) as u8
    }

    /// Settles a call's offset, and gives it a value of this racer's own.
    fn fill_in(&mut self, call: &mut Call) {
        if let Call::Read(_, at, _) | Call::Write(_, at, ..) | Call::SeekData(_, at) = call {
            let offset = match *at {
                At::Byte(offset) => offset,
                At::LastByte => self.last_size.saturating_sub(1),
                At::PageAfterTheEnd => self.last_size + PAGE,
            };
            *at = At::Byte(offset.min(MAPPED_LENGTH - 1));
        }
        match call {
            Call::Write(.., value) | Call::Append(_, value) | Call::SetXattr(.., value) => {
                *value = self.next_value();
            }
            Call::Utimes(_, Some(time)) => *time = self.next_value().into(),
            _ => {}
        }
    }

    /// A call is left out if it needs a descriptor or a mapping that this racer failed to get.
    fn make(&mut self, mut call: Call) -> Option<Reply> {
        let is_possible = match call {
            Call::Read(slot, _, Via::Mapping)
            | Call::Write(slot, _, Via::Mapping, _)
            | Call::Msync(slot)
            | Call::Unmap(slot) => self.system.is_mapped(slot),
            _ => true,
        };
        if !is_possible || call.slot().is_some_and(|slot| !self.system.is_open(slot)) {
            return None;
        }
        if let Call::Open(.., slot) = call {
            self.make(Call::Close(slot));
        }
        self.fill_in(&mut call);

        let from = now();
        let reply = self.system.perform(&call);
        let span = Span::new(from, now());
        let reply = reply.unwrap_or_else(|error| Reply::Error(error.raw_os_error().unwrap_or(0)));
        match reply {
            Reply::Size(size) => self.last_size = size,
            Reply::Attributes(seen) if seen.mode & libc::S_IFMT == libc::S_IFREG => {
                self.last_size = seen.size;
            }
            _ => {}
        }
        let Identity { racer, node, .. } = self.identity;
        self.entries.push(Entry { racer, node, span, call, reply: reply.clone() });
        Some(reply)
    }

    fn survey(&mut self, directory: &str, depth: usize) {
        let flags = libc::O_RDONLY | libc::O_DIRECTORY;
        self.make(Call::Open(Path::new(&format!("{directory}/.")), flags, Slot::Fresh));
        let Some(Reply::Listing(entries)) = self.make(Call::List(Slot::Fresh)) else { return };
        // Those that start with a dot are racers' private files.
        for (name, _) in entries.iter().filter(|(name, _)| !name.starts_with('.')) {
            let text = format!("{directory}/{name}");
            let path = Path::new(&text);
            let Some(Reply::Attributes(seen)) = self.make(Call::Lstat(path.clone())) else {
                continue;
            };
            match seen.mode & libc::S_IFMT {
                libc::S_IFDIR if depth < DEEPEST_SURVEY => self.survey(&text, depth + 1),
                libc::S_IFREG => {
                    self.make(Call::Open(path, libc::O_RDONLY, Slot::Fresh));
                    self.make(Call::ReadAll(Slot::Fresh));
                    self.make(Call::GetXattr(On::Descriptor(Slot::Fresh)));
                    self.make(Call::TestLock(Slot::Fresh));
                }
                _ => drop(self.make(Call::Readlink(path))),
            }
        }
        self.make(Call::Close(Slot::Fresh));
    }
}
