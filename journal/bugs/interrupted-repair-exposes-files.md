+++
status = "fixed"
+++

# An interrupted repair leaves rescued files open to everybody

## How it shows

A volume has no inode left, and the inode of a directory with mode 0700 rots. The repair lists `make it /lost+found-N` and `close it to all but its owner` for its file. It is killed just after it has written the root.
The second run lists neither, and says "Repaired". The file lies in the root with mode 0644, and another user reads it.

It showed in 4 runs of 4, and in none of 2 in which the repair was not killed.

It was found by an independent tester of the operator's tools.

## The promise

P118: after an interruption, a second run ends with the same files. P144, and `docs/format.md`: such a file is "closed to all but its owner".

## The cause

`Repair::write` (`crates/format/src/repair/mod.rs`) makes the root durable before the other inodes. `place_every_inode` narrows the mode only of an inode that has no name, and by the second run this one has.

## The fix

Every inode that is rescued is durable before the directory that names it. Three more of the tester's leads were true:

- The bitmaps were written before the inodes that the repair frees. After an interruption such a sector was unmarked and looked live, so a later repair could bring it back over another file's blocks. Freed inodes now go first.
- Rotten sectors were given sound checksums before the flag that keeps nodes out was set, and under no key. After an interruption nodes could mount, and believe them. That is now a step of `Repair::write`.
- Intents that went with a damaged slot could undo a synced rename, with no `loss` line. Each directory that lists such a slot now gets one.

It costs three more flushes in a repair.

## The test

[`interrupted-repair-exposes-files`](../../tests/bugs/users/interrupted-repair-exposes-files.py). It checks the second lead too. The others have tests in `crates/format/tests/format/repairing.rs`.
