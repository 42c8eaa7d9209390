+++
status = "open"
class = "hangs"
issue = "**Commits wait on a full store** if more nodes then mount for the first time than its reserve has MiB, which is usually at least 64. Free some space on the store's disk."
races = ["many-late-nodes-eat-reserve"]
+++

# Many nodes that mount on a full store can use up a small reserve

## How it shows

The store's own disk fills. More nodes than its reserve has MiB then mount for the first time, and overwrite and sync files. The reserve runs out, and some nodes' commits wait until there is room.

## The cause

[Each such node's short journal](late-journals-eat-reserve.md) takes up to 1 MiB of the reserve, whose size does not depend on the number of nodes. It has 64 MiB unless the host has under 256 MiB,
and covers 96 nodes if the volume has 8 GiB and its host 32.

## What was tried

**A build that refused such mounts was dropped.** A node that needed a short journal gave `ENOSPC` at its start if a MiB for each lower slot came to half of the reserve. The script's 32 nodes then could not all mount, as intended.
But nor could 12 on the same small store when it was new and empty. Without the change those 12 work, and one that is fenced after the store has filled rejoins, reads and deletes. By reading, the build would have ended that node too.
So it turned a wait that ends when room is made into nodes that stay down, whether or not they would have written.

One fix is left to try: a node could mount only to read and delete, if the store said that its reserve was nearly gone. The store does not report that yet.

## The test

[`many-late-nodes-eat-reserve`](../../tests/bugs/stuck/many-late-nodes-eat-reserve.py) is expected to fail. It has 32 nodes, and a reserve of 18 MiB.
