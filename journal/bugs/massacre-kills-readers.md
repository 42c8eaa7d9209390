+++
status = "fixed"
+++

# A reader is killed with a lock's holders, after all of its node's processes were

Found while making the fix that is named below.

## How it showed

It is what [the fix for such readers](reader-is-taken-for-holder.md) left. Two programs had a file open in the same mode, and one locked it. All three of the node's processes were killed. The next daemon killed both programs.

## The cause

[The set of tags](../finding-holders-exactly.md) ends with the last of the node's processes, and doubt counts as holding.

## The fix

A description that is tagged also gets a mark of its own, which the next daemon reads through `pidfd_getfd`. One bit is enough, since all of the mount's locks are lost together.
The mark is the owner of its signals. Linux begins that as thread 0, and we make it process group 0. Both mean nobody, and `F_GETOWN` gives 0 for either.
Any owner that a program sets counts as a mark too, so only a description that is as Linux made it is cleared.

| Other option | Result |
|---|---|
| Guess by descent | It spared most such readers, and [some holders too](holder-is-taken-for-reader.md) |
| Mark by `F_SETSIG` | It changes which signal the program gets. Not built |
| Compare with the taker's descriptor | The taker has often ended, as `flock 9` does. Not built |

## The cost

Two more system calls at a description's first lock. A program can see the mark by `F_GETOWN_EX`, and one that sets the owner back to thread 0 would escape after such a crash.

Still open: [a former holder is killed with the holders](massacre-kills-former-holders.md).

## The test

[`massacre-kills-readers`](../../tests/bugs/wrong/massacre-kills-readers.py) fails without the fix. `lost-lock-ends-its-holders` now lets three bystanders die after such a crash, where it let eight.
