//! A call that is meant to change nothing must not destroy what others have written.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::errno::Errno;
use nix::libc;
use nix::unistd::syncfs;

use crate::farm::Farm;

/// Writes `length` bytes from `address` through Linux's asynchronous interface, and waits.
#[expect(unsafe_code, reason = "there is no safe wrapper for these calls")]
fn write_asynchronously(file: &File, address: usize, length: usize) -> Result<usize, Errno> {
    const WRITE: u64 = 1;
    // An `iocb`, whose third word has the command and the descriptor, and an `io_event`.
    let command = WRITE | (file.as_raw_fd() as u64) << 32;
    let request = [0, 0, command, address as u64, length as u64, 0, 0, 0];
    let (mut context, mut event, requests) = (0_u64, [0_i64; 4], [request.as_ptr()]);
    // SAFETY: the structures have the kernel's sizes and outlive the context. It only reads `address`.
    unsafe {
        Errno::result(libc::syscall(libc::SYS_io_setup, 1_usize, &raw mut context))?;
        Errno::result(libc::syscall(libc::SYS_io_submit, context, 1_usize, requests.as_ptr()))?;
        let (one, for_ever) = (1_usize, 0_usize);
        Errno::result(libc::syscall(
            libc::SYS_io_getevents,
            context,
            one,
            one,
            &raw mut event,
            for_ever,
        ))?;
        Errno::result(libc::syscall(libc::SYS_io_destroy, context))?;
    }
    usize::try_from(event[2]).map_err(|_| Errno::from_raw(-event[2] as i32))
}

#[test]
fn a_failed_asynchronous_write_does_not_cut_off_other_nodes_appends() {
    let farm = Farm::start("--nodes 2 --size 4G");
    let open = |node| File::options().append(true).create(true).open(farm.on(node, "log"));
    let (here, mut there) = (open(0).unwrap(), open(1).unwrap());
    let (filler, data) = (File::create(farm.on(1, "filler")).unwrap(), vec![b'x'; 1 << 20]);
    // The question that came before this truncate must not vouch for a later one.
    here.set_len(0).unwrap();
    let mut expected = Vec::<u8>::new();
    // The first failure never leaves the kernel.
    for (address, error) in [(1, Errno::EFAULT), (data.as_ptr().addr(), Errno::ENOSPC)] {
        there.write_all(b"confirmed").and_then(|()| there.sync_all()).unwrap();
        expected.extend(b"confirmed");
        if error == Errno::ENOSPC {
            // A long allocation may give up while there is still room.
            for step in [256 << 20, 1 << 20, 4096] {
                let (flags, end) =
                    (rustix::fs::FallocateFlags::empty(), || filler.metadata().unwrap().len());
                while rustix::fs::fallocate(&filler, flags, end(), step).is_ok() {}
            }
        }
        assert_eq!(write_asynchronously(&here, address, data.len()), Err(error));
        assert_eq!(fs::read(farm.on(1, "log")).unwrap(), expected, "after {error}");
    }
    // A program may still ask for that very truncate.
    here.set_len(0).unwrap();
    assert_eq!(there.metadata().unwrap().len(), 0);
    drop((here, there, filler));
    farm.stop_and_check();
}

#[test]
fn syncfs_does_not_spoil_a_read_into_a_mapping() {
    const BYTES: usize = 256 << 10;
    let farm = Farm::start("--nodes 1 --size 4G");
    let [source, target] = ["source", "target"].map(|it| File::create_new(farm.on(0, it)).unwrap());
    target.set_len(BYTES as u64).unwrap();
    #[expect(unsafe_code, reason = "a mapping has no safe interface")]
    // SAFETY: nothing else changes the file.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&target) }.unwrap();
    let is_over = AtomicBool::new(false);
    let spoiled = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                syncfs(&source).unwrap();
            }
        });
        let mut round = |byte| {
            source.write_all_at(&[byte; BYTES], 0)?;
            source.read_exact_at(&mut mapping, 0)?;
            mapping.flush().map(|()| mapping[..] == [byte; BYTES])
        };
        let spoiled = (1..=100).filter(|&byte| !round(byte).unwrap_or(false)).count();
        is_over.store(true, Ordering::Relaxed);
        spoiled
    });
    assert_eq!(spoiled, 0);
    drop((mapping, source, target));
    farm.stop_and_check();
}
