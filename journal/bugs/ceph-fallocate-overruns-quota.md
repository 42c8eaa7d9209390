+++
status = "open"
class = "hangs"
issue = "**A large `fallocate` overruns a Ceph pool's quota**, and can get its node fenced."
scripts = ["ceph-fallocate-overruns-quota"]
+++

# A large `fallocate` overruns a Ceph pool's quota

## How it shows

An independent tester of Ceph and SAN devices found it, on release 0.5.0.

A pool has a quota of 1 GiB, and nothing else uses it. A user allocates files of 256 MiB with `fallocate`, three a second, and writes no data. The refusal comes only after the quota is overrun.
No write is taken after that, and often the node's next commit waits for ever: `fsync` and `rm` give EIO, the healthy node is fenced, and its journal cannot be replayed, so its locks stay held.
Right: ENOSPC comes while 256 MiB are left (P223), a full volume still lets files be deleted (P52), and a user gets no node fenced (P98).

## The cause

By reading: a quota counts each object up to its last written byte, so the header of each group that is first used costs about 2 MiB of it. But a node's share (`claim_backing`, in crates/fs) and the wait for
Ceph's late figures (`bytes_written` in `Link::submit`, and `Space::has_used_its_part`, in crates/ceph) count only the bytes that are written. With CONTROL=1 the files are made by `truncate`.

## What was tried

Nothing yet.

## The test

[`ceph-fallocate-overruns-quota`](../../tests/bugs/stuck/ceph-fallocate-overruns-quota.py) is expected to fail.
