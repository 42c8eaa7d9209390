+++
status = "fixed"
+++

# After a crash, young files needed a search of their whole directory

## How it showed

A node crashed while it and others were making files in a directory of 60 MiB, with the store 2 ms away. On a healthy node, opening one of its fsynced files waited 25 s and got `EIO`.

## The cause

To save a commit before each create and unlink in a hot directory, a node made *loose* inodes ahead of need. Such an inode said only "I have one link if my parent has any name for me".
That named no name, so after a crash its next user had to read the directory one block after another, and started over when its time ran out. And because the inode was made ahead, a
crash could leave it with times up to 2 s too early.

## The fix

Loose inodes are deleted, with their flag and their list in the slot. Every change of a name in a hot directory now first commits an [unsure link](../names-in-a-hot-directory.md), which
one lookup settles.

## The test

`tests/bugs/stuck/crash-in-big-directory.py`. The simulator's scripts for crashes around young files are kept, in `crates/sim/tests/scripts/young_files.rs`.

## The cost

A create or an unlink in a hot directory waits for one more commit, while the kernel keeps the node's other programs out of that directory. That was not measured again. These figures are from when
loose inodes were added, with 96 nodes on one 32-core machine:

| | Without them | With them |
|---|---|---|
| The 600th slowest task at the peak, ms | 205, 207, 229 | 182, 184, 195 |
| p99 of publishing after the first 4 s, ms | 144, 78, 85 | 51, 48, 79 |
| Processor time for a task, ms | 12.3, 11.7, 11.7 | 11.7, 11.5, 11.5 |
| `hotdir`, creates/s | 25,012, 21,888, 23,717 | 26,498, 26,150, 23,362 |

The cost is larger where the disk is far. Before loose inodes, a node on a separate machine, at 1.5 ms a round trip, could publish 15 or 16 tasks a second, and the peak asks for 21.
The change is part of format 4 and protocol 9.

## Attempts to break it

On real mounts, a node was killed 14 times while it and another made files in one directory. Each of its last 100 synced files then had one link and a recent time, and `fsck` was clean.
