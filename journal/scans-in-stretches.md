+++
topic = "files"
+++

# Scans in stretches

**A scan whose length a user controls reads 32 blocks, notes how far it got, and lets the lock go.** Three rules in the transaction
loop hold for all other work, whether or not its author thought of them.

## The problem

A [transaction](transactions-that-never-wait.md) starts again at each block that is not cached. We had reasoned that a transaction needs
only a few blocks. `SEEK_HOLE`, which `grep` uses, needs all of a file's tree, so it took quadratic time under the file's lock, and the node was
fenced for keeping it. `listxattr` read the values too. Once they outgrew the cache it pushed out its own first blocks, and never ended.
The tests' files were all small.

## Every loop over something that a user can grow

| Work | Was | Is |
|---|---|---|
| `SEEK_HOLE`, `SEEK_DATA` | Quadratic, locked | In stretches. After 10 s it calls the rest data |
| `fallocate` over existing extents | Quadratic, locked | In stretches |
| `listxattr` | Quadratic or endless | In stretches, skipping values, and no further than the 64 KiB that Linux can return |
| Freeing a deleted file | Linear, locked | Its extents go in one step. For the rest, it lets go when the lock is called back |
| A rename's search for loops | Quadratic in the depth, under the one rename lock | Linear in the distance between the two directories. After 1 s it gives way to other nodes |
| Truncate | Linear, locked, with no excuse | One step: see [cutting whole branches](cutting-whole-branches.md). So is a punch |
| Listing, the reaper's lists | In bounded steps | The same |

On real mounts, `grep` on a log of 500,000 extents now takes 1.0 s, listing 1,000 attributes of 64 KiB takes 0.6 s, and a rename 80,000 directories
down takes 0.04 s. Each got its node fenced before.

## The rules for all transactions

- A block that was fetched for a transaction stays cached until it ends, so each is fetched once.
- One that fetches 2,048 blocks fails with a log line. The simulator takes that for a bug.
- After 4,096 uses of cached blocks the thread takes a turn at its sockets. Work on cached blocks never waited, so it
  could silence heartbeats: that, and not the lock, is how a deep rename got its node fenced.

## Not chosen

Keeping a scan's place across restarts, without letting go, is linear but still unbounded. Reporting progress for every long scan would have
saved the node, and left the file's other users waiting.
