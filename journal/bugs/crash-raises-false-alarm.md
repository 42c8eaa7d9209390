+++
status = "open"
class = "false-errors"
issue = "**After a node's crash, `syncfs` or `umount` fails once though nothing was lost**, if a file had just been changed, or was mapped through a handle for reading and writing. So can such a file's `fsync`. Check the files, and sync again."
scripts = ["synced-mapping-raises-false-alarm"]
+++

# After a crash, a sync gives `EIO` though nothing was lost

## How it shows

An independent tester of the promises found it: the first `syncfs` failed after 22 of 22 restarts, with every file intact. It is the price of [reporting a crash's losses](umount-hides-crash.md), which were hidden before.
Another tester counted [about eight false alarms of `fsync`](fsync-hides-crash.md) for each real loss, all on files that had not been synced.

## The cause

A store to a mapping sends no request, and `msync` leaves the pages writable. So a file counts as at risk while the kernel has a writable page of it, [for `fsync` too](fsync-hides-lost-store.md).
And a daemon notices only once a second that a commit has made a change safe.

## What was tried

Any file that was open for reading and writing used to count. Now one counts only while it has such a page, which cured the commonest case.

Two ways are left, and neither has been built. Recalling the pages at each `msync` would be exact, but a database would then read its pages again after each commit.
Or the supervisor could clear the files of which its last purge brought down no page. It would also have to account for the pages that the dead daemon had read and not yet listed.

## The test

[`synced-mapping-raises-false-alarm`](../../tests/bugs/wrong/synced-mapping-raises-false-alarm.py) is expected to fail. [`crash-raises-false-alarm`](../../tests/bugs/wrong/crash-raises-false-alarm.py) has the case that was cured.
