+++
status = "fixed"
+++

# A ring's read into private memory is refused

Found by an independent tester of the fix for [a ring's read that overwrote a mapped file](ring-read-overwrites-mapped-file.md). It widens [a known bug](ring-read-into-mapping-is-refused.md), which names only reads into a mapping.
Release 0.5.0 has it too, but without `EBUSY`.

## How it shows

A program reads a plate of 4 MiB into private memory. It also maps a frame, which another process keeps syncing. There is no fault, and trying again does not help. That breaks P37, though `docs/semantics.md` warns of both errors.

| Case | Whole | Short | `EAGAIN` | `EBUSY` |
|---|---|---|---|---|
| With the fix, three runs | 0 | 1 | 75 | 74 |
| `IORING_OP_READ` (`CONTROL=1`) | 50 | 0 | 0 | 0 |
| 0.5.0 | 2 | 3 | 45 | 0 |

An `IORING_OP_READ` whose entry was wiped after its submission was refused in the same way, in one run.

## The cause

By reading, `Intent::fits` lets a list fit only its first piece. So from the second MiB on, `find_destination` in `crates/mount/src/pages/direct_reads.rs` has no candidate, and any writeback of a file that the program maps refuses the read.

## The fix

[A writeback alone no longer refuses a read](ring-read-into-mapping-is-refused.md). Still open: [a mapping whose pages are recalled](ring-read-into-recalled-page-is-refused.md) does.

## The cost

None is known, and none was measured.

## The test

[`private-ring-read-is-refused`](../../tests/bugs/wrong/private-ring-read-is-refused.py).
