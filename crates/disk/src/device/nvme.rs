//! NVMe reservations. They belong to the host's identifier, which all of its paths share.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use bytes::Buf;

use super::attachment::{Fault, Holders, Reservation, Reservations};
use crate::Key;

const ADMINISTRATION: libc::Ioctl = 0xc048_4e41_u32 as libc::Ioctl;
const IDENTIFY: u8 = 0x06;

const INPUT_OUTPUT: libc::Ioctl = 0xc048_4e43_u32 as libc::Ioctl;
const REGISTER: u8 = 0x0d;
const REPORT: u8 = 0x0e;
const ACQUIRE: u8 = 0x11;

// The parts of a register command's argument.
const REPLACE: u32 = 2;
const IGNORE_KEY: u32 = 1 << 3;
const PERSIST: u32 = 3 << 30;

// The parts of an acquire command's.
const PREEMPT: u32 = 1;
const PREEMPT_AND_ABORT: u32 = 2;
const WRITE_EXCLUSIVE_REGISTRANTS_ONLY: u8 = 3;
const WRITE_EXCLUSIVE_ALL_REGISTRANTS: u8 = 5;

const SUCCESS: u16 = 0;
const INVALID_OPCODE: u16 = 0x01;
const INVALID_FIELD: u16 = 0x02;
const WRONG_IDENTIFIER_FORMAT: u16 = 0x18;
const RESERVATION_CONFLICT: u16 = 0x83;
const STATUS_CODE: u16 = 0x7ff;
const DO_NOT_RETRY: u16 = 0x4000;

const TIMEOUT_MS: u32 = 30_000;

pub struct Nvme {
    device: File,
    namespace: u32,
}

struct Report {
    kind: u8,
    keys: Vec<Key>,
    holder: Option<Key>,
}

impl Nvme {
    pub fn new(device: File, namespace: u32) -> Self {
        Self { device, namespace }
    }

    fn order(&self, opcode: u8, argument: u32, own: Key, other: Key) -> Result<(), Fault> {
        let mut keys = [own.0.to_le_bytes(), other.0.to_le_bytes()].concat();
        outcome(self.exchange(INPUT_OUTPUT, opcode, [argument, 0], &mut keys)?)
    }

    fn acquire(&self, action: u32, own: Key, other: Key, holders: Holders) -> Result<(), Fault> {
        let kind = match holders {
            Holders::One => WRITE_EXCLUSIVE_REGISTRANTS_ONLY,
            Holders::All => WRITE_EXCLUSIVE_ALL_REGISTRANTS,
        };
        self.order(ACQUIRE, action | u32::from(kind) << 8, own, other)
    }

    /// A bit for each type of reservation, and the lowest for persistence.
    fn capabilities(&self) -> Result<u8, Fault> {
        let mut namespace = vec![0; 4096];
        outcome(self.exchange(ADMINISTRATION, IDENTIFY, [0, 0], &mut namespace)?)?;
        Ok(namespace[31])
    }

    /// A controller accepts only the form that suits the length of its hosts' identifiers.
    fn report(&self) -> Result<Report, Fault> {
        let (mut extended, mut length) = (true, 4096);
        loop {
            let mut answer = vec![0; length];
            let arguments = [length as u32 / 4 - 1, extended.into()];
            let status = self.exchange(INPUT_OUTPUT, REPORT, arguments, &mut answer)?;
            if extended && status & STATUS_CODE == WRONG_IDENTIFIER_FORMAT {
                extended = false;
                continue;
            }
            outcome(status)?;
            // The heading is as long as an entry.
            let (entry_bytes, key_at) = if extended { (64, 8) } else { (24, 16) };
            let needed = entry_bytes * (1 + usize::from((&answer[5..]).get_u16_le()));
            match answer.get(entry_bytes..needed) {
                Some(entries) => {
                    let key = |entry: &[u8]| Key((&entry[key_at..]).get_u64_le());
                    let keys = entries.chunks(entry_bytes).map(key).collect();
                    let holder = entries.chunks(entry_bytes).find(|it| it[2] & 1 != 0).map(key);
                    return Ok(Report { kind: answer[4], keys, holder });
                }
                None => length = needed,
            }
        }
    }

    /// Returns the command's status.
    #[allow(unsafe_code)]
    fn exchange(
        &self,
        queue: libc::Ioctl,
        opcode: u8,
        [first, second]: [u32; 2],
        data: &mut [u8],
    ) -> io::Result<u16> {
        let mut command = Command {
            opcode,
            namespace: self.namespace,
            data: data.as_mut_ptr().expose_provenance() as u64,
            data_bytes: data.len() as u32,
            arguments: [first, second, 0, 0, 0, 0],
            timeout_ms: TIMEOUT_MS,
            ..Command::default()
        };
        // SAFETY: the command has the kernel's layout, its one address is valid for `data_bytes`,
        // and the kernel has finished with both when the call returns.
        let status = unsafe { libc::ioctl(self.device.as_raw_fd(), queue, &raw mut command) };
        if status < 0 { Err(io::Error::last_os_error()) } else { Ok(status as u16) }
    }
}

/// The argument of the kernel's calls that pass a command through.
#[derive(Default)]
#[repr(C)]
struct Command {
    opcode: u8,
    flags: [u8; 3],
    namespace: u32,
    unused: [u64; 2],
    data: u64,
    metadata_bytes: u32,
    data_bytes: u32,
    /// The specification's command words 10 to 15.
    arguments: [u32; 6],
    timeout_ms: u32,
    result: u32,
}

fn outcome(status: u16) -> Result<(), Fault> {
    let told = format!("NVMe status {status:#x}");
    let is_about_the_path = status & 0x700 == 0x300;
    match status & STATUS_CODE {
        SUCCESS => Ok(()),
        RESERVATION_CONFLICT => Err(Fault::Conflict),
        INVALID_OPCODE | INVALID_FIELD => {
            Err(Fault::Unsupported(format!("it refuses a reservation command ({told})")))
        }
        _ if is_about_the_path || status & DO_NOT_RETRY == 0 => Err(Fault::Away(told)),
        _ => Err(Fault::Failed(told)),
    }
}

impl Reservations for Nvme {
    fn can_persist(&self) -> Result<bool, Fault> {
        let capabilities = self.capabilities()?;
        if capabilities & 1 << WRITE_EXCLUSIVE_REGISTRANTS_ONLY == 0 {
            return Err(Fault::Unsupported("its namespace has no reservations".to_owned()));
        }
        Ok(capabilities & 1 != 0)
    }

    fn can_share(&self) -> Result<bool, Fault> {
        Ok(self.capabilities()? & 1 << WRITE_EXCLUSIVE_ALL_REGISTRANTS != 0)
    }

    fn keys(&self) -> Result<Vec<Key>, Fault> {
        Ok(self.report()?.keys)
    }

    fn reservation(&self) -> Result<Reservation, Fault> {
        let Report { kind, holder, .. } = self.report()?;
        Ok(match kind {
            0 => Reservation::None,
            WRITE_EXCLUSIVE_REGISTRANTS_ONLY => Reservation::HeldBy(holder.unwrap_or(Key(0))),
            WRITE_EXCLUSIVE_ALL_REGISTRANTS => Reservation::HeldByAll,
            _ => Reservation::Foreign,
        })
    }

    /// No one command does it both for a host that has a key and for one that has none.
    fn register(&self, key: Key, persist: bool) -> Result<(), Fault> {
        let persist = if persist { PERSIST } else { 0 };
        match self.order(REGISTER, persist, Key(0), key) {
            Err(Fault::Conflict) => {
                self.order(REGISTER, REPLACE | IGNORE_KEY | persist, Key(0), key)
            }
            registered => registered,
        }
    }

    fn replace(&self, old: Key, new: Key, persist: bool) -> Result<(), Fault> {
        self.order(REGISTER, REPLACE | if persist { PERSIST } else { 0 }, old, new)
    }

    fn reserve(&self, own: Key, holders: Holders) -> Result<(), Fault> {
        self.acquire(0, own, Key(0), holders)
    }

    fn preempt(&self, own: Key, victim: Key, abort: bool, holders: Holders) -> Result<(), Fault> {
        self.acquire(if abort { PREEMPT_AND_ABORT } else { PREEMPT }, own, victim, holders)
    }
}
