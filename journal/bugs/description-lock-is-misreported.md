+++
status = "limit"
class = "false-errors"
issue = "**`F_GETLK` gives a process id in place of -1 for an open file description's lock.** The lock itself holds."
scripts = ["description-lock-is-misreported"]
+++

# An open file description's lock is misreported

## How it shows

`F_GETLK` gives the id of the process that took such a lock, where a local file system gives -1. `F_OFD_GETLK` with `F_UNLCK`, which since Linux 6.5 asks for
the description's own locks, finds none. An independent tester of the clients found both.

## The cause

A lock's record keeps its taker's process id, and not its kind of owner. The only question that a master answers is what would conflict, and nothing conflicts with `F_UNLCK`.

## What was tried

Nothing was built. The kernel looks up the id in our reply among its own processes (`convert_fuse_file_lock`), so a reply could give 0, but not -1.
The second part can be fixed, with a new question about an owner's own ranges.

## The verdict

The second part is fixed, and `own-description-lock-is-not-found` guards it. Answering 0 in place of the taker's id was built too, and dropped:
it hid the holder from `glockworks locks`, and is still not -1.

## The test

[`description-lock-is-misreported`](../../tests/bugs/answers/description-lock-is-misreported.py) is expected to fail.
