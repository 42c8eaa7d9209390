//! A process that a fencing is expected to kill, which the test's own must not be.

use std::fs::File;
use std::io::{Read, stdin};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};

use crate::tools::Mapping;

pub struct Helper {
    child: Child,
    /// It has a copy of the file, whose close would have stores written back, but which would
    /// also make the test a holder of a `flock`.
    _command: Option<Command>,
}

impl Helper {
    /// Returns once it has played its `part` on the file.
    pub fn start(part: &str, file: File) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        let mut child =
            command.args(["helper", part]).stdin(file).stdout(Stdio::piped()).spawn().unwrap();
        child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        Self { child, _command: (part == "store").then_some(command) }
    }

    pub fn was_killed(mut self) -> bool {
        self.child.wait().unwrap().signal() == Some(libc::SIGKILL)
    }
}

pub fn play(part: &str) {
    let file = File::from(stdin().as_fd().try_clone_to_owned().unwrap());
    let mapping = (part == "store").then(|| Mapping::of(&file));
    let whole =
        libc::flock { l_type: libc::F_WRLCK as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    match &mapping {
        Some(mapping) => mapping.word(0).store(1, SeqCst),
        None if part == "flock" => file.lock().unwrap(),
        None => drop(fcntl(&file, FcntlArg::F_SETLK(&whole)).unwrap()),
    }
    println!();
    std::thread::sleep(Duration::from_secs(30));
}
