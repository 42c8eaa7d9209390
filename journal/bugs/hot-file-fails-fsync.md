+++
status = "open"
class = "false-errors"
issue = "**After a node's crash, a mapped file's `fsync` fails once though another node had synced its stores**, if it was still mapped. Check the file, and sync again."
scripts = ["hot-file-fails-fsync"]
+++

# After a crash, `fsync` fails for a hot file whose store another node has just synced

## How it showed

An independent tester of [the fix for `fsync` after a crash](fsync-hides-crash.md) found it, and that fix had caused it.
One node stored to a hot file's mapping, and another read and synced that. The first crashed within a second, and its next `fsync` gave `EIO` though the store was safe.

## The cause

A file was struck off the list of those at risk when its inode's lock moved. A hot file's does not move, and only its pages' locks do.

## The fix

It is now struck off when a page's lock moves, if all of its changes are durable by then.

## It came back once

[The cure for lost stores](fsync-hides-lost-store.md) listed a file from its first writable page until it could no longer be mapped, and the script then showed 3 false alarms in 3 crashes.
That was taken for the cure's price. The file was then struck off when its last writable page had gone, and listed again at the next fill, in the belief that a recalled page can have no more stores.

## And is back while the file is mapped, since the other choice is a silent loss

A recalled page can have more stores if it is pinned, and [a crash then hid their loss](crash-hides-late-store.md). When a page is written back, [nothing tells a pinned one from another](unseen-pin-loses-store.md),
and [a recall must not wait for a search](waiting-for-pins-stalls-a-node.md). So the two scripts put the daemon in the same state at its crash, and one of them must fail.

| A mapped file is struck off | `crash-hides-late-store` | `hot-file-fails-fsync` | A crash after the file's last close |
|---|---|---|---|
| When its last writable page has gone | `fsync` succeeds, and the bytes are lost | No alarm | No alarm |
| **When the searches have also found no pin** | `EIO` | 3 false alarms in 3 crashes | No alarm |

Those searches begin when a frame is 5 s old. They let go of none while the kernel counts a pin anywhere on the machine.
A first form of the script below waited 40 s for them. On a machine that was busy with other tests, that was in vain in one run of two.

Another reader found the choice right, and "the same state" too strong. The kernel's count of pins does tell these two scripts apart on a quiet machine, so a file could be struck off as soon as that count is zero. That was not built.
It would hide the loss under [a pin that is not counted](unseen-pin-loses-store.md), and would leave the alarm on any machine that keeps a pin. So it is no exact cure either.

## The test

[`hot-file-fails-fsync`](../../tests/bugs/wrong/hot-file-fails-fsync.py) is unchanged, and is expected to fail.
[`recalled-mapping-stays-at-risk`](../../tests/bugs/wrong/recalled-mapping-stays-at-risk.py) demands no alarm after the last close, or after a clean stop.

## The cost

Two small writes to `/run` each time that a node loses all its writable pages of a file and takes one back.
