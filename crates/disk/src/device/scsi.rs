//! SCSI-3 persistent reservations, as SPC-4 defines them.
//!
//! The commands are sent raw. The kernel's own calls for them cannot list keys before Linux 6.19,
//! and always ask for persistence, which some targets refuse.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::Duration;
use std::{ptr, thread};

use bytes::Buf;

use super::attachment::{Fault, Holders, Reservation, Reservations};
use super::linux::attribute;
use crate::Key;

const RESERVE_IN: u8 = 0x5e;
const READ_KEYS: u8 = 0;
const READ_RESERVATION: u8 = 1;
const REPORT_CAPABILITIES: u8 = 2;

const RESERVE_OUT: u8 = 0x5f;
const REGISTER: u8 = 0;
const RESERVE: u8 = 1;
const PREEMPT: u8 = 4;
const PREEMPT_AND_ABORT: u8 = 5;
const REGISTER_IGNORING_KEY: u8 = 6;

const WRITE_EXCLUSIVE_REGISTRANTS_ONLY: u8 = 5;
const WRITE_EXCLUSIVE_ALL_REGISTRANTS: u8 = 7;
/// Registering names no type of reservation.
const NO_TYPE: u8 = 0;

const TIMEOUT_MS: u32 = 30_000;
/// How long one path has to answer before the next is asked as well.
const HEAD_START: Duration = Duration::from_millis(100);
/// A device reports each event that a path has missed by failing one of its commands.
const ATTENTIONS_MAX: usize = 8;

pub enum Scsi {
    Single(File),
    Multipath {
        /// Under /sys. It lists the paths, which come and go.
        folder: PathBuf,
        /// The number of the path that answered last, which is tried first.
        favourite: AtomicU64,
    },
}

/// One way to the device. To open it waits while Linux recovers its adapter, so that is put off.
enum Way {
    Open(File),
    Named(PathBuf),
}

impl Way {
    fn open(&self) -> Result<File, Fault> {
        match self {
            Self::Open(device) => Ok(device.try_clone()?),
            Self::Named(path) => File::open(path).map_err(|error| Fault::Away(error.to_string())),
        }
    }
}

impl Scsi {
    fn paths(&self) -> Result<Vec<Way>, Fault> {
        match self {
            Self::Single(device) => Ok(vec![Way::Open(device.try_clone()?)]),
            Self::Multipath { folder, favourite } => {
                let is_up = |path: &fs::DirEntry| {
                    attribute(&path.path(), "device/state").as_deref() == Some("running")
                };
                let name =
                    |path: fs::DirEntry| Way::Named(Path::new("/dev").join(path.file_name()));
                let mut paths =
                    Vec::from_iter(fs::read_dir(folder)?.flatten().filter(is_up).map(name));
                let favourite = favourite.load(Relaxed);
                paths.sort_by_cached_key(|path| number_of(path) != favourite);
                Ok(paths)
            }
        }
    }

    /// Stops at the first path on which it succeeds. One that conflicts may only be unregistered.
    fn on_any_path<T>(&self, send: impl Fn(&File) -> Result<T, Fault>) -> Result<T, Fault> {
        let mut fault = no_path();
        for path in self.paths()? {
            match path.open().and_then(|path| send(&path)) {
                Ok(answer) => return Ok(answer),
                Err(other) => fault = more_telling(fault, other),
            }
        }
        Err(fault)
    }

    fn on_every_path(&self, send: impl Fn(&File) -> Result<(), Fault>) -> Result<(), Fault> {
        let mut outcome = Err(no_path());
        for path in self.paths()? {
            match path.open().and_then(|path| send(&path)) {
                Ok(()) => outcome = Ok(()),
                Err(fault @ (Fault::Away(_) | Fault::Conflict)) => outcome = outcome.or(Err(fault)),
                Err(fault) => return Err(fault),
            }
        }
        outcome
    }

    fn ask(&self, action: u8, length: u16) -> Result<Vec<u8>, Fault> {
        let [high, low] = length.to_be_bytes();
        let ask = move |path: &File| {
            let mut answer = vec![0; length.into()];
            send(path, [RESERVE_IN, action, 0, 0, 0, 0, 0, high, low, 0], &mut answer)?;
            Ok(answer)
        };
        match self {
            Self::Single(device) => ask(device),
            Self::Multipath { favourite, .. } => {
                let (path, answer) = first_answer(self.paths()?, move |way| ask(&way.open()?))?;
                favourite.store(number_of(&path), Relaxed);
                Ok(answer)
            }
        }
    }
}

fn number_of(way: &Way) -> u64 {
    let Way::Named(path) = way else { return 0 };
    path.metadata().map_or(0, |found| found.rdev())
}

/// A path that has just died looks alive, and keeps a command for many seconds. So the next is asked
/// as well after a moment, and the thread that waits for the silent one is left behind.
fn first_answer<Way: Send + 'static, T: Send + 'static>(
    paths: Vec<Way>,
    ask: impl Fn(&Way) -> Result<T, Fault> + Copy + Send + 'static,
) -> Result<(Way, T), Fault> {
    let (report, answers) = mpsc::channel();
    let (mut unasked, mut open, mut fault) = (paths.into_iter(), 0, no_path());
    while open + unasked.len() > 0 {
        if let Some(path) = unasked.next() {
            let report = report.clone();
            let work = move || drop(report.send(ask(&path).map(|answer| (path, answer))));
            thread::Builder::new()
                .name("scsi-path".into())
                .spawn(work)
                .map_err(|error| Fault::Away(format!("no thread can ask it: {error}")))?;
            open += 1;
        }
        match answers.recv_timeout(HEAD_START) {
            Ok(Ok(answer)) => return Ok(answer),
            Ok(Err(other)) => (open, fault) = (open - 1, more_telling(fault, other)),
            Err(_) => {}
        }
    }
    Err(fault)
}

fn more_telling(earlier: Fault, later: Fault) -> Fault {
    match (&earlier, &later) {
        (Fault::Away(_), _) => later,
        (_, Fault::Away(_)) => earlier,
        _ => later,
    }
}

fn no_path() -> Fault {
    Fault::Away("none of its SCSI paths is up".to_owned())
}

fn type_for(holders: Holders) -> u8 {
    match holders {
        Holders::One => WRITE_EXCLUSIVE_REGISTRANTS_ONLY,
        Holders::All => WRITE_EXCLUSIVE_ALL_REGISTRANTS,
    }
}

fn order(
    path: &File,
    [action, kind]: [u8; 2],
    own: Key,
    other: Key,
    persist: bool,
) -> Result<(), Fault> {
    let mut parameters = [0; 24];
    parameters[..8].copy_from_slice(&own.0.to_be_bytes());
    parameters[8..16].copy_from_slice(&other.0.to_be_bytes());
    parameters[20] = persist.into();
    let length = parameters.len() as u8;
    send(path, [RESERVE_OUT, action, kind, 0, 0, 0, 0, 0, length, 0], &mut parameters)
}

impl Reservations for Scsi {
    fn can_persist(&self) -> Result<bool, Fault> {
        Ok(self.ask(REPORT_CAPABILITIES, 8)?[2] & 1 != 0)
    }

    fn can_share(&self) -> Result<bool, Fault> {
        let answer = self.ask(REPORT_CAPABILITIES, 8)?;
        let lists_its_types = answer[3] & 0x80 != 0;
        Ok(!lists_its_types || answer[4] & 1 << WRITE_EXCLUSIVE_ALL_REGISTRANTS != 0)
    }

    fn keys(&self) -> Result<Vec<Key>, Fault> {
        for length in [4096, u16::MAX - 7] {
            let answer = self.ask(READ_KEYS, length)?;
            let list_bytes = (&answer[4..]).get_u32() as usize;
            if let Some(list) = answer[8..].get(..list_bytes) {
                return Ok(list.chunks_exact(8).map(|mut key| Key(key.get_u64())).collect());
            }
        }
        Err(Fault::Failed("it has more registrations than SCSI can list".to_owned()))
    }

    fn reservation(&self) -> Result<Reservation, Fault> {
        let answer = self.ask(READ_RESERVATION, 24)?;
        Ok(match ((&answer[4..]).get_u32(), answer[21]) {
            (0, _) => Reservation::None,
            (_, WRITE_EXCLUSIVE_REGISTRANTS_ONLY) => {
                Reservation::HeldBy(Key((&answer[8..]).get_u64()))
            }
            (_, WRITE_EXCLUSIVE_ALL_REGISTRANTS) => Reservation::HeldByAll,
            _ => Reservation::Foreign,
        })
    }

    fn register(&self, key: Key, persist: bool) -> Result<(), Fault> {
        self.on_every_path(|path| {
            order(path, [REGISTER_IGNORING_KEY, NO_TYPE], Key(0), key, persist)
        })
    }

    fn replace(&self, old: Key, new: Key, persist: bool) -> Result<(), Fault> {
        self.on_every_path(|path| order(path, [REGISTER, NO_TYPE], old, new, persist))
    }

    fn reserve(&self, own: Key, holders: Holders) -> Result<(), Fault> {
        self.on_any_path(|path| order(path, [RESERVE, type_for(holders)], own, Key(0), false))
    }

    fn preempt(&self, own: Key, victim: Key, abort: bool, holders: Holders) -> Result<(), Fault> {
        let action = if abort { PREEMPT_AND_ABORT } else { PREEMPT };
        self.on_any_path(|path| order(path, [action, type_for(holders)], own, victim, false))
    }
}

fn send(path: &File, command: [u8; 10], data: &mut [u8]) -> Result<(), Fault> {
    for _ in 0..ATTENTIONS_MAX {
        if let Some(outcome) = exchange(path, command, data)?.outcome() {
            return outcome;
        }
    }
    Err(Fault::Away("it keeps asking for attention".to_owned()))
}

struct Answer {
    status: u8,
    /// Not zero if the command or its answer was lost on the way.
    transport_status: u16,
    sense: [u8; 32],
}

impl Answer {
    /// `None` if the device had something else to say, and did not run the command.
    fn outcome(&self) -> Option<Result<(), Fault>> {
        const GOOD: u8 = 0;
        const CHECK_CONDITION: u8 = 2;
        const RESERVATION_CONFLICT: u8 = 0x18;
        const RECOVERED_ERROR: u8 = 1;
        const NOT_READY: u8 = 2;
        const ILLEGAL_REQUEST: u8 = 5;
        const UNIT_ATTENTION: u8 = 6;
        const ABORTED_COMMAND: u8 = 0xb;
        const NO_SUCH_UNIT: u8 = 0x25;
        const OUT_OF_RESOURCES: u8 = 0x55;

        let Self { status, transport_status, sense } = *self;
        let has_descriptors = sense[0] & 0x7f >= 0x72;
        let [key, code, qualifier] =
            if has_descriptors { [1, 2, 3] } else { [2, 12, 13] }.map(|at| sense[at]);
        let told = format!("SCSI sense {:x}/{code:02x}/{qualifier:02x}", key & 0xf);
        Some(match (status, key & 0xf) {
            (GOOD, _) if transport_status == 0 => Ok(()),
            (RESERVATION_CONFLICT, _) => Err(Fault::Conflict),
            (CHECK_CONDITION, RECOVERED_ERROR) => Ok(()),
            (CHECK_CONDITION, UNIT_ATTENTION) => return None,
            (CHECK_CONDITION, NOT_READY | ABORTED_COMMAND) => Err(Fault::Away(told)),
            // The array has taken the volume from this path. Linux keeps it "running".
            (CHECK_CONDITION, ILLEGAL_REQUEST) if code == NO_SUCH_UNIT => Err(Fault::Away(told)),
            (CHECK_CONDITION, ILLEGAL_REQUEST) if code == OUT_OF_RESOURCES => {
                Err(Fault::Failed(format!("it has no room for another registration ({told})")))
            }
            (CHECK_CONDITION, ILLEGAL_REQUEST) => {
                Err(Fault::Unsupported(format!("it refuses a reservation command ({told})")))
            }
            (CHECK_CONDITION, _) => Err(Fault::Failed(told)),
            _ => Err(Fault::Away(format!("SCSI status {status:#x}, host {transport_status:#x}"))),
        })
    }
}

/// The argument of the `SG_IO` call.
#[repr(C)]
struct Header {
    interface: i32,
    direction: i32,
    command_bytes: u8,
    sense_bytes: u8,
    vectors: u16,
    data_bytes: u32,
    data: *mut u8,
    command: *const u8,
    sense: *mut u8,
    timeout_ms: u32,
    flags: u32,
    packet: i32,
    context: *mut u8,
    status: u8,
    unread: [u8; 3],
    transport_status: u16,
    driver_status: u16,
    statistics: [u32; 3],
}

#[allow(unsafe_code)]
fn exchange(path: &File, command: [u8; 10], data: &mut [u8]) -> io::Result<Answer> {
    const SG_IO: libc::Ioctl = 0x2285;
    const TO_DEVICE: i32 = -2;
    const FROM_DEVICE: i32 = -3;

    let mut sense = [0; 32];
    let mut header = Header {
        interface: b'S'.into(),
        direction: if command[0] == RESERVE_OUT { TO_DEVICE } else { FROM_DEVICE },
        command_bytes: command.len() as u8,
        sense_bytes: sense.len() as u8,
        vectors: 0,
        data_bytes: data.len() as u32,
        data: data.as_mut_ptr(),
        command: command.as_ptr(),
        sense: sense.as_mut_ptr(),
        timeout_ms: TIMEOUT_MS,
        flags: 0,
        packet: 0,
        context: ptr::null_mut(),
        status: 0,
        unread: [0; 3],
        transport_status: 0,
        driver_status: 0,
        statistics: [0; 3],
    };
    // SAFETY: the header has the kernel's layout, each pointer in it is valid for the length beside
    // it, and the kernel has finished with them all when the call returns.
    if unsafe { libc::ioctl(path.as_raw_fd(), SG_IO, &raw mut header) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(Answer { status: header.status, transport_status: header.transport_status, sense })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_path_holds_up_no_question() {
        let ask = |&path: &u8| match path {
            0 => loop {
                thread::park();
            },
            1 => Err(Fault::Conflict),
            2 => Err(no_path()),
            _ => Ok("keys"),
        };
        assert!(matches!(first_answer(vec![0, 1, 3], ask), Ok((3, "keys"))));
        assert!(matches!(first_answer(vec![1, 2], ask), Err(Fault::Conflict)));
    }

    #[test]
    fn a_path_that_has_lost_the_volume_is_away() {
        let refusal = |code| {
            let mut sense = [0; 32];
            (sense[0], sense[2], sense[12]) = (0x70, 5, code);
            Answer { status: 2, transport_status: 0, sense }.outcome()
        };
        assert!(matches!(refusal(0x25), Some(Err(Fault::Away(_)))));
        assert!(matches!(refusal(0x20), Some(Err(Fault::Unsupported(_)))));
    }
}
