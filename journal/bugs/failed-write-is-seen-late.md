+++
status = "fixed"
+++

# A hot file grew after an append had given `EIO`

## How it showed

A host did an append in time, but could not commit it before the call's deadline. The call gave `EIO`, `stat` showed the old size, and later the new one.

## The cause

A write that is on its way to the disk cannot be called back, and a call may not outlast 30 s. Until the commit, a host described the file as it was on the disk.
[Deadlines at the host](failed-write-lands-later.md) stop only the changes that have not been made in time.

## The fix

A host notes, for each commit, from when a call that waits for it may have failed. That is the call's deadline, or half a second if sooner, since [an outage ends all calls together](../../ARCHITECTURE.md#deadlines).
From then on, whoever asks for the size waits for that commit. So a failed change is seen at once or never.

That it can land at all is as on a local disk: after an `O_DSYNC` append that the device refused, ext4 and XFS had both grown by 4 MiB.

This had been rejected before, because it does not reach [calls that ask nobody](failed-append-reaches-sendfile-late.md).

## The tests

The simulator's `late_writes::an_append_that_fails_during_its_commit_is_seen_at_once_or_never`, which now passes over the policy under which a file has no host.

[`failed-write-lands-later`](../../tests/bugs/wrong/failed-write-lands-later.py) demanded that a failed append be nowhere in the file after an outage, which no disk promises. It now demands that the first look after the failure shows all that a later one does.
