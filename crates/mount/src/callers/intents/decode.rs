//! The three forms in which a program hands an intent to the kernel.

use zerocopy::FromBytes;

use super::{Buffers, Direction, Intent, Proof};

/// The size of both an `iocb` and an entry of a submission queue.
pub const ENTRY_BYTES: usize = 64;

#[derive(Clone, Copy)]
enum Form {
    Plain,
    AtOffset,
    List,
    ListAtOffset,
    ListWithFlags,
}

const FORMS: [Form; 5] =
    [Form::Plain, Form::AtOffset, Form::List, Form::ListAtOffset, Form::ListWithFlags];

/// The numbers of the system calls for one size of pointer, listed as in [`FORMS`].
struct Numbers {
    word: usize,
    reads: [libc::c_long; 5],
    writes: [libc::c_long; 5],
    submit: libc::c_long,
    copy: libc::c_long,
}

/// `/proc` does not say which table a number belongs to. But no call that reads or writes a file has
/// the number of one from the other table that does.
const NUMBERS: &[Numbers] = {
    use libc::*;
    &[
        Numbers {
            word: size_of::<usize>(),
            reads: [SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2],
            writes: [SYS_write, SYS_pwrite64, SYS_writev, SYS_pwritev, SYS_pwritev2],
            submit: SYS_io_submit,
            copy: SYS_copy_file_range,
        },
        #[cfg(target_arch = "x86_64")]
        Numbers {
            word: 4,
            reads: [3, 180, 145, 333, 378],
            writes: [4, 181, 146, 334, 379],
            submit: 248,
            copy: 377,
        },
    ]
};

/// A thread's system call, as `/proc` shows it.
pub struct Arguments {
    number: libc::c_long,
    values: [u64; 6],
    /// Zero for a thread that the kernel has made, such as a worker of an `io_uring`.
    stack: u64,
}

pub enum Shape {
    Transfer(Intent),
    /// An array of pointers to `iocb`s.
    Batch {
        address: u64,
        count: u64,
        word: usize,
    },
    /// It is *plain* if we would have recognised a call that takes an intent.
    Other {
        is_plain: bool,
    },
}

impl Arguments {
    pub const OF_A_WORKER: Self = Self { number: -1, values: [0; 6], stack: 0 };

    /// A thread that is in no call has the number -1, and no arguments.
    pub fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split_ascii_whitespace();
        let number = fields.next()?.parse().ok()?;
        let value = |field: &str| u64::from_str_radix(field.strip_prefix("0x")?, 16).ok();
        let values: Vec<_> = fields.map(value).collect::<Option<_>>()?;
        let (values, [stack, _place_in_program]) = values.split_last_chunk()?;
        Some(Self { number, values: values.try_into().unwrap_or_default(), stack: *stack })
    }

    /// The call's number and arguments, unless the thread is one that the kernel has made.
    pub fn of_a_program(&self) -> Option<(libc::c_long, [u64; 6])> {
        (self.stack != 0).then_some((self.number, self.values))
    }

    /// The descriptor that it reads from, if the call is `copy_file_range`.
    pub fn source_of_copy(&self) -> Option<u32> {
        let (number, [source, ..]) = self.of_a_program()?;
        NUMBERS.iter().any(|table| table.copy == number).then_some(source as u32)
    }

    pub fn shape(&self, direction: Direction) -> Shape {
        for table in NUMBERS.iter().filter(|_| self.stack != 0) {
            let numbers = if direction == Direction::Read { table.reads } else { table.writes };
            if let Some(index) = numbers.iter().position(|&number| number == self.number) {
                return Shape::Transfer(self.intent(FORMS[index], table.word));
            }
            if self.number == table.submit {
                let [_context, count, address, ..] = self.values;
                return Shape::Batch { address, count, word: table.word };
            }
        }
        // A program with so low a stack has short pointers, and may number its calls in its own way.
        let has_our_numbers = self.stack > u32::MAX.into();
        Shape::Other { is_plain: has_our_numbers && self.number != libc::SYS_io_uring_enter }
    }

    fn intent(&self, form: Form, word: usize) -> Intent {
        let [descriptor, address, count, low, high, flags] = self.values;
        let offset = if word == 4 { high << 32 | low } else { low };
        let is_a_list = !matches!(form, Form::Plain | Form::AtOffset);
        Intent {
            descriptor: Some(descriptor as u32),
            position: position(offset).filter(|_| !matches!(form, Form::Plain | Form::List)),
            flags: if matches!(form, Form::ListWithFlags) { flags as i32 } else { 0 },
            length: (!is_a_list).then_some(count),
            buffers: if is_a_list {
                Buffers::List { address, count, word }
            } else {
                Buffers::One(address)
            },
            proof: Proof::Certain,
        }
    }
}

fn position(offset: u64) -> Option<u64> {
    (offset != u64::MAX).then_some(offset)
}

/// The start of an `iocb`, on a little-endian machine.
#[derive(FromBytes)]
#[repr(C)]
struct ControlBlock {
    _tag: u64,
    _key: u32,
    flags: i32,
    command: u16,
    _priority: i16,
    descriptor: u32,
    address: u64,
    count: u64,
    offset: u64,
}

/// `None` if it asks for something else.
pub fn control_block(bytes: &[u8], direction: Direction, word: usize) -> Option<Intent> {
    const READ: [u16; 2] = [0, 7];
    const WRITE: [u16; 2] = [1, 8];
    let (block, _) = ControlBlock::read_from_prefix(bytes).ok()?;
    let ControlBlock { flags, command, descriptor, address, count, offset, .. } = block;
    let [one, list] = if direction == Direction::Read { READ } else { WRITE };
    let (length, buffers) = match command {
        _ if command == one => (Some(count), Buffers::One(address)),
        _ if command == list => (None, Buffers::List { address, count, word }),
        _ => return None,
    };
    Some(Intent {
        descriptor: Some(descriptor),
        position: Some(offset),
        flags,
        length,
        buffers,
        proof: Proof::Certain,
    })
}

/// The start of an entry of a submission queue.
#[derive(FromBytes)]
#[repr(C)]
struct Submission {
    operation: u8,
    options: u8,
    _priority: u16,
    descriptor: u32,
    offset: u64,
    address: u64,
    count: u32,
    flags: i32,
}

mod operation {
    pub const READ: u8 = 22;
    pub const READ_REGISTERED: u8 = 4;
    pub const READ_LIST: u8 = 1;
    pub const READ_REGISTERED_LIST: u8 = 60;
    pub const WRITE: u8 = 23;
    pub const WRITE_REGISTERED: u8 = 5;
    pub const WRITE_LIST: u8 = 2;
    pub const WRITE_REGISTERED_LIST: u8 = 61;
    pub const SPLICE: u8 = 30;
}

const FILE_IS_REGISTERED: u8 = 1 << 0;
const KERNEL_PICKS_BUFFER: u8 = 1 << 5;

/// The intents in a submission queue, those that are long done among them.
pub fn queue(entries: &[u8], direction: Direction) -> impl Iterator<Item = Intent> {
    entries.chunks_exact(ENTRY_BYTES).filter_map(move |entry| {
        use operation::*;
        let (entry, _) = Submission::read_from_prefix(entry).ok()?;
        let (position, length) = (position(entry.offset), Some(entry.count.into()));
        // Other intents may have moved the descriptor's own position since this one began.
        let is_read = direction == Direction::Read;
        let is_placed = !is_read || position.is_some() && entry.options & KERNEL_PICKS_BUFFER == 0;
        let buffer = if is_placed { Buffers::One(entry.address) } else { Buffers::Unknown };
        let (flags, length, buffers) = match (entry.operation, is_read) {
            (READ | READ_REGISTERED, true) | (WRITE | WRITE_REGISTERED, false) => {
                (entry.flags, length, buffer)
            }
            // A program may use a list again as soon as it has been submitted.
            (READ_LIST | READ_REGISTERED_LIST, true) => (entry.flags, None, Buffers::Unknown),
            (WRITE_LIST | WRITE_REGISTERED_LIST, false) => {
                let (address, count) = (entry.address, entry.count.into());
                (entry.flags, None, Buffers::List { address, count, word: size_of::<usize>() })
            }
            (SPLICE, false) => (0, length, Buffers::InKernel),
            _ => return None,
        };
        let descriptor = (entry.options & FILE_IS_REGISTERED == 0).then_some(entry.descriptor);
        Some(Intent { descriptor, position, flags, length, buffers, proof: Proof::Fits })
    })
}
