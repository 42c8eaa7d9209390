+++
topic = "proof"
about = "what was tried against fosters, deputies, groups of appends and a log's reads"
+++

# Testing the hosts

This is a model's work, by one that had written none of the code. It read the changes behind [fosters](a-few-warm-hosts.md), [deputies](splitting-a-storm-of-creates.md) and [cheaper appends](what-an-append-costs.md), and ran throwaway scripts on real mounts for a quarter of an hour.
Those were quick builds on three cores of a crowded machine, with 13 or 14 nodes and the volume in memory. A storm began at 10 reservations in place of 5,000.

## What it found

Both came from reading, and each then showed in the simulator.

| Find | Outcome |
|---|---|
| [A foster without proof held up files that it had never opened](bugs/dead-foster-holds-up-files.md) | Fixed where there are two stages. With one stage every lock of a dead node waits for proof, and a foster has more of them |
| The manual said that only a failed node's own names wait in a hot directory. After a split, every name does | The split's journal knew that price. The manual now gives it, and `a_lookup_of_any_name_waits_for_a_silent_sender` shows it |

## What held

The faults were kills, clean stops, freezes of 3 or 9 s, and short pauses of nodes and of the store. `fsck` was clean after every run, and no node that a fault had spared got an error.

| Workload | What was checked | Amount |
|---|---|---|
| All nodes append to a log that changes every 2 s, with syncs. Three read its end, by `pread`, `fstat` and `lseek`. One overwrites its head, and in some runs truncates it | No size or read is behind an append that had returned, or behind another reader. No line is torn, doubled, lost, moved or out of order | 7 runs, of which 2 had no readers. About 130,000 lines and 30,000 reads |
| All nodes create names with `O_EXCL`, and twice a second all want the same one. Another program looks up, links, renames, removes and lists what they have just made | A name has one maker, shows at once, and stays unless its node crashed | 6 runs, with 540,000 names and about 500 splits |
| A foster and one appender are killed together, while twelve logs have tails | A lost line fails a third node's `fsync`. A survivor's line is there, with no error | 42 logs lost lines, and each gave `EIO`. 42 had theirs put back |
| `tests/promise-check/run` on 12 nodes, with `--far --work log,quiet --faults kill_node,fence` | Its own judge | Seeds 11 and 12, with 122,000 calls. Nothing lost, torn or stale |

Two faults were planted to try the first two scripts: a deputy that grants every name, and a read that now and then ends a line short. Each showed within 6 s.

The promise check also reported these:

- `EAGAIN` through an `io_uring`, which the manual allows, and seven syncs that failed needlessly. The one that was traced fits [a known bug](bugs/dead-mapper-fails-others-sync.md).
- One failure of the spot check of P67, in which an open did not set the time of access. **It was not traced.** The same calls passed 150 times on a quiet farm of 13. A file that has turned hot is exempt, and the check does not allow for that.

## Wrong guesses

- Killing a foster under a busy log seemed sure to exercise tails. It put back none, since a log with readers, or with other open appenders, is committed before each answer. Only logs with one open appender did.
- The host of a storm seemed to be a random node. A program that moves names to another directory draws the hosting to its own node, which no fault struck. So only the last run struck a storm's host.

## Not tried

Storms at the true threshold, cut links, a full volume, several fosters, a foster that gives inodes up under load, and a raise from level 15 under load.
