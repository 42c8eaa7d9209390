# When etcd, or the disk, comes back from the past

## The problem

etcd may return empty or from a backup. Then the view may lack a node that holds locks and renews its
lease perfectly well, or give a shard to a master that lost it long ago. All of what follows was reasoned
out before the code was written; only the last option was built.

## What does not work

- **Keep the highest epoch on the disk, and compare.** The restored view goes on counting. Masters start,
  a few changes are made, and its epoch passes the disk's with a different history behind it. So each view
  gets a random stamp, and the test is ancestry, not size.
- **One sector for that epoch.** A disk has no compare-and-swap, and a late writer can lower it. So each
  slot has a record, with one writer at a time.
- **Trust a master that has been running throughout.** It may have been paused through the very changes
  that were lost.
- **Carry the surviving nodes into the restored view.** I got as far as needing every one of them to promise
  to leave the old line and to finish its replays first, which is a consensus protocol of our own.

## What was built

Safety comes from one rule, *anchoring* (`member/anchor.rs`). Before a node uses a slot, a shard is rebuilt,
or a replay starts, one node checks the marks on the disk against its view, writes its own, and confirms
that etcd still has that view. A line of views that has forgotten any such event trips over the mark, and a
new *era* begins: everyone is fenced, every used journal is replayed, and everyone joins again.

For a rebuild, the oldest node anchors, and simply holds back its own report until it has. The lock
machines needed no change for it.

That is harsh, so running masters that find etcd behind write their own view back. This needs no argument
of its own: to the rule above it is just another restore, from a very fresh backup.

The records also carry a serial number, and the view keeps the highest. That exposes an old disk. Epochs
could not serve, because they start again in each era, and an old etcd would then condemn a good disk.

## Costs

- A failover waits for one read of the ledger, one forced write and one read of etcd. The figures in
  `detecting-failures.md` include them.
- Each joiner reads the whole ledger twice, 512 bytes a slot. That is quadratic when all join at once:
  about 1 GB for 1,000 nodes. It has not been measured at that size.
- The oldest node rewrites its record every 5 s, so etcd takes a write that often even when idle.

## A bug that followed

A master blames a node that does not report within 12 s. The oldest node holds its report back on purpose,
so a dead master together with a paused store would have had it fenced. I found that by reading; 300
simulator seeds had not, since they allow any fencing when faults overlap. Its pulse now says that it is
anchoring (2b0d23c).
