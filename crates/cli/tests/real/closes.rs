//! What an open file keeps from other nodes lasts until it is closed, and no longer.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{self, ETXTBSY};
use nix::sys::signal::Signal;

use crate::farm::{Farm, eventually, seconds};

const MOMENT: Duration = Duration::from_millis(100);

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

fn code<T>(outcome: io::Result<T>) -> Result<(), i32> {
    outcome.map(drop).map_err(|error| error.raw_os_error().unwrap())
}

fn whole_file() -> libc::flock {
    libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 }
}

/// Another test's child would otherwise keep our files open, from its `fork` until its `exec`.
#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn with_descriptors_of_its_own(flags: &str, test: fn(&Farm)) {
    let farm = Farm::start(flags);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let (first, last, how) = (3_u32, u32::MAX, libc::CLOSE_RANGE_UNSHARE);
            // SAFETY: this closes only the new thread's copies, and it uses no older descriptor.
            assert_eq!(unsafe { libc::syscall(libc::SYS_close_range, first, last, how) }, 0);
            test(&farm);
        });
    });
    farm.stop_and_check();
}

/// The daemon is slow to hear of the end of a mapping, which sends no flush and waits for nothing.
fn close_unheard(farm: &Farm, file: File, delay: Duration, meanwhile: impl FnOnce() + Send) {
    let mapping = memmap2::MmapOptions::new().len(4096).map_raw(&file).unwrap();
    drop(file);
    farm.signal("node-0", Signal::SIGSTOP);
    drop(mapping);
    std::thread::scope(|scope| {
        scope.spawn(meanwhile);
        std::thread::sleep(delay);
        farm.signal("node-0", Signal::SIGCONT);
    });
}

#[test]
fn a_lock_is_free_once_its_file_has_been_closed() {
    with_descriptors_of_its_own("--nodes 2 --size 4G", close_locked_files);
}

fn close_locked_files(farm: &Farm) {
    let [here, there] = [0, 1].map(|node| farm.on(node, "lock"));
    let rival = open(&there).unwrap();

    let holder = open(&here).unwrap();
    holder.lock().unwrap();
    assert!(matches!(rival.try_lock(), Err(TryLockError::WouldBlock)));
    close_unheard(farm, holder, MOMENT, || rival.try_lock().unwrap());

    let holder = open(&here).unwrap();
    fcntl(&holder, FcntlArg::F_OFD_SETLK(&whole_file())).unwrap();
    close_unheard(farm, holder, MOMENT, || {
        let mut found = whole_file();
        fcntl(&rival, FcntlArg::F_OFD_GETLK(&mut found)).unwrap();
        assert_eq!(i32::from(found.l_type), libc::F_UNLCK);
    });

    rival.unlock().unwrap();
    for _ in 0..500 {
        open(&here).unwrap().try_lock().unwrap();
        open(&there).unwrap().try_lock().unwrap();
    }
}

#[test]
fn a_lock_is_free_after_its_close_however_long_its_node_takes_to_say_so() {
    with_descriptors_of_its_own("--nodes 2 --size 4G", |farm| {
        let [holder, rival] = [0, 1].map(|node| open(&farm.on(node, "lock")).unwrap());
        holder.lock().unwrap();
        close_unheard(farm, holder, Duration::from_millis(2500), || rival.try_lock().unwrap());
    });
}

#[test]
fn no_program_is_run_on_one_node_and_written_on_another() {
    with_descriptors_of_its_own("--nodes 3 --size 4G", run_and_write);
}

fn run_and_write(farm: &Farm) {
    let on = |node| farm.on(node, "sleep");
    let run = |node| code(Command::new(on(node)).arg("0").status());

    let mut writer = File::options().write(true).create_new(true).mode(0o755).open(on(0)).unwrap();
    writer.write_all(&fs::read("/bin/sleep").unwrap()).unwrap();
    assert_eq!((code(open(&on(1))), run(1)), (Ok(()), Err(ETXTBSY)));
    drop(writer);
    for _ in 0..50 {
        assert_eq!([run(1), code(open(&on(0))), run(2), run(0)], [Ok(()); 4]);
    }

    let mut program = Command::new(on(1)).arg("1000").spawn().unwrap();
    assert_eq!([run(2), code(File::open(on(0)))], [Ok(()); 2]);
    let truncate = code(nix::unistd::truncate(&on(0), 0).map_err(Into::into));
    assert_eq!([code(open(&on(0))), code(File::create(on(2))), truncate], [Err(ETXTBSY); 3]);
    program.kill().and_then(|()| program.wait()).unwrap();
    assert_eq!(code(open(&on(0))), Ok(()));

    fs::set_permissions(on(0), Permissions::from_mode(0o644)).unwrap();
    let writer = open(&on(0)).unwrap();
    writer.set_permissions(Permissions::from_mode(0o755)).unwrap();
    assert_eq!(run(1), Err(ETXTBSY));
    drop(writer);

    // A node that has been fenced claims its programs again.
    let mut program = Command::new(on(1)).arg("1000").spawn().unwrap();
    farm.signal("node-1", Signal::SIGSTOP);
    eventually("its claim is gone", seconds(30), || open(&on(0)).is_ok());
    farm.signal("node-1", Signal::SIGCONT);
    eventually("it is back", seconds(30), || code(open(&on(0))) == Err(ETXTBSY));
    program.kill().and_then(|()| program.wait()).unwrap();
    eventually("the cluster is whole", seconds(30), || farm.is_healthy());
}
