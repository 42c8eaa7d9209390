//! A daemon that stores nothing, and writes down what it is asked.
//!
//! It makes its answers up from a seed. Every few steps all names, sizes, owners and contents change,
//! as if another node had been at work, and the kernel is not told. It also fails requests at random,
//! and has replies dropped by invalidating their inodes just before it sends them.

use std::cell::{Cell, RefCell};
use std::hash::{BuildHasher, Hash};
use std::rc::Rc;

use futures::StreamExt;
use glockworks_fuse::abi::*;
use glockworks_fuse::request::Request;
use glockworks_machine::Machine;
use glockworks_sim::kernel::list_with;
use glockworks_sim::world::Dice;
use nix::errno::Errno;
use rustc_hash::FxBuildHasher;
use zerocopy::IntoBytes;

/// Directories have odd numbers.
pub const DIRECTORIES: [u64; 3] = [3, 5, 7];
pub const FILES: [u64; 2] = [2, 4];
pub const SIZES: [u64; 6] = [0, 8, 4000, 4096, 4112, 8200];

const ATOMIC_TRUNCATE: u64 = 1 << 3;
const CAPABILITIES: u64 = capability::ASYNC_READ
    | capability::BIG_WRITES
    | capability::AUTO_INVALIDATE_DATA
    | capability::PARALLEL_DIRECTORY_OPERATIONS
    | capability::DROP_PRIVILEGES
    | capability::ACCESS_LISTS
    | capability::EXTENDED_INIT
    | capability::MAP_DIRECT_HANDLES;

pub struct Puppet {
    seed: u64,
    machine: Rc<dyn Machine>,
    dice: Dice,
    /// How often everything has changed.
    era: Cell<u64>,
    last_node: Cell<u64>,
    pub has_sticky_directories: bool,
    pub transcript: RefCell<Vec<String>>,
}

impl Puppet {
    pub fn new(seed: u64, machine: Rc<dyn Machine>) -> Self {
        let (dice, (era, transcript)) = (Dice::new(!seed), Default::default());
        let (has_sticky_directories, last_node) = (dice.one_in(2), Cell::new(100));
        Self { seed, machine, dice, era, last_node, has_sticky_directories, transcript }
    }

    pub fn begin_step(&self) {
        self.era.update(|era| era + u64::from(self.dice.one_in(6)));
    }

    pub fn record(&self, line: String) {
        self.transcript.borrow_mut().push(line);
    }

    pub async fn serve(&self) {
        let mut requests = self.machine.requests();
        while let Some(Ok(request)) = requests.next().await {
            let InHeader { opcode, unique, .. } = request.header;
            // Nobody waits for these, so they have no fixed place in the transcript.
            let reply = match opcode {
                opcode::FORGET | opcode::BATCH_FORGET => continue,
                opcode::RELEASE | opcode::RELEASEDIR => Ok(Vec::new()),
                opcode::INIT => Ok(self.greet()),
                _ => self.answer(request),
            };
            match reply {
                Ok(reply) => self.machine.reply(unique, &reply, &[]).unwrap(),
                Err(error) => self.machine.fail(unique, error),
            }
        }
    }

    /// Reading ahead is left to the kernel's guesses, so it is held to one page.
    fn greet(&self) -> Vec<u8> {
        let agreed = CAPABILITIES | if self.seed.is_multiple_of(2) { ATOMIC_TRUNCATE } else { 0 };
        let reply = InitOut {
            major: MAJOR_VERSION,
            minor: MINOR_VERSION,
            readahead_bytes: 4096,
            capabilities: agreed as u32,
            more_capabilities: (agreed >> 32) as u32,
            largest_write: 128 << 10,
            ..InitOut::default()
        };
        reply.as_bytes().into()
    }

    fn answer(&self, mut request: Request) -> Result<Vec<u8>, Errno> {
        let InHeader { opcode, node, .. } = request.header;
        if opcode == opcode::GETXATTR && request.asks_for_a_list() {
            let rights = self.fact((node, "list")).pick(&[None, None, None, Some(0), Some(7)]);
            self.record(format!("    the list of {node} gives user 1 {rights:?}"));
            return Ok(list_with(self.stat(node).mode, 1, rights.ok_or(Errno::ENODATA)?));
        }
        // A machine's security modules may ask for other attributes.
        if opcode == opcode::GETXATTR && !request.body.ends_with(b"security.capability\0") {
            return Err(Errno::ENODATA);
        }
        self.describe(request.clone())?;
        if request.is_write_back() {
            return Ok(LengthOut { length: request.take::<TransferIn>()?.length, padding: 0 }
                .as_bytes()
                .into());
        }
        if self.dice.one_in(20) && !matches!(opcode, opcode::FLUSH | opcode::GETXATTR) {
            let error = self.dice.pick(&[
                Errno::ESTALE,
                Errno::ESTALE,
                Errno::ENOENT,
                Errno::EEXIST,
                Errno::EIO,
            ]);
            self.record(format!("        fails with {error:?}"));
            return Err(error);
        }
        let new = |is_directory| {
            self.last_node.update(|node| node + 2);
            self.entry(self.last_node.get() + u64::from(is_directory))
        };
        Ok(match opcode {
            opcode::LOOKUP => {
                let name = request.take_name()?;
                let choices = if matches!(&*name, b"a" | b"b") { &DIRECTORIES[..] } else { &FILES };
                let dice = self.fact((node, name));
                self.entry(if dice.one_in(4) { 0 } else { dice.pick(choices) })
            }
            opcode::GETATTR => self.attributes(node, None),
            opcode::SETATTR => {
                let SetAttributesIn { valid, size, .. } = request.take()?;
                self.attributes(node, Some(size).filter(|_| valid & change::SIZE != 0))
            }
            opcode::MKDIR => new(true),
            opcode::LINK => self.entry(request.take()?),
            opcode::CREATE => [new(false), opened(request.take()?)].concat(),
            opcode::OPEN => opened(request.take()?),
            opcode::OPENDIR => OpenOut::default().as_bytes().into(),
            opcode::READ => {
                let TransferIn { offset, length, .. } = request.take()?;
                let end = self.stat(node).size.min(offset + u64::from(length));
                (offset..end)
                    .step_by(8)
                    .flat_map(|_| (self.era.get() + 1000).to_le_bytes())
                    .collect()
            }
            opcode::WRITE => LengthOut { length: 8, padding: 0 }.as_bytes().into(),
            opcode::GETXATTR if self.seed.is_multiple_of(2) => return Err(Errno::ENODATA),
            // As the mount does, this says that every file has capabilities.
            opcode::GETXATTR => LengthOut { length: 1, padding: 0 }.as_bytes().into(),
            opcode::REMOVEXATTR => return Err(Errno::EOPNOTSUPP),
            _ => Vec::new(),
        })
    }

    fn describe(&self, mut request: Request) -> Result<(), Errno> {
        let InHeader { opcode, node, user, .. } = request.header;
        let record = |details| {
            self.record(format!("    {} ({opcode}) of {node}: {details}", opcode::name(opcode)))
        };
        match opcode {
            // How many pages share a write is left open.
            opcode::WRITE if request.is_write_back() => {
                let TransferIn { offset, .. } = request.take()?;
                for (page, offset) in request.body.chunks(4096).zip((offset..).step_by(4096)) {
                    let words: Vec<_> =
                        page.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
                    let runs: Vec<_> =
                        words.chunk_by(u64::eq).map(|run| (run.len(), run[0])).collect();
                    record(format!("back at {offset}, runs of words {runs:?}"));
                }
            }
            opcode::READ | opcode::WRITE => {
                let TransferIn { offset, length, transfer_flags, .. } = request.take()?;
                record(format!("{offset}+{length}, flags {transfer_flags}"));
            }
            opcode::SETATTR => {
                let SetAttributesIn { valid, size, .. } = request.take()?;
                record(format!("{:#x}, size {size}", valid & 0xff));
            }
            opcode::OPEN => record(format!("{:#o}", request.take::<u32>()? & 0o3703)),
            opcode::LOOKUP | opcode::UNLINK | opcode::RMDIR | opcode::RENAME | opcode::RENAME2 => {
                record(format!("{:?} by {user}", request.body));
            }
            _ => record(format!("by {user}")),
        }
        Ok(())
    }

    /// The same throughout an era.
    fn fact(&self, subject: impl Hash) -> Dice {
        Dice::new(FxBuildHasher.hash_one((self.seed, self.era.get(), subject)))
    }

    fn stat(&self, node: u64) -> Stat {
        let dice = self.fact(node);
        let sticky = if self.has_sticky_directories { 0o1777 } else { 0o777 };
        let mode = match node % 2 {
            0 => libc::S_IFREG | dice.pick(&[0o666, 0o666, 0o666, 0o644, 0o600]),
            _ => libc::S_IFDIR | dice.pick(&[0o777, 0o777, sticky, sticky, sticky, 0o755, 0o700]),
        };
        let (user, size) = (dice.pick(&[0, 1, 2]), dice.pick(&SIZES));
        let (links, modified) = (dice.pick(&[1, 2]), dice.pick(&[1, 2]));
        Stat { inode: node, mode, user, group: user, size, links, modified, ..Stat::default() }
    }

    /// What is said of an inode now, and for how many seconds it may be kept.
    fn show(&self, node: u64) -> (Stat, u64) {
        let (stat, seconds, is_dropped) = (self.stat(node), self.timeout(), self.dice.one_in(6));
        if is_dropped {
            let _not_cached = self.machine.invalidate_attributes(node);
        }
        let Stat { mode, user, size, links, modified, .. } = stat;
        let overtaken = if is_dropped { ", overtaken" } else { "" };
        self.record(format!(
            "        {node}: mode {mode:o}, user {user}, size {size}, {links} links, time {modified}, for {seconds} s{overtaken}"
        ));
        (stat, seconds)
    }

    fn timeout(&self) -> u64 {
        self.dice.pick(&[0, 3600])
    }

    fn attributes(&self, node: u64, size: Option<u64>) -> Vec<u8> {
        let (stat, keep_seconds) = self.show(node);
        let stat = Stat { size: size.unwrap_or(stat.size), ..stat };
        AttributesOut { stat, keep_seconds, ..AttributesOut::default() }.as_bytes().into()
    }

    fn entry(&self, node: u64) -> Vec<u8> {
        let name_seconds = self.timeout();
        self.record(format!("        it is {node}, for {name_seconds} s"));
        let (stat, attributes_seconds) =
            if node == 0 { Default::default() } else { self.show(node) };
        EntryOut { node, name_seconds, attributes_seconds, stat, ..EntryOut::default() }
            .as_bytes()
            .into()
    }
}

/// The kinds of handle that the real mount gives.
fn opened(flags: i32) -> Vec<u8> {
    let kind = match flags & libc::O_ACCMODE {
        libc::O_RDONLY => opened::NO_FLUSH,
        _ => opened::DIRECT,
    };
    OpenOut { handle: 1, flags: kind | opened::KEEP_CACHE, padding: 0 }.as_bytes().into()
}
