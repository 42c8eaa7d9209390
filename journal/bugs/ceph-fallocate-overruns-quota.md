+++
status = "fixed"
+++

# A large `fallocate` overruns a Ceph pool's quota

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

A pool has a quota of 1 GiB, and nothing else uses it. A user allocates files of 256 MiB with `fallocate`, three a second, and writes no data. The refusal comes only after the quota is overrun.
No write is taken after that, and often the node's next commit waits for ever: `fsync` and `rm` give EIO, the healthy node is fenced, and its journal cannot be replayed, so its locks stay held.
Right: ENOSPC comes while 256 MiB are left (P223), a full volume still lets files be deleted (P52), and a user gets no node fenced (P98).

## The cause

A quota counts each object up to its last written byte, so the header of each group that is first used costs about 2 MiB of it. But a node's share (`claim_backing`, in crates/fs) and the wait for
Ceph's late figures (`bytes_written` in `Link::submit`, and `Space::has_used_its_part`, in crates/ceph) count only the bytes that are written. With CONTROL=1 the files are made by `truncate`.

## The fix

Under a quota the headroom names a *grain* of 4 MiB. The first new byte that a node puts in a grain costs all of it (`Backing::add_to`), and an allocation pays for its group's header. That covers scattered small writes and a quota of objects too.

## The cost

Under a quota the count is up to twice too high for a stream, so the pauses near the end begin sooner.

## The test

[`ceph-fallocate-overruns-quota`](../../tests/bugs/stuck/ceph-fallocate-overruns-quota.py) showed it on release 0.5.0, and passes now. The script used to pass if the daemon died, which a first draft of the fix made it do, by a subtraction that overflowed. It now demands that each call succeeds.
