+++
topic = "files"
+++

# Lending blocks to holes

**Conclusion.** Each hole gets an unwritten block before its page is handed out writable, or the fault fails. A block that has not been stored to goes back when the page's lock leaves, or at the last close (`fs::hot::loans`).
A hot file on a volume with room now gets its blocks [by the stretch](one-call-for-a-fault.md) instead.

## The problem

A cached page can be stored to with no request, so its room must be there from the fill on. Setting room aside only while the volume seemed short lost stores in three ways:
it [filled later](bugs/cached-hole-loses-store.md), [the counts lagged](bugs/sudden-fill-loses-store.md), or [a reader had brought the page in](bugs/reader-lets-store-skip-its-room.md). And on a full volume [no hole could be read](bugs/mapped-hole-cannot-be-read.md).

## Options

Only the first and the last were built.

| Option | Against it |
|---|---|
| Allocate while the volume is short | The four bugs above |
| Let written-back pages use the reserve | It only moves the limit. Nothing bounds the holes that nodes have cached |
| Count promised pages in memory, against the node's own groups | Any reaper takes a group away, and a host's crash forgets its promises |
| Have whoever fills the volume tell all nodes first | It goes by counts that lag, and must either wait for a silent node or go on without it |
| Allocate always, for good | Reading a sparse file would fill it in |
| **Allocate always, and give back what was not written** | The cost below |

## The rules

- The loan is made under the page's lock, and repaid before that lock leaves. So no other node can count on a block that is about to go.
- A writeback or an `fallocate` ends a loan, and its block stays.
- On a full volume, a single page may borrow from half of the reserve. If that fails too, the node gives up the locks of all files with loans, and tries again.
  It does the same once it has lent 16 GiB, or a sixteenth of a smaller volume, or [too much of the free room](bugs/read-holes-fill-volume.md).
- An uncommitted loan is no unsynced change, so a fencing does not fail a file that was only read. A host commits it before it answers.

## The cost

- Each fault on holes costs a transaction. On a hot file it costs a call to the host and a commit, and so does a page lock that leaves with a loan.
  Filling and syncing 64 MiB of holes took 0.98 and 1.01 s in a hot file, against 0.86 and 0.90 s. In a plain file it took 0.46 and 0.32 s, against 0.65 and 0.45 s. That was on a crowded machine, with a build that is not fit for timing.
- Holes that a node has read count as used, in `statfs` and `st_blocks`, until their blocks go back, and [can fail a write](bugs/small-loans-refuse-write.md). A crash leaves those that were committed with their file, as `fallocate` would.
- A fault on a hole needs a group with room, so it can wait for the disk or a master, and give `SIGBUS` after 25 s. To [go without](bugs/outage-leaves-hole-without-room.md) lost stores.
- A hot file has no loans until the cluster is at level 15.
- A loan is only the volume's room. That of the quotas and the store is [promised](promising-room.md).

## Tests that changed

A full volume no longer refuses a store after its fault. So the tests of such refusals now fill the store's own disk instead, with the same stores and verdicts:
`full-volume-store`, `close-that-fails-keeps-lock`, `outsiders-syncfs-hears-of-loss`, `fsync-hides-other-nodes-refused-store`, and two in `mishaps.rs`.
`unreadable-header-stalls-full-volume` is unchanged, but its stores now have their room, so only its write searches for any.
