//! Telling the observer of each request, and of the user and the program that it is for.

use glockworks_cluster::observer::{Load, Program};
use glockworks_fs::interface::Operations;
use glockworks_fuse::abi::{TransferIn, opcode};
use glockworks_fuse::request::Request;
use glockworks_machine::linux::procfs::status_of;

use super::Session;

impl<F: Operations> Session<F> {
    pub(super) fn account_for(&self, request: &Request, inode: u64) {
        let header = &request.header;
        let bytes = |code| match header.opcode == code {
            true => request.peek().map_or(0, |transfer: TransferIn| transfer.length.into()),
            false => 0,
        };
        let load =
            Load { calls: 1, read_bytes: bytes(opcode::READ), written_bytes: bytes(opcode::WRITE) };
        self.cx.observer.note_call(header.opcode, inode, load);
        if !self.cx.observer.counts_programs() {
            return;
        }
        // The kernel sends these by itself. Each begins with its handle.
        let handle =
            request.peek().ok().filter(|_| request.is_write_back() || request.is_release());
        let opener = handle.map(|handle| self.files.handles.borrow().opener_of(handle));
        let (user, thread) = match opener {
            Some(Some(opener)) => (opener.account, opener.thread),
            Some(None) => return,
            None => (self.gateway.machine.account_of(header.user), header.thread),
        };
        let name = || {
            let [process] = status_of(thread, ["Tgid:"]).ok()?;
            status_of(process.parse().ok()?, ["Name:"]).ok().map(|[name]| name)
        };
        let mut names = self.program_names.borrow_mut();
        let command =
            names.entry(thread).or_insert_with(|| name().unwrap_or(Program::ENDED.into()));
        self.cx.observer.note_program(Program { user, command: command.clone() }, load);
    }
}
