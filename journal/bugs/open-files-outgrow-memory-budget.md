+++
status = "open"
class = "hangs"
issue = "**A node with many open files grows past its memory budget**."
scripts = ["open-files-outgrow-memory-budget"]
+++

# A node with many open files grows past its memory budget

## How it shows

An independent tester of large loads found it, on release 0.5.0.

An ordinary user's 100 programs each keep 1,000 small files open for reading, of the 131,072 that docs/limits.md allows. The node's daemon
passes its default budget of 256 MiB by nearly a third. Right: it stays within the budget (P9), or refuses the opens.

## The cause

By reading: each open file costs the daemon over 3 KiB that no eviction frees, and the limit on a user's handles (`MOST_HANDLES` in crates/mount/src/handles/table.rs)
is a constant, whatever the budget. With CONTROL=1 each file is closed at once.

## What was tried

Nothing was built. At 3 KiB each, the 131,072 files that P57 allows one user are 384 MiB, so that promise and P9 cannot both hold at the default budget.
A limit that followed the budget would refuse opens that work today, from about 50,000 files, to save some memory. What is left to try is to bring an open file down to about 1 KiB, and then to limit all users together.

## The test

[`open-files-outgrow-memory-budget`](../../tests/bugs/stuck/open-files-outgrow-memory-budget.py) is expected to fail.
