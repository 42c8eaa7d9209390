+++
topic = "kernel"
+++

# No timeout for a reply that a change has overtaken

**A reply gets a timeout only if nothing that it describes has changed since its request came.** `NameCache::give_name` and `give_attributes` check that, and no timeout is given elsewhere.

## The problem

A change or a recall takes back the timeouts that have been given. An answer that has been read, and is still waiting for something, was each handler's own concern.
The lookup knew of demotes and of directories' renames, but not of a file's. That [lost a synced file](bugs/synced-save-goes-into-deleted-file.md).
By reading, two more waits kept a timeout across a recall: a second pass's look at its caller's stack, and a seek in a file that had just turned hot.

## Options

Only the last was built, so the verdicts are by reasoning.

| Option | Verdict |
|---|---|
| Count each directory's changes in `fs` | Any create would take the timeouts from all lookups beside it. It misses the waits in `mount`, and attributes |
| Look again | The answer is then that the old name has gone. The kernel discards the entry, which has the new name by now, and its open files show as deleted |
| List the requests in progress, and have each change mark them | An insert and a removal for each lookup, and a search for each change |
| A fixed table of the last change, by the hash of a name or an inode | No allocation and no sweep. **Chosen** |

The table has 4,096 rows and takes 32 KiB. A request takes a stamp as it is dispatched. A change of something else, while the request is in progress, takes a name's timeout about once in 2,000 times, which costs one more lookup.

Sizes have no timeout of their own, and pass [their gate](one-gate-for-sizes.md). The one reply that skipped half of it was [an open's](bugs/open-beside-truncate-keeps-old-size.md).

A second model attacked it with racing calls under pauses, and found nothing. It also counted ten small tasks on two nodes, such as publishing by rename, `setxattr` and `stat`, and an open after a truncate. Each had as many requests, lock requests and callbacks as on 0.7.0, to within 0.05. Wakes differed by no more than between two runs of one build.
