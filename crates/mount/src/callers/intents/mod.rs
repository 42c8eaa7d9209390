//! Finding the *intent* behind a direct read or write: what the program asked the kernel for.
//!
//! A request has only an offset and a length. It leaves out the call's own flags, and where in the
//! program's memory the data is. But the thread that sent it is waiting for our answer, so `/proc`
//! shows its system call, and its memory holds the rest.
//!
//! | The thread is in | Its intents are |
//! |---|---|
//! | `read`, `pwritev2` or the like | The call's arguments |
//! | `io_submit` | In the list that it passed |
//! | Work for an `io_uring` | Perhaps still in its submission queue |
//! | `sendfile` or any other call | Free of flags, and of the program's memory |
//!
//! A batch or a queue can hold several intents that fit a request, and a queue's entry may have been
//! used again. So the result is a list of candidates, and it is empty if nothing is known.

mod decode;
mod locks;
mod memory;
mod pins;

use std::collections::hash_map::Entry;
use std::ops::Range;

use glockworks_fs::interface::{Deadline, InodeId};
use glockworks_machine::Worker;
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::linux::procfs::Unseen;
use nix::errno::Errno;
use rustc_hash::FxHashMap;

pub use self::decode::Arguments;
use self::decode::Shape;
pub use self::locks::LockIntent;
use self::memory::Process;
pub use self::memory::Region;
pub use self::pins::{Pins, may_have_pinned};
use super::Callers;
use crate::callers::call::Call;
use crate::callers::glances::{Patience, read_once_asleep};
use crate::callers::stacks::{WORKING_FOR_A_RING, WRITING};

/// A program decides how much there is to look through. Beyond these, its intents count as unknown.
const LONGEST_BATCH: u64 = 4096;
const MOST_QUEUES: usize = 256;
/// A look into a program's memory takes a thread of ours, which that program can keep waiting.
const MOST_LOOKS: usize = 8;
const MOST_LOOKS_OF_A_BLOCK: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Read,
    Write { handle_appends: bool },
}

/// What one request carries. A long call is split into several.
pub struct Piece {
    pub direction: Direction,
    pub bytes: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Intent {
    /// `None` for a file that is registered with an `io_uring`.
    descriptor: Option<u32>,
    /// `None` stands for the descriptor's own.
    position: Option<u64>,
    flags: i32,
    pub length: Option<u64>,
    buffers: Buffers,
    pub proof: Proof,
}

/// An entry of a queue may have been filled in again since the request's was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// It is such an entry.
    Fits,
    Certain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Buffers {
    /// It starts at this address.
    One(u64),
    /// The address and length of an array of `iovec`s, and the size of a pointer in it.
    List {
        address: u64,
        count: u64,
        word: usize,
    },
    /// As with `sendfile`, the data does not pass through the program's memory.
    InKernel,
    Unknown,
}

impl Intent {
    const OF_THE_KERNEL: Self = Self {
        descriptor: None,
        position: None,
        flags: 0,
        length: None,
        buffers: Buffers::InKernel,
        proof: Proof::Certain,
    };

    const UNKNOWN: Self = Self { buffers: Buffers::Unknown, ..Self::OF_THE_KERNEL };

    pub fn appends(&self, direction: Direction) -> bool {
        let Direction::Write { handle_appends } = direction else { return false };
        self.flags & libc::RWF_APPEND != 0 || handle_appends && self.flags & libc::RWF_NOAPPEND == 0
    }

    async fn buffers_in(&self, process: &Process<'_>) -> Option<Vec<Range<u64>>> {
        let buffer = |address: u64, length| Some(address..address.checked_add(length)?);
        match self.buffers {
            Buffers::One(address) => Some(vec![buffer(address, self.length?)?]),
            Buffers::List { address, count, word } if count <= libc::UIO_MAXIOV as u64 => {
                let words = process.words(address, 2 * count, word).await?;
                words.chunks_exact(2).map(|pair| buffer(pair[0], pair[1])).collect()
            }
            Buffers::List { .. } | Buffers::InKernel | Buffers::Unknown => None,
        }
    }

    /// Whether it could have led to the piece, as far as its own fields tell.
    fn fits(&self, Piece { direction, bytes, .. }: &Piece) -> bool {
        match (self.position.filter(|_| !self.appends(*direction)), self.length) {
            (None, length) => length.is_none_or(|length| length >= bytes.end - bytes.start),
            (Some(start), Some(length)) => {
                start <= bytes.start && bytes.end <= start.saturating_add(length)
            }
            (Some(start), None) => start == bytes.start,
        }
    }
}

/// A look at a thread that is waiting for the answer to a piece.
pub struct Look<'a> {
    process: Process<'a>,
    arguments: Arguments,
    inode: InodeId,
    piece: Piece,
}

impl Look<'_> {
    pub async fn intents(&self) -> Vec<Intent> {
        let direction = self.piece.direction;
        match self.arguments.shape(direction) {
            Shape::Transfer(intent) => vec![self.measure(&intent).await.unwrap_or(intent)],
            Shape::Batch { address, count, word } if count <= LONGEST_BATCH => {
                self.those_that_fit(self.batch(address, count, word).await.unwrap_or_default())
                    .await
            }
            Shape::Batch { .. } => Vec::new(),
            Shape::Other { is_plain: true } => vec![Intent::OF_THE_KERNEL],
            Shape::Other { is_plain: false } => {
                let Some(regions) = self.regions().await else { return Vec::new() };
                // A thread of the kernel's own, such as a loop device's, has no memory.
                if regions.is_empty() {
                    return vec![Intent::OF_THE_KERNEL];
                }
                self.those_that_fit(self.queued(&regions).await.unwrap_or_default()).await
            }
        }
    }

    pub async fn regions(&self) -> Option<Vec<Region>> {
        self.process.regions().await
    }

    /// The addresses of the piece's bytes, in sequence, if `intent` is the one behind it.
    pub async fn addresses(&self, intent: &Intent) -> Option<Vec<Range<u64>>> {
        if intent.buffers == Buffers::InKernel {
            return Some(Vec::new());
        }
        // The kernel moves a descriptor's position only when the whole call is over.
        let start = match intent.position {
            Some(position) => position,
            None => self.process.about_descriptor(intent.descriptor?, "pos:").await?,
        };
        let Range { start: from, end: to } = self.piece.bytes;
        part_of(&intent.buffers_in(&self.process).await?, from.checked_sub(start)?..to - start)
    }

    async fn queued(&self, regions: &[Region]) -> Option<Vec<Intent>> {
        let mut queued = Vec::new();
        for (number, queue) in regions.iter().filter(|it| it.is_submission_queue).enumerate() {
            let entries = self.process.read(queue.addresses.clone()).await.unwrap_or_default();
            let intents = decode::queue(&entries, self.piece.direction);
            queued.extend(intents.filter(|intent| intent.fits(&self.piece)));
            if number == MOST_QUEUES || queued.len() as u64 > LONGEST_BATCH {
                return None;
            }
        }
        Some(queued)
    }

    async fn batch(&self, address: u64, count: u64, word: usize) -> Option<Vec<Intent>> {
        let mut intents = Vec::new();
        for at in self.process.words(address, count, word).await? {
            let block = self.process.read(at..at.checked_add(decode::ENTRY_BYTES as u64)?).await?;
            if let Some(intent) = decode::control_block(&block, self.piece.direction, word) {
                intents.push(self.measure(&intent).await?);
            }
        }
        Some(intents)
    }

    /// Fills in the length of a list.
    async fn measure(&self, intent: &Intent) -> Option<Intent> {
        let buffers = intent.buffers_in(&self.process).await?;
        Some(Intent { length: Some(length_of(&buffers)), ..*intent })
    }

    async fn those_that_fit(&self, mut intents: Vec<Intent>) -> Vec<Intent> {
        intents.retain(|intent| intent.fits(&self.piece));
        intents.dedup();
        let (mut fitting, mut inodes) = (Vec::new(), FxHashMap::default());
        for mut intent in intents {
            if let Some(descriptor) = intent.descriptor
                && let Entry::Vacant(unknown) = inodes.entry(descriptor)
            {
                unknown.insert(self.process.about_descriptor(descriptor, "ino:").await);
            }
            let inode = intent.descriptor.and_then(|descriptor| inodes[&descriptor]);
            // It may be another file's, so nothing must be put into its buffers.
            if inode.is_none() {
                intent.buffers = Buffers::Unknown;
            }
            fitting.extend(inode.is_none_or(|inode| inode == self.inode.0).then_some(intent));
        }
        // A queue is full of old entries for files that have been closed since.
        if inodes.values().any(|&inode| inode == Some(self.inode.0)) {
            fitting
                .retain(|it| it.descriptor.is_none_or(|descriptor| inodes[&descriptor].is_some()));
        }
        fitting
    }
}

fn length_of(buffers: &[Range<u64>]) -> u64 {
    buffers.iter().map(|buffer| buffer.end - buffer.start).fold(0, u64::saturating_add)
}

/// The addresses of the `wanted` bytes of the buffers, taken end to end. `None` if they are too short.
fn part_of(buffers: &[Range<u64>], wanted: Range<u64>) -> Option<Vec<Range<u64>>> {
    let (mut parts, mut passed) = (Vec::new(), 0_u64);
    for buffer in buffers {
        let length = buffer.end - buffer.start;
        let within = |offset: u64| buffer.start + offset.saturating_sub(passed).min(length);
        parts.extend(Some(within(wanted.start)..within(wanted.end)).filter(|it| !it.is_empty()));
        passed = passed.saturating_add(length);
    }
    (passed >= wanted.end).then_some(parts)
}

async fn arguments_of(call: &Call) -> Option<Arguments> {
    let text = read_once_asleep(&*call.machine, call.thread(), "syscall", Patience::Full);
    Arguments::parse(str::from_utf8(&text.await.ok()??).ok()?)
}

/// An `io_uring` can have a thread do its work at the end of any call, even a `read` or a `write`.
/// `/proc` still shows that call, and only the kernel's stack shows that the request is not from it.
async fn own_arguments_of(call: &Call, direction: Direction) -> Option<Arguments> {
    let arguments = arguments_of(call).await?;
    // This spares the appends to a log a second look, and a mistake here overwrites nothing.
    let is_an_ordinary_append = direction == Direction::Write { handle_appends: true }
        && matches!(arguments.shape(direction), Shape::Transfer(it) if it.appends(direction));
    let is_on_loan = !is_an_ordinary_append
        && match read_once_asleep(&*call.machine, call.thread(), "stack", Patience::Full).await {
            Ok(stack) => String::from_utf8_lossy(&stack?).contains(WORKING_FOR_A_RING),
            Err(Unseen::Ended) => true,
            Err(Unseen::Unreadable) => return None,
        };
    Some(if is_on_loan { Arguments::OF_A_WORKER } else { arguments })
}

impl Call {
    /// Fails if `/proc` cannot be read, since any guess could lose data.
    pub async fn arguments(&self, direction: Direction) -> Result<Arguments, Errno> {
        let thread = self.thread();
        own_arguments_of(self, direction).await.ok_or_else(|| {
            tracing::warn!(thread, "failing a call, since /proc does not show what it asked for");
            Errno::EIO
        })
    }

    /// A `pwrite` appends too if its handle does, but leaves the position as it was.
    pub async fn append_moves_position(&self) -> bool {
        let direction = Direction::Write { handle_appends: true };
        let shape = self.arguments(direction).await.map(|it| it.shape(direction));
        matches!(shape, Ok(Shape::Transfer(Intent { position: None, .. })))
    }
}

/// What is known of a write before the kernel has sent any of it.
pub struct Plan {
    pub length: Option<u64>,
    pub may_append: bool,
}

impl Callers {
    /// `None` if the call's thread is in no write.
    pub(crate) async fn plan_behind(&self, call: &Call) -> Result<Option<Plan>, Errno> {
        let stack = read_once_asleep(&*call.machine, call.thread(), "stack", Patience::Full).await;
        if !String::from_utf8_lossy(&stack.ok().flatten().ok_or(Errno::EIO)?).contains(WRITING) {
            return Ok(None);
        }
        let direction = Direction::Write { handle_appends: false };
        let plan = async move |look: &Look| match look.arguments.shape(direction) {
            Shape::Transfer(intent) => {
                let octal = look.process.about_descriptor(intent.descriptor?, "flags:").await?;
                let flags = i32::from_str_radix(&octal.to_string(), 8).ok()?;
                let handle_appends = flags & libc::O_APPEND != 0;
                let length = look.measure(&intent).await.and_then(|it| it.length);
                Some(Plan {
                    length,
                    may_append: intent.appends(Direction::Write { handle_appends }),
                })
            }
            Shape::Other { is_plain } => Some(Plan { length: None, may_append: !is_plain }),
            Shape::Batch { .. } => None,
        };
        let (arguments, piece) =
            (call.arguments(direction).await?, Piece { direction, bytes: 0..0 });
        let plan = self.look_into(call, arguments, piece, plan).await?;
        Ok(plan.or(Some(Plan { length: None, may_append: true })))
    }

    pub(crate) async fn intents_behind(
        &self,
        call: &Call,
        piece: Piece,
    ) -> Result<Vec<Intent>, Errno> {
        let arguments = call.arguments(piece.direction).await?;
        if let Shape::Transfer(intent) = arguments.shape(piece.direction)
            && intent.length.is_some()
        {
            return Ok(vec![intent]);
        }
        self.look_into(call, arguments, piece, async |look: &Look| look.intents().await).await
    }

    /// The bytes of the whole call that a write is a piece of. An append, or a copy by the kernel,
    /// counts as whole.
    pub(crate) async fn extent_behind(
        &self,
        call: &Call,
        piece: Piece,
    ) -> Result<Option<Range<u64>>, Errno> {
        let (direction, bytes) = (piece.direction, piece.bytes.clone());
        let arguments = call.arguments(direction).await?;
        if let Shape::Transfer(it) = arguments.shape(direction)
            && it.length == Some(bytes.end - bytes.start)
        {
            return Ok(Some(bytes));
        }
        let extent = async move |look: &Look| {
            let [it] = <[_; 1]>::try_from(look.intents().await).ok()?;
            if it.proof != Proof::Certain {
                return None;
            }
            if it.buffers == Buffers::InKernel || it.appends(direction) {
                return Some(bytes);
            }
            // The kernel moves a descriptor's position only when the whole call is over.
            let start = match it.position {
                Some(position) => position,
                None => look.process.about_descriptor(it.descriptor?, "pos:").await?,
            };
            Some(start..start.saturating_add(it.length?))
        };
        self.look_into(call, arguments, piece, extent).await
    }

    /// All the bytes of the append that has sent this first piece, if the kernel is to send them all.
    pub(crate) async fn append_behind(
        &self,
        call: &Call,
        piece: Piece,
        intent: Intent,
    ) -> Option<Vec<u8>> {
        let arguments = call.arguments(piece.direction).await.ok()?;
        let read = async move |Look { process, piece, .. }: &Look| {
            let buffers = intent.buffers_in(process).await;
            let buffers = buffers.filter(|it| Some(length_of(it)) == intent.length)?;
            let bytes = process.worker.copy_buffers(process.thread, buffers).await?;
            // The kernel cuts a call down to this limit, and no request shows that.
            let limit = process.largest_file().await?;
            (piece.bytes.start + bytes.len() as u64 <= limit).then_some(bytes)
        };
        self.look_into(call, arguments, piece, read).await.ok()?
    }

    /// Whether a write may be part of a `copy_file_range` from its own file.
    pub(crate) async fn may_copy_within(&self, call: &Call, piece: Piece) -> Result<bool, Errno> {
        let arguments = call.arguments(piece.direction).await?;
        let Some(source) = arguments.source_of_copy() else { return Ok(false) };
        let is_same = async move |look: &Look| {
            look.process.about_descriptor(source, "ino:").await.is_none_or(|it| it == look.inode.0)
        };
        self.look_into(call, arguments, piece, is_same).await
    }

    /// Runs `work` on another thread.
    pub(crate) async fn look_into<T: Send + 'static>(
        &self,
        call: &Call,
        arguments: Arguments,
        piece: Piece,
        work: impl AsyncFnOnce(&Look) -> T + Send + 'static,
    ) -> Result<T, Errno> {
        let inode = call.inode;
        let look =
            async move |process: Process| work(&Look { process, arguments, inode, piece }).await;
        self.read_in_turn(call, look).await
    }

    async fn read_in_turn<T: Send + 'static>(
        &self,
        call: &Call,
        read: impl AsyncFnOnce(Process) -> T + Send + 'static,
    ) -> Result<T, Errno> {
        let (user, thread) = (call.request.header.user, call.thread());
        let in_turn = async {
            let turn = self.looks.take_turn(user, MOST_LOOKS, MOST_LOOKS_OF_A_BLOCK).await;
            let look = async move |worker: &dyn Worker| {
                let _turn = turn;
                read(Process { worker, thread }).await
            };
            self.machine.start_in(Lane::Memory, look).await
        };
        Deadline::current().limit(in_turn).await.or(Err(Errno::EIO))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_can_begin_and_end_in_the_middle_of_a_buffer() {
        let buffers = [100..110, 50..50, 200..210, 300..310];
        assert_eq!(part_of(&buffers, 5..22), Some(vec![105..110, 200..210, 300..302]));
        assert_eq!(part_of(&buffers, 25..31), None);
    }
}
