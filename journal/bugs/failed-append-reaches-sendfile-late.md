+++
status = "open"
class = "wrong-data"
issue = "**After an append to a hot file has given `EIO`, `sendfile`, `FIONREAD` and mappings can give the old end, and show its bytes later**, on a node that the file's host could not reach. Call `fstat` first."
races = ["failed-append-reaches-sendfile-late"]
+++

# A failed append reaches `sendfile` late

It is what [the fix for `stat`](failed-write-is-seen-late.md) has left.

## How it shows

A host commits an append, but cannot tell a reader's node of the new size before the call's deadline. The call gives `EIO`. That node's kernel keeps the old size until it is reached or fenced. No append that succeeded is ever missed.

## The case for a limit

Those calls go by their kernel's size, and ask nobody. So the disk and each reader's kernel would have to change together or not at all, within a deadline, while messages are lost. That is the problem of the two generals.

- To tell the readers first only moves the doubt: one has the new size when the append gives up.
- To undo the append fails if any reader has been told.
- To wait with no deadline, as NFS does, breaks the brief's promise of an answer within 30 s. Nobody is cut off from the disk here, so no fencing need end the wait.

## Why it is open

[A check of that argument](../checking-the-verdicts.md), by a model and by reading, found it short of a proof.
It holds for `FIONREAD`, which never asks. But `sendfile` and mappings ask nobody only at or past their kernel's size. Below it they send a `READ`, which can wait or fail, as it does behind a hidden end.
So for them, telling the readers first does end the doubt. An exclusive holder already does that. A host does not, since [a watcher would take its answers for a shrink](../telling-readers-of-growth.md#how-it-works), and that option was never built.

**Next:** have a host announce a size as pending, commit only once every reader's kernel has it, and let fills beyond the old end wait for the outcome. Measure the main job's log with it. If that stops the job, this is a limit. `FIONREAD` stays one in any case.

A second reading, before building that, found two things.

- **No `stat` shows the bytes sooner.** `Hosts::host` holds every answer that shows the new size until each reader has it. So `stat` waits or fails where `sendfile` gives the old end, and the fault is that a failed call takes effect later.
- **A pending size needs a way back.** A watcher takes what it is told for a size that the file has had (`LastSeen::note_data_up_to`), and lowers it only under the inode's lock. So an append that gives up, and a host that dies after telling, must each end the deferral.
  Fills of the old last page must wait from the telling on, without that page's lock, or appends could no longer share a commit.

## The test

[`failed-append-reaches-sendfile-late`](../../tests/bugs/wrong/failed-append-reaches-sendfile-late.py) is expected to fail.
