//! Mounting the volume's top folder as the one child of a made-up root.
//!
//! The kernel makes its root before the handshake, and so never keeps that inode's access control
//! list. Were it the top folder, each walk by anybody but its owner would cost a request.
//!
//! The root's attributes and its one name never run out, so no path leads to a request about it.

use std::io;
use std::os::fd::OwnedFd;

use futures::StreamExt;
use nix::errno::Errno;
use rustix::mount::{OpenTreeFlags, open_tree};
use zerocopy::IntoBytes;

use super::blocking;
use crate::fuse::abi::{AttributesOut, EntryOut, InHeader, ROOT_NODE, Stat, TOP_NODE, opcode};
use crate::machine::Machine;

/// The mount table shows it.
pub const NAME_OF_TOP: &str = "volume";
const FOR_GOOD: u64 = u32::MAX as u64;

/// Returns a mount of the top folder, in nobody's tree. Call just after the handshake, while no
/// program can reach `root`. The kernel allows it since Linux 6.15.
pub async fn mount_top(machine: &dyn Machine, root: OwnedFd) -> io::Result<OwnedFd> {
    let how = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let mut top = std::pin::pin!(blocking::start(move || open_tree(root, NAME_OF_TOP, how)));
    let mut requests = machine.requests();
    loop {
        tokio::select! {
            biased;
            top = &mut top => return Ok(top?),
            request = requests.next() => answer(machine, request.ok_or(Errno::ENODEV)??.header)?,
        }
    }
}

fn answer(machine: &dyn Machine, request: InHeader) -> Result<(), Errno> {
    // The top folder starts as the kernel's root does, with attributes that it must ask for.
    let stat = Stat { inode: ROOT_NODE, mode: libc::S_IFDIR, links: 1, ..Stat::default() };
    let reply = |message: &[u8]| machine.reply(request.unique, message, &[]);
    match (request.opcode, request.node) {
        (opcode::GETATTR, ROOT_NODE) => {
            reply(AttributesOut { keep_seconds: FOR_GOOD, stat, ..<_>::default() }.as_bytes())
        }
        (opcode::LOOKUP, ROOT_NODE) => {
            let top = EntryOut { node: TOP_NODE, name_seconds: FOR_GOOD, stat, ..<_>::default() };
            reply(top.as_bytes())
        }
        // A security module may ask for a label.
        _ => {
            machine.fail(request.unique, Errno::ENODATA);
            Ok(())
        }
    }
}
