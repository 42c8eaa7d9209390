+++
topic = "proof"
about = "what was tried against checksums, witnesses and the upgrade to them"
+++

# Testing the new format

This is a model's work, by one that had written none of the code. It read the changes since 0.6.0, and ran throwaway scripts on real mounts of one busy machine, for about ten minutes. Only the script of the one bug is kept.

The workload was a random mix of writes, appends, truncates, punches, zeroings, allocations, syncs and reads, of up to 2 MiB, from four nodes.
In its *exact* form the nodes take turns, store through mappings too, and each read is compared with a copy in memory. In its *racing* form they work at once, and only errors count.

## Found

[An open undoes the time of access that was set after it](bugs/open-undoes-restored-access-time.md).

## Tried, with nothing found

Every run with the workload ended with a scrub that found no damage, and a clean `fsck`.

| What | How |
|---|---|
| A rolling upgrade | Two nodes of each release on the same files, in both forms. One of each was killed. Then `raise-level` and scrubs, under load. Once |
| Going back | New nodes were killed and replaced by 0.6.0, whose `fsck` was then clean. Twice |
| A crash at `raise-level` | Two nodes and the store were killed as soon as a node had logged the new features. Twice |
| Crashes | Racing. 51 rounds on the store, which was killed in some and lost what it had not flushed, and 43 on Ceph. Each killed one to three nodes, and was scrubbed. Many rounds were light, since a worker stopped at its first error |
| Outages | Racing, through 12 restarts of the store and 4 fencings |
| A repair after a crash | All nodes and the store were killed, and `fsck --repair` fenced them. Five times |
| Snapshots | 11 taken under load, and one by 0.6.0. Each was mounted, read and scrubbed |
| A full volume of 0.6.0 | 6,153 overwrites and zeroings of blocks without sums, and of space set aside. None failed or read back wrong |
| A changed byte | Writes, truncates, punches, appends and mappings on and beside its block, on hot files too. None made the damage look sound, or spread it |
| An inode put back | After an append, an overwrite, a `chmod`, a truncate, and changes to a directory. Each gave `EIO`, and was repaired |
| Handles | About 6,400 from both releases and both levels stayed good on four nodes, through a restart. About 155,000 opens beside deletions gave the right file or `ESTALE` |
| Times of access | Opens, `utimensat` and writes raced on four nodes, and an open met a stalled demote. No error and no panic |
| `revoke` | Of a server while 0.6.0 ran, which failed honestly and held after the upgrade. Twice for one node on Ceph |

After a crash or a fencing, some syncs failed, as did calls through a fenced node's handles. These were taken for the reports of loss that the manual promises, and were not traced one by one.

## Worth knowing

If a repair keeps an older copy of an inode, a block that was overwritten since has its old sum. It then gives `EIO` although its bytes are the newest, and `scrub` names it.
That follows from [keeping every sum](checksums-of-data.md#repairs), but the repair says only that the file lacks its last changes.

## Not tried

The repair's redo file was only read. No SAN device was used, and no gateway. After a crash, contents were checked against their sums, and not against what had been synced.
