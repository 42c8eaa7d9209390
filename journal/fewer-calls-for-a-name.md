+++
topic = "speed"
+++

# Fewer calls for a name in a hot directory

**Conclusion.** A lookup reserves a free name, so a create is one call and a publish four. A name is asked for only once. A directory's only changer becomes its host.

## The problem

With [claims](claims-on-names.md) a publish waited for no commit, but still made five calls, and a create two. The host's one thread spent about 60 µs on each create, on 12 nodes with little to batch.
A profile was flat, apart from sending and waking. So the number of calls was what to cut.

## The lookup before a create

The kernel looks a name up before it makes it, and the request does not say that a create follows.

| Option | Verdict |
|---|---|
| Answer "no such name" unasked, if the caller seems to be creating | An imitation gained 3 ± 5% of a task, and its first form gave a false `ENOENT`. A caller who may not write the directory would also get `EACCES` for `EEXIST` |
| Give each node a range of hashes | A name would be its maker's once in 96 times. Reasoned |
| The lookup claims the name, and the create tells the host without waiting | It saves the wait, and not the host's work. Reasoned |
| The lookup claims the name, and the create tells nobody | **Chosen.** A wrong guess costs time, and never an answer |

The catch is the directory's times, since the host does not know whether a reservation was used. So a `stat` of the directory, or a change of its dates, recalls the senders that have reservations,
and the host then grants none for a second (at first 10). A directory that is watched thus goes on as before, and one that is not pays a round of recalls for a rare `stat`. Each such intent carries the time of its create.

That works only if checks of permissions never ask for exact times. They did, once a second on each node, and now send `Outline` instead.

A rename could use its lookup's reservation too, which would make a publish three calls. But its host would then not know of the rename, and could not complete it for a sender that died. I kept the call.

## The name of a frame

A node may keep a hot directory's name for as long as it has the named inode's lock. But at a first lookup the name comes before the lock, and could change between. So each node asked twice for each frame and each log.
An inode now has a flag that says that it has never lost a name, and any name that was ever found for it must then still stand.

A host can complete a dead sender's rename without that flag being cleared. So the flag counts only if nobody has died or left since the lookup began. A script fails without that condition.

## Deleting beside listers

A lone node that deletes from a directory which others list made a call for each lookup and each unlink. After 128 claims in a row it now becomes the host, unless another node has a claim that it would have to wait for.

## Smaller things

| Change | Why |
|---|---|
| A node that makes many files fetches up to 64 inodes' locks at once, not 8 | The masters had 9% of the samples of `hotdir`, since each batch woke all three |
| A sender keeps the hashes of its undelivered names | Searching its intents for each lookup was 3% of a node's samples |
| The reaper waits 2 s, not half a second, during a steady trickle of deletions | Its rounds were about 0.3 commits a task, by a count of commits by their contents |

## What was measured

All on 4 cores of a machine at a load of over 100, with release builds, so the counts are better than the times. Each figure is one run. The later builds also have other changes to the store and the mount,
and I did not time these changes one at a time.

| | 6222ede | With claims (21eccb9c) | And these changes |
|---|---|---|---|
| A publish alone, on 6 nodes at 21 a second each: calls that the host took, for each publish of another node | 5.3 | 5.4 | 4.4 |
| The same: write requests to the disk, leases included | 14.4 | 1.9 | 1.4 |
| The same: places written | 14.4 | 6.0 | 3.9 |
| `hotdir` on 12 nodes, creates/s. The first and last columns ran in turn | 1,727; 2,125 | 4,870, when 6222ede did 3,022 | 9,889; 6,804 |
| The same: calls for each create | 1.87; 1.81 | 1.67 | 0.95; 1.76 |
| Unlinks/s of 10,000 files, alone | 5,263 | 4,591 | 5,046; 5,522 |
| Beside two nodes that list without a pause | 331 | 1,883 | 2,496; 2,426 |
| Beside two that also look each name up | 379 | 1,979 | 2,002; 2,005 |

The saved call is the reservation's. I put the last fall in writes down to the reaper's pause. With the host's daemon killed under that load, no other node's publish took over 0.19 s, and no name was missing.

## What is left

- **Deleting beside listers is 2.0 to 2.8 times slower than alone**, and should be within 1.5. I did not profile it. The deleter's thread now serves the listings, and each listing makes it commit. With lookups, each unlink also takes its inode's lock back from the listers.
- **The second run of `hotdir` got almost no reservations.** It seems that a node's first check of the new directory, before it has an outline, asks for exact times.
  With reservations withheld for only 1 s, 4 of 10 traced runs lost about a second of them, and the rest none. But 3 of 6 untraced runs still made two calls for each create, which I did not explain.
- One thread still takes every create of a directory.
