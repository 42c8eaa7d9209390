+++
topic = "kernel"
+++

# What a sync answers for

**The file system says which inodes were not durable when a node was fenced, and the mount keeps each such loss until
everybody whom it concerns has been told.** No timer is left in this.

## The problem

A fenced node drops its journal's pending commit, rejoins, and goes on serving the same programs. A later `fsync` finds
nothing to write, so something must remember that it should fail. Trials from outside showed two holes at 49bafaa:

- `fsync` returned 0 for a rename, an unlink, a `mkdir`, a `chmod` and a `setxattr` that a fencing had undone.
- It returned 0 for data that was gone, when the disk had stalled for 15 s before the fencing.

Both had one cause. The mount kept its own list of what might be unsynced. Each handler had to remember to add to it,
and only those for data and sizes did. And it dropped an entry after 15 s, on the guess that a commit had happened by then.

No test saw it because the audit's writers synced only data, through the handle that had written it, and no fault stalled
the disk's flushes while leaving leases alone.

## The options

They were reasoned about, and only the last was built.

- **Add the missing handlers, and a longer timer.** The next kind of change would be forgotten too, and any timer can be outlasted.
- **Return a commit number with every answer, and publish a durable mark.** It is exact, but it touches every call, and
  the pages of a hot file wait in another node's journal, which has other numbers.
- **Ask the file system when it ends.** A change that has been answered waits in one of two places: the journal's pending
  commits, or the queue of pages for a hot file's host. Both already know their inodes, because `fsync` waits on them.
  `fs::durability` now has the one test, `is_durable`, beside the `sync` that it mirrors. A new kind of change is
  covered without a thought, since it cannot reach the disk any other way.

The new rule also gives fewer false alarms. A log whose appends a host had committed used to break its writers' handles
if they had appended in the last 15 s.

## Who is told

Linux tells each descriptor that was open, and also the first that is opened later if nobody has heard yet. That is
too weak here. On a local disk a write error is rare, and the data belongs to one program. A fencing undoes many programs'
renames in one shared directory, and each of them then opens the directory to sync it. The first would take the
error from all the others.

Failing for good would be safe, but one fencing would then break a shared directory's `fsync` on that node until it was
mounted again. So the mount notes which threads have changed an inode since it was last durable, and each of them is told
once too. That list only decides who hears. Whether there was a loss is still the file system's word.

What remains is as on a local disk: if `mv` has ended, and some other program's sync is the first, a later `sync DIRECTORY`
succeeds.

Reading the old code turned up three more ways to miss a loss, which the same record closes. A refusal of mapped pages was
forgotten when the file's last handle closed, and also when its lock left the node. And a handle that was opened
after the refusal never heard of it.

## A late report

A soak blamed an `fsync` for giving `EIO` 4.7 s after its node had rejoined. The judge excused a late error only through a descriptor that was
open during the fault. But a loss also waits for the thread that made the change, and the audit's probes open everything afresh after each error.
In one run with 11 fencings, 32 syncs failed through such new descriptors, the latest of them opened 1.8 s after the rejoin, against an allowance of 3 s.
One probe heard of the mount and of five lost objects, one after another. So the judge had been passing these by luck.

It now asks the record. The node must really have been fenced, the client must have changed that object and not synced it, and it may be told only once.
