+++
status = "open"
class = "lost-data"
issue = "**On a full volume, `fsync` gives 0 though another node's stores were refused**. Sync on the node that stores."
scripts = ["fsync-hides-other-nodes-refused-store"]
+++

# On a full volume, `fsync` gives 0 though another node's stores were refused

## How it shows

An independent tester of file contents found it, on release 0.5.0.

On a full volume, `fsync` returns 0 though the stores that it has just taken from another node's mapping were refused, and are lost.
Node 1 stores into a hole of a frame. Node 0, which has had the frame open all along, then syncs it. That is what has the pages written back.

Right: `ENOSPC`, as for any handle on one machine. This breaks P38 and P48 (P255 and P273 in the newer list), and so P2.

## The cause

By reading: a refusal is noted only on the storer's node (`FileData::lose_stores` in mount/src/pages/write_back.rs, `Hosts::deliver` in
fs/src/hot/outbox.rs). Neither `Hosts::send_stores` (fs/src/hot/storers.rs) nor a demote passes it on, so `gather_stores` succeeds.

With CONTROL=1 the volume has room. HOT=1 makes the frame hot first. SYNCER=1 syncs on the storer's node, which gives `ENOSPC`.

## What was tried

Nothing yet.

## The test

[`fsync-hides-other-nodes-refused-store`](../../tests/bugs/lost/fsync-hides-other-nodes-refused-store.py) is expected to fail.
