+++
status = "fixed"
+++

# A deleted file's handle fitted a new file once in 4 million uses of its sector

## The cause

[A handle held only the inode's id](../handles-that-last.md), whose generation has 22 bits (P162).

## The fix

The kernel puts FUSE's `generation` in each handle. That is now the inode's [time of birth](../room-in-the-inode.md) in nanoseconds, folded to 32 bits. So 54 bits must agree, where ext4 has 32.

The daemon's own threads open inodes by handle, and gave zero. The kernel demands the right generation of them too, so the daemon keeps a table of those that it has given out.
A host's description of a hot inode carries the time of birth, in new variants. Without it a kernel would be given two generations for one inode, and would fail all calls on it.

An inode from before the feature has generation zero, so handles that workstations hold outlast the upgrade. No later inode's is zero, but for one in 4,000 million.

## The test

[`handle-names-another-file`](../../tests/bugs/wrong/handle-names-another-file.py) cannot wait for 4 million creates. It changes a file's time of birth on the disk, which makes it a later file with the same id.
