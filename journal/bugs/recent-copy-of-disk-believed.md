+++
status = "fixed"
+++

# An old copy of the disk is believed

Its finder was not noted when it was listed.

## How it shows

An old copy of the disk is believed if all processes crash at once and the copy is under 5 s older.

## The cause

Only running processes and etcd know how new the disk must be, and etcd hears of that every 5 s.

The background is in [When etcd, or the disk, comes back from the past](../when-etcd-forgets.md).

## What was tried

A build was made in which the eldest node advances the ledger every 50 ms, and not every 5 s. The copy was refused in two runs of the script, and believed in the third. That would
have etcd write twenty times a second for ever, and only narrows the gap, so it was dropped.

No period can close it. Once every process has died, only the disk and etcd remain. If etcd has heard nothing since the copy was taken, the copy and etcd together are just what a power cut at that moment
would have left, and that must be accepted. So a cure must have each `fsync` wait for a durable write to something other than the disk. That is either etcd, though the farm is promised to work without it, or a disk in each node, which none needs so far.

[A clean stop of up to 256 nodes is covered by the serial](copy-from-clean-stop-believed.md). For more, the plan was to have the view name the last slot to be vacated. That is not exact: the last leave that etcd hears of need not be the last that was written.

**Requiring every vacant slot to be free was kept.** A member leaves the view only once its record is durably free. So whoever joins an empty view reads the whole ledger, and refuses the disk if a slot is taken under a mark of this view's own past.
It needs nothing new in the view. The first draft asked only that the newest mark be known. But a member of a forgotten line of views can leave a taken record under an older mark, and that calls for a new era, not a refusal. So each record's own mark is asked too.

A second reader tried to make it refuse a good disk, in 137 rounds that each stopped four nodes. Within 0.4 s the store, the servers or everything lost power, or afterwards etcd was emptied or put back to an earlier round. None was refused.

## The fix

The argument above overlooked that a copy of the store's folder is made of other files. The store records its log's inode number and time of birth (`store::provenance`).
If they have changed, and the folder has keys, it was copied while in use. No node then joins a view that still has members, until somebody has had a key on the copy: a node that outlived the store and has checked it, a repair, an adoption or a new era.

## The cost

If a folder is moved to another disk after a crash of everything, nodes wait, and their log says to remove the file `provenance`. A host whose inode numbers do not last would have that after each such crash.

## What is left

[A replica that keeps the files' identity, or a device](recent-replica-of-disk-believed.md).

## The test

[`recent-copy-of-disk-believed`](../../tests/bugs/lost/recent-copy-of-disk-believed.py) was expected to fail, and passes unchanged.

The rule about vacant slots is tested by `a_copy_of_the_disk_that_has_the_last_serial_but_lacks_a_leave_is_refused`, in `crates/cluster/tests/processes/leaving.rs`. It builds that ledger with two members, and not with 257.
