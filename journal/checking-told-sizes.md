+++
topic = "proof"
about = "a search for wrong answers in telling readers first, and in a frame's quicker way to hot"
+++

# Checking told sizes

**Two wrong answers were found, both by reading, and both are fixed. No loss was found.** This is a model's check. It had written none of [telling readers first](telling-readers-first.md), [the heating by lookups](the-first-second-of-a-frame.md) or [the queue for a span](waiting-for-a-neighbours-tile.md).

- [At level 15, a reader that opened during a commit missed the append](bugs/late-reader-misses-append-at-level-15.md).
- [A dead host's size reached a later open](bugs/dead-hosts-size-reaches-later-open.md).

**The simulator had never run level 15**, though every farm that upgrades works at it for a while. `Simulation::start_at_level` now does.

## What was run

All of this was before the two fixes, and none of it showed either bug. The random runs ask for no `FIONREAD` or position, and seldom leave a log without readers.

| Where | What | Amount |
|---|---|---|
| Four real nodes | Eight appenders, and eight readers by `sendfile`, mappings, `pread`, `fstat` and `SEEK_END`. Daemons were killed, paused, and cut off one way, or one was killed while another was paused. Each look was compared with the final log, and with every call that had returned before it | 60,000 appends at level 16, and 24,000 at 15. The longest call took 6 s |
| The same | The volume was filled four times | 9,000 appends, of which 584 were refused |
| Four real nodes | Twelve painters made frames and logs with `O_CREAT`, painted colliding tiles, published by rename, and read both from another node. Then fsck | 2,400 tiles under kills and pauses, and 888 at level 15 with no fault |
| The simulator | The new story `followed_logs`, which has the first row's checks, and also stalls flushes and remounts nodes | 436 seeds, a quarter at level 15 |
| The simulator | `growth`, `sizes`, which truncates, and `mounts` | 400, 200 and 60 seeds. At level 15, 200 of `growth` and 40 of `sizes` |

## Wrong guesses

| Guess | Why it is safe |
|---|---|
| A reader lowers a failed size, and its host goes on believing that it has it, so a shorter append is not told | Lowering takes the inode's lock, which ends the deferral and its list of sizes |
| A fill for stores hands out the last page while a failed size is on its way | `Prepare` goes through `locate`, which waits for proposals |
| An old copy of an append enters the tail with a newer one's offset | The newer one is there already, or is durable |

## Not checked

- Nodes of release 0.6.0 itself. Level 15 was run only with this release's code.
- Truncates while nodes fail, on real mounts.
- By reading, a `SEEK_END` gives the kernel's size after the fourth proposal in a row has failed during that one call. No run showed it.
- A host that leaves cleanly within 100 ms of a failed proposal may not take its size back. The next `stat` or read does. This and the last have [since been fixed](bugs/seek-end-counts-failed-appends.md).
