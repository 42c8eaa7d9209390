+++
topic = "store"
+++

# Checksums in the block store

The store [served whatever its host gave it](bugs/store-serves-rot.md). It had to notice rot, and never take a crash for rot, on 40 TB, with no more work for each request.

## What a sum covers

| Unit | Space for 40 TB | Against it |
|---|---|---|
| A block of 4 KiB | 40 GB | Journal records, inodes and leases are sectors, so most writes would first read and check the rest of their block. A power cut can tear a block. One rotten inode would take seven others |
| **A sector** | 320 GB, if the disk is full | Eight times the space |
| A sum beside its data | The same | Every byte of an old folder would have to move, and a lost write would take its sum with it |

A sum is a CRC-32C, mixed with the address and the store's id. Zeros have the sum zero, so holes cost nothing. Data and its sum that were both zeroed would then pass, so they are in different files, in different orders.
No sums are kept in memory, so neither memory nor a start grows with the disk.

## Keeping a crash from looking like rot

The old store put a short write in the page cache, and logged it afterwards. The kernel may write that page out at any time, and a mere kill keeps it while the record is lost. No order of writing the sums can mend that.
Only the last of these was built; the others fell by argument.

| Option | Why not, or why |
|---|---|
| Mark regions as in flux, and sum them again at a start | Every start is a recovery, and the ledger and the journals are always in flux. Rot there would be blessed at each restart |
| An old and a new sum for each sector | The page of sums is no more certain to be written first |
| Take a sector without a sum for zeros | Helps only a first write, and a lost sum would serve zeros |
| Wait for the log, then write, then answer | Free for a forced write. But a lease would wait for the host's disk, and a stalled log would get nodes fenced |
| **Keep the write in memory until a checkpoint** | Reads must look there too, and a full host must be found out beforehand |

A checkpoint takes the changes that are durable in the log, joins neighbours, works out their sums and writes both. So a short write now makes no system call and goes to no worker,
unless it is the first in its 64 KiB, for which the store takes the host's space at once. Checkpoints used to make that call.

A discard waits for the checkpoint too, which at first [let a burst of them stall the store](bugs/discards-stall-leases.md).

A long write logs its sums, waits for that, and then goes to the files. After a crash, each sector of an unfinished one gets the new sum if it has the new data, and keeps the old one otherwise. So rot there still shows.
A short record says that it has finished, or a start might have to read 32 GiB. That record first repeated the sums, which doubled the log's traffic and failed the test that a stream is not logged.

A read takes no lock. One that finds a mismatch reads again with its file held still, and only then is it rot.

## The log

A replay used to stop at the first bad record, so rot in the middle silently lost all that came after. Each batch now ends with a mark at a fixed place in its last block, and a start looks for those in the whole ring.
A bad record before the last batch has rotted. If its header is good, that write's sectors get wrong sums. Otherwise nobody can say what was lost, and the store does not start until told to.

Rot in the very last batch cannot be told from a torn write, so it must be mended instead. We first left that open, and a second reader closed it for any one block. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Answer after a second write | Doubles the time of a commit |
| A checksum in each sector of the log | Tells garbage from a tear, but not a sector that has gone back, and brings nothing back |
| Write each batch twice | Twice the bytes, and half the ring |
| A block of parity that stays in the ring | Most batches are one block, so that halves the ring too |
| **A block of parity that the next batch overwrites** | One more block in the same write, and no room. The next batch is then the proof that this one was whole |

A forced write to the host took a median of 153 to 154 µs with 4 KiB, and 146 to 162 with 8 KiB, in three alternated pairs of 1,500 on a busy VM. The store itself was not timed again.
A start tries the parity on each block in turn, and the records' checksums decide. So a torn batch may be made whole too, which is harmless. Two bad blocks still passed for a tear, so [the second write was added after all](bugs/store-misses-paired-rot.md#the-part-that-is-fixed).

## What reads metadata

A failed read would have been worse than rot for the readers that have checksums and copies of their own. `bad_sectors` copes with 64 KiB at most, by guessing, and `fsck` not at all.

| Option | Why not, or why |
|---|---|
| A new error, handled by each reader | Some twenty readers, and each would have to narrow its read down |
| Give those readers the bytes as they are | An old copy of an inode has a good checksum, and would be believed |
| **Nodes get rotten sectors filled with a pattern** | That is damage which they handled already, and costs no second request |
| **`fsck` gets the bytes, and a repair writes the sound ones back** | With the pattern, one lost block of sums would cost both superblocks, or 1,024 sound inodes |

The 19 scripts that damage a volume and were run with real rot in its place all passed, though those that damage a live one then did so up to two seconds later.

## A host that fails a write

A client used to get the error. Now the write has been confirmed by the time that the host sees it, so the checkpoint is tried again. Our first version did only that. One unreadable block of the host, which a write of one sector must first read,
would then have filled the log and stopped the farm. After 10 s such a block is now written whole, and its other sectors, which could not be read anyway, count as rotten. A host that fails whole blocks too still stops the store.

That is right, since the log has the only copy of what was confirmed. With every write to the stripes failing for 13 s, the store logged the file and the place each second, and took 26 MiB more. It then made its client wait, went on by itself, and lost nothing.

A host that cannot punch holes would have failed at the first discard for good, restarts included. The store now refuses it at the start.

## Old folders

Summing 40 TB before serving would take half a day. So the manifest has a mark, below which reads are checked, and a thread moves it on, a row of stripes at a time, past holes.
That thread first gave up a block at its first failed read, so a moment's outage made good data rotten for good. It now tries for 10 s, as a checkpoint does.
The version changes only at the first write, so that whoever has merely looked, or copied a volume to upgrade it, can go back.
Folders that 49bafaa, 5eb8357 and 77438c8 had made gave the same image under the old program, the new, and the old again. After one write each got its sums, gave that image still, and was refused by the old program.

## The cost

From `store_load`, with 96 clients and TLS, in three alternated pairs of runs of 4 s. The store and its load shared three cores of a 32-core VM, whose other cores and disk were busy (load average about 50). Tails are noise.

| Offered each second | Store's cores, before | After | p50 in ms, before | After |
|---|---|---|---|---|
| 4,000 tile reads, 2,000 small ones, 3,000 commits | 1.09, 1.15, 1.12 | 0.96, 0.98, 0.87 | 0.79, 1.06, 1.09 (commit) | 0.75, 1.09, 0.66 |
| 12,000 tile reads, 6,000 small ones | 0.83, 0.89, 0.96 | 0.89, 0.87, 0.88 | 0.48, 0.57, 0.61 | 0.51, 0.53, 0.54 |
| 12,000 commits (18,000 writes) | 1.72, 1.55, 1.66 | 1.47, 1.33, 1.26 | 2.3, 0.91, 1.1 | 1.3, 0.86, 0.78 |
| 30,000 commits (45,000 writes), which fills the three cores | 2.24, 2.30, 2.26 | 2.10, 2.13, 2.15 | 37, 91, 77 | 30, 21, 22 |

In the last row the old store did 25,900 to 29,300, and the new 28,200 to 29,600. A stream of 1 GiB was written at 675, 895 and 1,018 MiB/s before, and 981, 854 and 907 after. It was read at 1,122 to 1,396, and at 1,208 to 1,392.
An empty disk of 40 TiB starts in 0.06 to 0.14 s and not 0.01, for the search of the ring, and in 11 MB either way.

A read makes one more system call, for its sums, and its cost is within the noise. A cache of sums in the store would save that call, and a mapping would too, but a fault on it would stall an event loop. Neither was built.
Not measured: cold reads, where the sums are a second read of the host's disk, and the summing of a large old folder.

## The tests

The power-cut test records every write, punch and sync of the store's files while random changes race reads, checkpoints, growth, kills, a full host and the summing of an old folder.
It then builds what a cut at a random moment may leave, sector by sector, and recovers that. We took nine safeguards out, one at a time.

| Taken out | Caught |
|---|---|
| The wait for a long write's sums; its hold on checkpoints; the rule against two at once; settling it at a start; the sync of the sums | Yes, by the first seed |
| Applying only what is durable; the second read | Yes, by the second and third |
| The sync before a failed write is settled | No. The model let one of its 32 tries land nearly always. It can now lose all of a file's unsynced writes, and a test of its own catches this |
| A discard's wait for long writes | No, and rightly: the hold on checkpoints already orders them. We removed the wait. A second reader found that a discard from another thread could still slip in before the intent, so that is now logged under the lock. No test can hit that moment |

A second reader's model drove the real program from eight connections, with reads, writes of 512 bytes to 3 MiB, discards, zeroing and flushes. It ran on a plain folder, on 3 GiB from 77438c8 while that got its sums, and on a full ext4.
In 49 kills, and 19 more during starts, 73,000 changes and 49,000 reads showed no stale read, lost write or false alarm. The store never took over 90 MB.

These older tests changed. That reader found each as strict as before, but for two that the new design loosens.
The space of a discard may now be 10 s late. And the limit for scattered writes rose by just what their length did, which leaves the same 128 KiB of slack.

| Test | Change |
|---|---|
| Scripts that use `peek`, `poke` or `flip`, or searched the stripes | They read and write through the store, so the damage has good sums and only the volume's own checks can find it. Three now write before they stop the store, and not after |
| `frozen-store-disk-fences-writer` | The disk freezes at the log's batch that has the marked write, which is now the first to reach it |
| `a_petabyte_is_sparse_and_discards_give_space_back` | The space has 10 s to come back, since a checkpoint frees it |
| `records_after_a_torn_one_are_never_replayed_even_by_a_later_run` | Its torn record was followed by a later batch, which now means rot. It tears one batch, and `records_that_were_given_up_are_never_replayed_even_by_a_later_run` has the old case. Since parity would mend the tear and overwrite the stale record, both now keep it from landing. Another reader traced both: the stale record still lies exactly where the next run's batch ends, and what they demand is unchanged |
| `scattered_writes_tie_up_no_more_of_the_host_than_they_use` | It goes through the volume, which now takes the space. Its long writes are 256 KiB and not 128, and may take that much more |
