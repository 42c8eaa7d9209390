+++
topic = "fencing"
+++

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
- Checking the marks reads 512 bytes a slot, which was quadratic when all joined at once. See below.
- The oldest node rewrites its record every 5 s, so etcd takes a write that often even when idle.

## One reading for a crowd

A simulated boot of 1,000 nodes moved 573 MB, and an unmount 528, nearly all of it the ledger. A few shared sectors that sum up the marks would not
do, since a late writer could wipe out the one that matters.

But the rule needs only that *someone* in this line of views read the ledger after the thing was decided. So a mark is now of the view from before
the reading, and not from after it. With more than 32 members the oldest node reads after each change of the view. The others look at its
record until the mark is late enough, copy it, and confirm the view as before. They must not write their own, later mark: only the newest is checked,
and it could hide one of the other line's. After 0.5 s they read everything themselves, so a frozen elder only delays them.

The first version still moved 271 MB for an unmount. The elder had left with the rest, and they were waiting for a mark later than the first removal.
A leave anchors only the last move of shards, and now asks for no more. The boot moves 36 MB, and the unmount moved 5. Since then, [each of up to 256 members reads the whole ledger as it leaves](bugs/copy-from-clean-stop-believed.md), to date the disk.

The random seeds have at most 12 nodes, so they do not come this way. They were run once with the 32 set to 0, and 300 seeds of `locks` and 500 of `files` passed.
A script takes 40 nodes through forks and a power cut.

## A bug that followed

A master blames a node that does not report within 12 s. The oldest node holds its report back on purpose,
so a dead master together with a paused store would have had it fenced. I found that by reading; 300
simulator seeds had not, since they allow any fencing when faults overlap. Its pulse now says that it is
anchoring (2b0d23c).
