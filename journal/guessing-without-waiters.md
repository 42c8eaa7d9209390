+++
topic = "speed"
about = "why a directory's locks are guessed in cheap batches, and there is no lock for a run of inodes"
+++

# Guessing without waiters

**A node that keeps missing in a directory asks for all its files' locks in one packet to each master, and keeps only a glock and a value for each.** No message changed, so this works at every level.
The code is `lock::Client::prefetch`, `fs::calls::names::scout` and `fs::volume::gathering`.

## The problem

Each node of the main job meets about 1,200 of the 4,096 textures in 20 s. An unsafe imitation, with one lock and one read for each run of 64 inodes, took 7% off a task. The scout already fetched whole directories, but:

- A guess had a waiter, an alarm, a holder, a state and a checked block in the cache. So a batch was only worth it after ten misses.
- A try fails while the file's writer has the lock, and a writer keeps it for good. So in a new library nearly every file that nobody had read was refused, and later cost a miss and a callback.
- An inode that no master had cost two reads of its own, for itself and its witness.

## Options

All but the last were only reasoned about.

| Option | Against it |
|---|---|
| Shard inodes' locks by their run, and grant a bit for each | Every shard is rebuilt when the level rises, and clients must never listen to both schemes. Bits are a second kind of holder in reports, callbacks and evictions. The read comes after the grant, so it takes two round trips |
| Choose new inodes' generations so that a run falls in one shard | It takes 6 of the generation's 22 bits, which guard against stale handles. Old files gain nothing |
| A lock for the run, which writers take in a mode that goes with itself | Every writer pays for a second lock, and one busy file spoils its 63 neighbours |
| Foretell the neighbours' ids | Those of a run that is still being filled are the writer's next files |
| One message for a batch | Each lock has a shard and a session of its own, so its entry is hardly shorter than its request. Requests share packets already |
| **Ordinary tries, with nothing around them** | Chosen |

## What was built

1. **A prefetch is a try with no waiter.** Its grant leaves an idle glock, which is called back, reported and evicted like any other. Its value waits beside it, and goes when the mode changes. The inode gets its state at its first use.
   A batch of 64 then starts at the third miss.
2. **A batch of 32 or more asks a writer that has been idle for a second to share.** Only a node far from the disk used to, and it still does for any number. The asker is refused, and those that follow get the lock and the value.
3. **Sectors that are wanted together are read together,** within 32 KiB. That serves guesses that came with no value, and `ls -l` and `du`. If such a read fails, each sector is read by itself.

A crash needs no new rule. A prefetch that is unanswered when its session ends is void, and is not sent again.

## Figures

The load is the main job's reads alone: open a texture, read 64 KiB, close. Five nodes made 400 a second for 40 s, which is as many for each node as in 20 s of the peak.
It was one `quick` build with switches, on three cores of a crowded machine. Clusters that are compared ran at the same time, with the same seed, once. Every answer was right. Both had [windows](windows-for-growing-files.md).

| For each read | Before | After |
|---|---|---|
| Processor time, ms | 0.951 | 0.849 |
| The masters' part | 0.091 | 0.055 |
| Callbacks | 0.160 | 0.021 |
| Packets | 3.41 | 2.74 |
| Lock requests | 1.15 | 1.30 |
| Processor time in the first 2 s, ms | 1.564 | 1.675 |

**The first seconds became dearer,** since the writer then places all its inodes. [Placing them beforehand](the-first-second.md) ends that.

That build asked writers to share for any batch, and counted the first use of a guess as a miss.

A second run compared it with nodes that had every lock and inode beforehand, which no design can beat. This took 0.761 ms, this with early placing 0.736, and those 0.710. So a lock for a run could save at most another 3.5% of the textures' part of a task.

[A later look](what-is-left-in-reading.md) put that at 2.6% of a whole task.
Five nodes overstate the writer's part: in a larger farm each file's one callback is shared among more readers.

## The cost

- There are more requests than before, in fewer packets.
- A node has locks on files that it never reads, as it had before, but sooner. If it dies with no proof, writers of those files wait too.
- A writer that pauses for a second can lose its exclusive lock to a guess, and its next write then calls the guessers back. That happens once for each batch, and each pass over a directory doubles the misses that the next needs.

## The tests

The model `prefetching` has 611,453 states, with crashed and deposed masters, resets and a fencing. The random walks and the simulator's lock clients prefetch too. `sim/tests/scripts/libraries.rs` kills a writer, a reader and a master during the guesses.
Three of its stories count the work, and each fails with its own change switched off. No fault was planted for the other two.
