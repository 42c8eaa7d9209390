+++
status = "open"
class = "false-errors"
issue = "**A process that has unlocked a `flock` or an open file description's lock, or has asked for one, is killed with that file's holders,** if it has kept the descriptor, and the daemon, the supervisor and the undertaker were all killed. Close a lock file after each use."
scripts = ["massacre-kills-former-holders"]
+++

# A former holder is killed with a lock's holders, after all of its node's processes were

## How it shows

It is what [the fix for readers](massacre-kills-readers.md) leaves, and was found by reading the code while fixing that. Two programs of one user take turns at a lock, and keep the file open in the same mode.
All three of the node's processes are killed. The next daemon kills both programs, which breaks P262. Their open files were dead by then in any case.

By reading, these die in doubt too:

- Any reader in that mode, if the last daemon was of release 0.5.0, or if the locked description has no tag: the kernel lacks `kcmp`, the taker's first thread had ended, or the daemon's limit on descriptors is reached.
- A reader that has given its description an owner by `F_SETOWN` or a lease, or that has it only in a thread other than its first.
- A process that has the locked file mapped, or cannot be examined. While one of the node's processes lives, that is only so if the description is still open a second after its known holders were killed.
- A program that has mapped a file to write and has stored nothing, when another's stores to that file are lost.

## The cause

A description's mark is one bit, which is set before its first lock and never cleared.

## What is left to try

Clear the mark at each unlock, and set it at each lock. Each would cost a look at the caller and two flushes, and they must not cross when two threads share the description.

## The test

[`massacre-kills-former-holders`](../../tests/bugs/wrong/massacre-kills-former-holders.py) is expected to fail.

The mark is itself a difference from a local disk (P19): `F_GETOWN_EX` shows it. No test demands otherwise.
