//! The messages of FUSE 7.40 that we use. Those that we only read end at the last field we need.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

pub const MAJOR_VERSION: u32 = 7;
pub const MINOR_VERSION: u32 = 40;
pub const ROOT_NODE: u64 = 1;
/// That of `barriers::decoy`. An inode with this number would lie in the volume's header.
pub const DECOY_NODE: u64 = 1 << 42;
/// Set in the number of a request that the kernel has been told to send again.
pub const RESENT: u64 = 1 << 63;
/// In one request. [`super::pipe`] may have room for one less.
pub const MOST_PAGES: usize = 256;
pub const LARGEST_WRITE_BYTES: usize = MOST_PAGES << 12;

pub mod opcode {
    pub const LOOKUP: u32 = 1;
    pub const FORGET: u32 = 2;
    pub const GETATTR: u32 = 3;
    pub const SETATTR: u32 = 4;
    pub const READLINK: u32 = 5;
    pub const SYMLINK: u32 = 6;
    pub const MKNOD: u32 = 8;
    pub const MKDIR: u32 = 9;
    pub const UNLINK: u32 = 10;
    pub const RMDIR: u32 = 11;
    pub const RENAME: u32 = 12;
    pub const LINK: u32 = 13;
    pub const OPEN: u32 = 14;
    pub const READ: u32 = 15;
    pub const WRITE: u32 = 16;
    pub const STATFS: u32 = 17;
    pub const RELEASE: u32 = 18;
    pub const FSYNC: u32 = 20;
    pub const SETXATTR: u32 = 21;
    pub const GETXATTR: u32 = 22;
    pub const LISTXATTR: u32 = 23;
    pub const REMOVEXATTR: u32 = 24;
    pub const FLUSH: u32 = 25;
    pub const INIT: u32 = 26;
    pub const OPENDIR: u32 = 27;
    pub const READDIR: u32 = 28;
    pub const RELEASEDIR: u32 = 29;
    pub const FSYNCDIR: u32 = 30;
    pub const GETLK: u32 = 31;
    pub const SETLK: u32 = 32;
    pub const SETLKW: u32 = 33;
    pub const CREATE: u32 = 35;
    pub const INTERRUPT: u32 = 36;
    pub const DESTROY: u32 = 38;
    pub const IOCTL: u32 = 39;
    pub const BATCH_FORGET: u32 = 42;
    pub const FALLOCATE: u32 = 43;
    pub const RENAME2: u32 = 45;
    pub const LSEEK: u32 = 46;
    pub const SYNCFS: u32 = 50;
    pub const TMPFILE: u32 = 51;
    pub const STATX: u32 = 52;

    /// The system call that an operator would know it by.
    pub fn name(opcode: u32) -> &'static str {
        match opcode {
            LOOKUP => "lookup",
            GETATTR => "stat",
            SETATTR => "setattr",
            READLINK => "readlink",
            SYMLINK | MKNOD | MKDIR | LINK | CREATE | TMPFILE => "create",
            UNLINK | RMDIR => "remove",
            RENAME | RENAME2 => "rename",
            OPEN | OPENDIR => "open",
            FLUSH | RELEASE | RELEASEDIR => "close",
            READ => "read",
            WRITE => "write",
            READDIR => "readdir",
            FSYNC | FSYNCDIR | SYNCFS => "fsync",
            SETXATTR | GETXATTR | LISTXATTR | REMOVEXATTR => "xattr",
            GETLK | SETLK | SETLKW => "lock",
            _ => "other",
        }
    }
}

/// The commands that the kernel sends for `lsattr` and `chattr`.
pub mod ioctl {
    pub const GET_FLAGS: u32 = libc::FS_IOC_GETFLAGS as u32;
    pub const SET_FLAGS: u32 = libc::FS_IOC_SETFLAGS as u32;
    pub const IMMUTABLE: u32 = 0x10;
    pub const FLAGS_BYTES_MAX: u32 = 28;
    pub const GET_EXTENDED_FLAGS: u32 = libc::_IOR::<[u32; 7]>(b'X' as u32, 31) as u32;
    pub const SET_EXTENDED_FLAGS: u32 = libc::_IOW::<[u32; 7]>(b'X' as u32, 32) as u32;
    pub const EXTENDED_IMMUTABLE: u32 = 0x8;

    pub fn sets_flags(command: u32) -> bool {
        matches!(command, SET_FLAGS | SET_EXTENDED_FLAGS)
    }
}

pub mod notification {
    pub const INVALIDATE_INODE: i32 = 2;
    pub const INVALIDATE_ENTRY: i32 = 3;
    pub const STORE: i32 = 4;
    pub const RESEND: i32 = 7;
    pub const PRUNE: i32 = 9;
}

pub mod capability {
    pub const ASYNC_READ: u64 = 1 << 0;
    pub const POSIX_LOCKS: u64 = 1 << 1;
    pub const FILE_HANDLES: u64 = 1 << 4;
    pub const BIG_WRITES: u64 = 1 << 5;
    /// The umask is ours to apply, since a default list takes its place.
    pub const LEAVE_UMASK: u64 = 1 << 6;
    pub const FLOCK_LOCKS: u64 = 1 << 10;
    pub const AUTO_INVALIDATE_DATA: u64 = 1 << 12;
    pub const PARALLEL_DIRECTORY_OPERATIONS: u64 = 1 << 18;
    /// The first of the two versions. With the second, the kernel would remember which files have
    /// no privileges to lose, and stop giving the notice that `session::truncates` depends on.
    pub const DROP_PRIVILEGES: u64 = 1 << 19;
    pub const ACCESS_LISTS: u64 = 1 << 20;
    pub const MAX_PAGES: u64 = 1 << 22;
    pub const CACHE_SYMLINKS: u64 = 1 << 23;
    pub const EXTENDED_INIT: u64 = 1 << 30;
    pub const EXPIRE_ONLY: u64 = 1 << 35;
    pub const MAP_DIRECT_HANDLES: u64 = 1 << 36;
    pub const PASSTHROUGH: u64 = 1 << 37;
    pub const RESEND: u64 = 1 << 39;
}

/// Bits of [`OpenOut::flags`].
pub mod opened {
    pub const DIRECT: u32 = 1 << 0;
    pub const KEEP_CACHE: u32 = 1 << 1;
    pub const NO_FLUSH: u32 = 1 << 5;
}

/// Bits of [`SetAttributesIn::valid`].
pub mod change {
    pub const MODE: u32 = 1 << 0;
    pub const USER: u32 = 1 << 1;
    pub const GROUP: u32 = 1 << 2;
    pub const SIZE: u32 = 1 << 3;
    pub const ACCESSED: u32 = 1 << 4;
    pub const MODIFIED: u32 = 1 << 5;
    pub const HANDLE: u32 = 1 << 6;
    pub const ACCESSED_NOW: u32 = 1 << 7;
    pub const MODIFIED_NOW: u32 = 1 << 8;
}

/// Among the flags of an open that is made by `execve`.
pub const OPEN_TO_EXECUTE: u32 = 1 << 5;
pub const READ_HAS_OWNER: u32 = 1 << 1;
pub const WRITE_FROM_CACHE: u32 = 1 << 0;
pub const WRITE_HAS_OWNER: u32 = 1 << 1;
pub const WRITE_DROPS_PRIVILEGES: u32 = 1 << 2;
pub const LOCK_IS_FLOCK: u32 = 1 << 0;
pub const ENTRY_EXPIRE_ONLY: u32 = 1 << 0;

macro_rules! messages {
    ($($name:ident { $($field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable, KnownLayout)]
        #[repr(C)]
        pub struct $name { $(pub $field: $type),* }
    )*};
}

messages! {
    InHeader {
        length: u32, opcode: u32, unique: u64, node: u64,
        user: u32, group: u32, thread: u32, padding: u32,
    }
    OutHeader { length: u32, error: i32, unique: u64 }

    InitIn { major: u32, minor: u32, readahead_bytes: u32, capabilities: u32 }
    InitOut {
        major: u32, minor: u32, readahead_bytes: u32, capabilities: u32,
        background_limit: u16, congestion_threshold: u16, largest_write: u32,
        time_granularity: u32, most_pages: u16, map_alignment: u16,
        more_capabilities: u32, padding: [u32; 7],
    }

    Stat {
        inode: u64, size: u64, sectors: u64,
        accessed: i64, modified: i64, changed: i64,
        accessed_nanoseconds: u32, modified_nanoseconds: u32, changed_nanoseconds: u32,
        mode: u32, links: u32, user: u32, group: u32, device: u32, block_bytes: u32, flags: u32,
    }
    AttributesOut { keep_seconds: u64, keep_nanoseconds: u32, padding: u32, stat: Stat }
    EntryOut {
        node: u64, generation: u64,
        name_seconds: u64, attributes_seconds: u64,
        name_nanoseconds: u32, attributes_nanoseconds: u32,
        stat: Stat,
    }
    SetAttributesIn {
        valid: u32, padding: u32, handle: u64, size: u64, owner: u64,
        accessed: i64, modified: i64, changed: i64,
        accessed_nanoseconds: u32, modified_nanoseconds: u32, changed_nanoseconds: u32,
        mode: u32, unused: u32, user: u32, group: u32, more_padding: u32,
    }

    MakeNodeIn { mode: u32, device: u32, umask: u32, padding: u32 }
    MakeDirectoryIn { mode: u32, umask: u32 }
    CreateIn { flags: u32, mode: u32, umask: u32, open_flags: u32 }
    RenameFlagsIn { flags: u32, padding: u32 }
    BatchForgetIn { count: u32, padding: u32 }
    Forgotten { node: u64, lookups: u64 }
    DirectoryEntryOut { inode: u64, next_position: u64, name_length: u32, file_type: u32 }

    OpenIn { flags: u32, open_flags: u32 }
    OpenOut { handle: u64, flags: u32, padding: u32 }
    TransferIn {
        handle: u64, offset: u64, length: u32, transfer_flags: u32,
        owner: u64, flags: u32, padding: u32,
    }
    GetAttributesIn { flags: u32, padding: u32, handle: u64 }
    FlushIn { handle: u64, padding: u64, owner: u64 }
    AllocateIn { handle: u64, offset: u64, length: u64, mode: u32, padding: u32 }
    SeekIn { handle: u64, offset: u64, whence: u32, padding: u32 }
    LengthOut { length: u32, padding: u32 }

    SetExtendedAttributeIn { length: u32, flags: u32 }
    GetExtendedAttributeIn { room: u32, padding: u32 }
    UsageOut {
        blocks: u64, free_blocks: u64, available_blocks: u64, inodes: u64, free_inodes: u64,
        block_bytes: u32, longest_name: u32, fragment_bytes: u32, padding: [u32; 7],
    }

    FileLock { first: u64, last: u64, kind: u32, process: u32 }
    LockIn { handle: u64, owner: u64, lock: FileLock, flags: u32, padding: u32 }

    InvalidateInode { node: u64, offset: i64, length: i64 }
    InvalidateEntry { directory: u64, name_length: u32, flags: u32 }
    Store { node: u64, offset: u64, length: u32, padding: u32 }
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct IoctlIn {
    pub handle: u64,
    pub flags: u32,
    pub command: u32,
    pub argument: u64,
    pub in_bytes: u32,
    pub out_bytes: u32,
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct IoctlOut {
    pub result: i32,
    pub unused: [u32; 3],
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatxTime {
    pub seconds: i64,
    pub nanoseconds: u32,
    pub padding: u32,
}

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct StatxOut {
    pub keep_seconds: u64,
    pub keep_nanoseconds: u32,
    pub unused: [u32; 5],
    pub mask: u32,
    pub block_bytes: u32,
    pub attributes: u64,
    pub links: u32,
    pub user: u32,
    pub group: u32,
    pub mode: u16,
    pub padding: u16,
    pub inode: u64,
    pub size: u64,
    pub sectors: u64,
    pub known_attributes: u64,
    pub accessed: StatxTime,
    pub born: StatxTime,
    pub changed: StatxTime,
    pub modified: StatxTime,
    pub device_major: u32,
    pub device_minor: u32,
    pub spare: [u64; 15],
}

const _: () = assert!(size_of::<StatxOut>() == 288);
