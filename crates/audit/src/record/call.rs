//! What a client sends and gets back.

use std::fmt;

use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use crate::time::{Nanos, Span};

pub type Node = u16;

/// Something on the volume whose value the clients change and read.
///
/// Up to `Entry`, each has one writer. Those named by a node take ever larger values from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Object {
    /// Two pages of a file, overwritten in place.
    Pages(Node),
    /// One word of a page that every node stores to through a mapping.
    Word(Node),
    Size(Node),
    ModifiedTime(Node),
    ExtendedAttribute(Node),
    /// A name in the shared directory that comes (1) and goes (0).
    Flag(Node),
    /// A file that is replaced by renaming a new one over it.
    Replaced(Node),
    /// One of a node's many small files, which another node keeps mapped and read-only.
    Swatch(Node, u8),
    /// An attribute of a log that every node appends to.
    Label(Label),
    /// Part of a file that every node stores to: filled with a value, or cut off (0).
    Margin(Margin),
    /// A name or an attribute that only its own node looks at until the end.
    Errand(Node, Errand),
    /// A name on a search path: long absent (0), and then there for good (1).
    Plugin(u32),
    /// A render task's part of a frame: unwritten (0) or written (1).
    Tile(u32),
    /// A render task's output: absent (0) or published (1).
    Output(u32),
    /// An empty file in the shared directory: absent (0) or created (1).
    Entry(u32),
    Texture(u16),
    Shader {
        folder: u8,
        name: u8,
    },
    Log(u8),
    Counter(Guard),
    /// A name that every node tries to create with `O_EXCL`.
    Claim(u32),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Label {
    Owner,
    Group,
    Permissions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Errand {
    Rename,
    /// A file that is created (1) and unlinked (0).
    Unlink,
    /// A directory that is made (1) and removed (0).
    Mkdir,
    Chmod,
    SetAttribute,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Margin {
    /// The second half of the page that every node stores to.
    Inner,
    /// The page after it.
    Outer,
}

/// Shaders are found only in this folder, the last of their search path.
pub const SHADER_HOME: u8 = 4;

impl Object {
    pub fn initial_value(self) -> u64 {
        match self {
            Self::Texture(_) => 1,
            Self::Label(Label::Permissions) => 0o644,
            Self::Shader { folder, .. } => u64::from(folder == SHADER_HOME),
            _ => 0,
        }
    }

    pub fn is_stored_through_a_mapping(self) -> bool {
        matches!(
            self,
            Self::Word(_) | Self::Tile(_) | Self::Margin(_) | Self::Counter(Guard::Atomic)
        )
    }
}

/// What keeps a counter's increments apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Guard {
    Atomic,
    Flock,
    Fcntl,
    OpenFile,
}

/// The way in which an object is read. The kernel caches each differently.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Via {
    /// By its name: `open` and `read`, `stat` or `getxattr`.
    Name,
    /// Through a descriptor that stays open: `pread` or `fstat`.
    Handle,
    Direct,
    Mapping,
    Sendfile,
}

/// Work that is judged only by its errors and its duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Chore {
    /// Enter the working directory. Until this succeeds there may be no mount at all.
    Attach,
    /// Close every descriptor and mapping.
    Detach,
    Open,
    /// Map a file shared and writable.
    Map,
    Prepare,
    Fill,
    Free,
    Sweep,
    Scribble,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Write(Object, u64),
    /// Confirms this client's changes to the object since it last attached.
    Sync(Object),
    Read(Object, Via),
    /// Read a file that held this value when opened, and has since been replaced.
    Reread(Object, u64),
    /// List the shared directory.
    List,
    Append(Object, u64),
    ReadLastLine(Object),
    ReadLog(Object),
    Increment(Object),
    Lock(Object),
    Unlock(Object),
    Claim(Object),
    Chore(Chore),
}

impl Request {
    pub fn changed(self) -> Option<Object> {
        match self {
            Self::Write(object, _)
            | Self::Append(object, _)
            | Self::Increment(object)
            | Self::Claim(object) => Some(object),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// The least and the greatest value in the bytes read. A read that races a write may see both.
    Values(u64, u64),
    Listing {
        flags: Vec<Node>,
        anchors: u32,
        distinct_anchors: u32,
    },
    /// A log's size and last line.
    LastLine {
        size: u64,
        line: Option<u64>,
    },
    /// A whole log. A torn line is `None`.
    Lines(Vec<Option<u64>>),
    Won(bool),
    /// Bytes that were never written to this object.
    Garbled(String),
    Error(i32),
    /// The client died of this signal during the call.
    Signal(i32),
    /// The call had not returned when the run ended.
    Hung,
}

impl Reply {
    pub fn value(value: u64) -> Self {
        Self::Values(value, value)
    }

    pub fn is_failure(&self) -> bool {
        matches!(self, Self::Error(_) | Self::Signal(_) | Self::Hung)
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Error(number) => write!(out, "{:?}", Errno::from_raw(*number)),
            Self::Signal(libc::SIGBUS) => write!(out, "SIGBUS"),
            Self::Values(least, greatest) if least == greatest => write!(out, "{least}"),
            Self::Lines(lines) => write!(out, "{} lines", lines.len()),
            other => write!(out, "{other:?}"),
        }
    }
}

/// One line of a client's file. `Begin` is written before the call, so that a hang shows.
#[derive(Debug, Serialize, Deserialize)]
pub enum Line {
    Begin(Nanos, Request),
    /// One of the request's several system calls has returned.
    Lap(Nanos),
    /// The sync that has begun is a `syncfs`.
    WholeMount,
    End(Nanos, Reply),
}

#[derive(Clone, Debug)]
pub struct Call {
    /// Numbers the client's process: one that is restarted gets a new number.
    pub client: u32,
    pub node: Node,
    pub request: Request,
    pub reply: Reply,
    pub span: Span,
    pub laps: Vec<Nanos>,
    /// When the client last attached. None of its descriptors is older.
    pub attached: Nanos,
    /// For a sync: it was a `syncfs`, which reports losses apart from `fsync`.
    pub syncs_whole_mount: bool,
}

impl Call {
    /// The spans of the system calls that made up the request.
    pub fn waits(&self) -> impl Iterator<Item = Span> {
        let starts = [self.span.from].into_iter().chain(self.laps.iter().copied());
        let ends = self.laps.iter().copied().chain([self.span.to]);
        starts.zip(ends).map(|(from, to)| Span::new(from, to))
    }
}
