+++
status = "open"
class = "lost-data"
issue = "**`msync` and `fdatasync` leave out other nodes' stores to a mapping**, which their crash then loses. Use `fsync`."
scripts = ["fdatasync-skips-other-nodes-stores"]
+++

# `msync` and `fdatasync` leave out other nodes' stores to a mapping

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

Workers on two nodes map one file. The one on node 0 stores a result. The one on node 1 confirms the file with `msync`,
or with `fdatasync`. Both give 0. Node 0 then crashes, and the result is gone. It is kept if node 1 has read that page. The control uses `fsync`.
Right (P2, P19; P255 excepts it): as on one machine, the store is kept.

## The cause

By reading: `may_be_msync` in `Session::sync` (crates/mount/src/session/syncing.rs) skips `gather_stores`.

## What was tried

Nothing yet.

## The test

[`fdatasync-skips-other-nodes-stores`](../../tests/bugs/lost/fdatasync-skips-other-nodes-stores.py) is expected to fail.
