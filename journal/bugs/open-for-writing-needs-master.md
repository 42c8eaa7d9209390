+++
status = "fixed"
+++

# An open for writing gave `EIO` while the masters were away

## How it showed

With all masters stopped, a node that had a file's lock could read the file, but an open for writing gave `EIO` after 24 s, and so did a truncate. The runbook says that nodes go on with the locks that they have.

## The cause

[The fix for running programs whose mode had changed](running-program-opened-for-writing.md) made each such call wait for a master, to learn whether the file was running anywhere.

## The fix

A change of mode sets the flag `WAS_EXECUTABLE` in the inode of a file that had an execute bit. A file with neither the flag nor such a bit cannot be running, so a truncate asks nobody, and an open
does not wait for its claim, which is [sent only if it is needed](claims-pile-up.md). Whoever makes the file executable needs its lock first, and this node gives that up through the same master, after the claim.
A claim that is not waited for is now sent again each time that it runs out, for as long as its handle is open. That of a new file used to be given up after 25 s.

## The test

[`open-for-writing-needs-master`](../../tests/bugs/stuck/open-for-writing-needs-master.py).

## The cost

The inode has one more flag, and a host's description of an inode one more field.
A file that is or ever was executable still needs a master to be opened for writing. By reading: a node that is unmounted while the masters are away can wait up to 25 s for an unanswered claim.

## Attempts to break it

By reading only, and nothing was found. One place changes a mode, and it sets the flag. A claim goes to the same shard as its file's lock. The task's deadline passes no later than its request's, so a claim that runs out is always sent again, and never in a tight loop.
