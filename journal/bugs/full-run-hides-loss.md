+++
status = "fixed"
+++

# With `/run` full, a crash's losses are not reported, and a lock's holder lives on

## How it showed

An independent tester of suspected losses found it, on release 0.5.0.

Something fills the machine's /run. A job takes a lock, and a program writes to a file. The node's daemon crashes. Room is made, and it is started again.
The write is lost, but `fsync` gives 0. The lock's holder is not killed, and overwrites what the next holder has synced. The control leaves /run with room.
Right (P258, P48, P30, P2): the `fsync` fails and the holder is killed, or else the write and the lock are refused.

## The cause

In release 0.5.0: `List::write` (crates/mount/src/durability/at_risk.rs) and `LockedFiles::write` (crates/mount/src/handles/locked_files.rs) only log ENOSPC, and set no room aside.

## The fix

Room is set aside at the mount. Beyond that, [a change](unlisted-change-is-accepted.md) or [a lock](unlisted-holder-goes-on.md) that cannot be listed fails.

## The cost

Those two files have it.

Still open: [a full `/run` fails changes and locks](full-run-refuses-changes.md).

## The test

[`full-run-hides-loss`](../../tests/bugs/lost/full-run-hides-loss.py) fails without the fix.
