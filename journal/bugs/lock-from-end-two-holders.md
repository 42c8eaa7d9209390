+++
status = "fixed"
+++

# A lock from `SEEK_END` covered the wrong bytes

## How it showed

After another node had changed a file's size, an `fcntl` lock from `SEEK_END` covered other bytes than it was meant for, so two nodes could lock the same ones.
While a node had no lease, and so hid its files' ends, such a lock gave `ENOLCK`.

## The cause

The kernel turns the range into offsets with its own size, which may be old, and does not tell the daemon that it did.

## The fix

For each `fcntl` lock, unlock and test, `session::intents::locks` reads the caller's `struct flock` through `/proc`. A range from `SEEK_END` is then counted again from
the size under the inode's lock. The kernel keeps no record of the range, so nothing there needs correcting. The guess that refused ranges near a hidden end is gone.

If the caller cannot be read, a lock or a test gives `ENOLCK`, and an unlock takes the kernel's offsets, since it must take effect.
So does an unlock that the supervisor has failed, whose caller has moved on. A signal still ends a wait, even one that comes during the look.

The look also says whether the owner is an open file description. So a new description parts from a closed one of the same address at once, as a `flock` does.

## The test

[`relative-lock-is-misplaced`](../../tests/bugs/lost/relative-lock-is-misplaced.py) compares locks, unlocks and tests with a local folder's.
[`lock-from-end-two-holders`](../../tests/bugs/lost/lock-from-end-two-holders.py) and [`hidden-end-refuses-lock`](../../tests/bugs/wrong/hidden-end-refuses-lock.py) first showed the bug.

## The cost

A lock and its unlock took 270 to 440 µs on a busy machine, against 70 to 160 before. Each `fcntl` request takes a turn of another thread and two reads of `/proc`, and one from the end also takes the inode's lock. A `flock` costs what it did.

## What is left

By reading: `flock64_to_posix_lock` gives `EINVAL`, without a request, for a range that would start before zero by the kernel's size. That needs a size that is too small, as [after an overtaken reply](hidden-end-is-seen.md).

If the daemon cannot read the caller's `struct flock`, as in memory from `memfd_secret`, even a lock from `SEEK_SET` [gives `ENOLCK`](secret-range-gives-enolck.md).

## Attempts to break it

Locks worked for a program that was not dumpable, for one whose first thread had ended, with the structure in a mapping of the volume, under a signal every 200 µs, and while the caller was stopped and continued all the time.
By reading: a thread that changes the structure during the call misplaces only its own program's lock. The look cannot be spared, since nothing in the request shows where a range was counted from.
