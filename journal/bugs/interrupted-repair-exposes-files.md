+++
status = "open"
class = "users"
issue = "**An interrupted repair of a volume with no inode left can leave private files open to every user**, as `/lost+found-INODE`. Check the modes of those files before users mount."
scripts = ["interrupted-repair-exposes-files"]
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

## A cure to try

Write the inodes that were closed before the root. Only a new `lost+found` must come after it.

## The test

[`interrupted-repair-exposes-files`](../../tests/bugs/users/interrupted-repair-exposes-files.py) is expected to fail.
