+++
topic = "proof"
about = "what a model that wrote none of it tried against quotas, `scan`, the immutable flag, `statx` and the arena"
+++

# Quotas, tried from outside

This is a model's work, by reading and on four real nodes of a quick build. It found [one wrong answer](bugs/purge-chooses-links-in-use.md), in `scan`, and [one unsteady test](changes-to-tests.md#with-quotas).

## What was run

| Trial | Result |
|---|---|
| The tests of `tests/volumes` | Every size and count of links is as before. At level 15 a quota is refused |
| Four nodes append to one file, or write its tiles, until they are refused | Every accepted byte is there, and the tree ends exactly at its limit |
| Stores and writes from four nodes into space from `fallocate`, at a full quota | None is lost or refused |
| Eight processes rename, link, punch, `chown` and delete open files, while quotas are set and removed and a node is killed. Six runs | Files counted as by `du`, and a clean `fsck`, also after `grow`. Deleted files counted for about 6 s more. In one run four still did then, and were gone after a restart |
| The node that counts 10,000 files is killed amid renames | Another finishes, and the count is exact |
| One of two other nodes is frozen while a third fills a quota | The limit holds, after 2 s |
| `chattr +i` on a hot log and a hot directory, and 19 calls on each of three nodes with a handle and a mapping open | All are refused, and all that was accepted before is kept |
| `statx` after 1,500 changes on other nodes, and 1.3 million times beside appenders | Never stale |
| `scan` of 16,324 inodes, with odd names and 300 levels | The same names as `find`. Its bytes lack the 512 that `du` shows for each file of up to 256 bytes |
| `mv` across a border, and into a full tree | It copies. A refused move keeps its source |
| 35 mistyped or odd commands | An empty name for a folder meant the whole volume. The rest were served, or refused with a cause |
| The simulator's `decay` | Seed 4 fails before 52311109, and seeds 0 to 11 pass with it |
| The simulator's `repair`, seeds 0 to 23 | Seed 17, which the tests do not run, fails. The repair reports a possible loss for two directories that name a damaged slot as a claimant. The cause was not traced |

On real nodes, `fsck --repair` was run only on a sound volume. Nothing ran on an older kernel, or beside a node of 0.6.0.

## Surprises that stay

- Links are never refused, so 3,000 long names took a tree from 8 MiB to 9. Only the volume bounds that.
- `mv` of a tree's top into another tree copies it, and so ends its quota without a word.
- `quota set SHOW --user ada` limits her in the whole volume, as its help says.

## What was only read

**The arena.** Only its owner takes from a list, so a top that is the same still has the same next. Sizes are multiples of 16, a full arena falls back on the system, and it has no lock for a fork to catch. A block that the system gave goes back there, by its address.

**Eviction.** Locks with pages are passed over only while they are at most three quarters of the budget. So a list that is over the budget always has another to evict or skip, and the loop ends. The budget itself is as it was.

## The changed tests

| Change | Verdict |
|---|---|
| Whole ids for another cluster, `quota`'s arguments in `unprivileged`, and the new module in `layers` | As strict |
| The real tests of quotas allow a block less, and `ENOSPC` | They still fail on a block too many, or on a sync that succeeds |
| `use_everything` takes the immutable flag away first | Right, since damage can set it. It would not notice a repair that set the flag |
| Slots may keep the blocks of their counts (2dbcad7b) | Looser by just those blocks, which it adds up exactly. The design keeps them |
| The audit's filler may see one failed sync (dc4b6761) | **Looser than it need be.** It forgives every node, and not only one that failed. Synced bytes are still checked |
