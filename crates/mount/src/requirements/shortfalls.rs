//! What an old kernel can lack without being refused, and what each costs. `glockworks status` shows these.

pub const SYNCFS: &str = "`syncfs` for FUSE (Linux 6.18): when one process is told of a loss, the next \
    `syncfs` through every other open handle fails too";
pub const WRITEBACK_IN_PLACE: &str = "writeback without copies (Linux 6.16): mapped pages move more \
    slowly, and only 128 MiB of writable mappings stay cached";
pub const DIRECT_MAPPINGS: &str = "mappings of uncached handles (Linux 6.6): each write through O_RDWR \
    takes the whole file's lock, and a handle with O_APPEND or O_DIRECT cannot be mapped shared";
pub const PRUNE: &str =
    "pruning of inodes (Linux 6.18): a removed directory or O_PATH file in use can give ESTALE";
