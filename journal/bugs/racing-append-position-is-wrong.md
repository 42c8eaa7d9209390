+++
status = "limit"
class = "wrong-data"
issue = "**The file position is wrong after an append** that overlaps another node's change of the size, or a failed node's recovery. An unlock from `SEEK_CUR` then gives `ENOLCK` and frees nothing, even after a seek, unless it is from the start and names all that its owner holds. Hold a lock, or do not rely on the position."
races = ["racing-append-position-is-wrong", "unlock-at-wrong-position-is-refused", "position-counts-dead-nodes-append"]
+++

# The file position is wrong after appends that race

Its finder was not noted when it was listed.

## How it shows

The file position is wrong after an append that overlaps another node's change of the file's size, or that begins while its node is fenced. The bytes are in the right place.
A recovery [counts as such a change](position-counts-failed-append.md#what-stays-a-race), since it settles the dead node's last appends.

## The cause

Two kernels with the same size each start an append there, and only one of the appends can be put there.

## What was tried

[Telling every handle of growth](append-position-is-wrong.md) cured appends that take turns. For the others no reply helps:

- `fuse_direct_write_iter` calls `generic_write_checks`, which sets the position to the kernel's size, before any request is sent. So no lock of ours can be taken first.
- `fuse_direct_io` adds the reply's length to that position. The reply has no other field, and a length greater than the request's gives `EIO`.
- `fuse_dev_do_write` refuses the errors that would restart the call.
- `lseek` with `SEEK_CUR` goes to `generic_file_llseek`, and sends no request that could correct it or fail.

Refusing each append that loses such a race would leave no wrong position, but most appends to a busy log would fail.
For a call through an `io_uring` without `O_DIRECT`, a reply of no bytes [does not restart it either](racing-ring-write-is-in-doubt.md#what-was-tried).

So no reply can cure it. A second reader checked `fuse_direct_write_iter`, `generic_write_checks`, `fuse_direct_io` and `fuse_file_llseek` against the source, and agrees.

**Stopping the caller** was built in ba2d85fe, and taken out again. The daemon detained each thread whose append had raced, and moved a copy of its descriptor before it let go.
Both scripts then passed, in one run. These figures are from a crowded machine, and a build that is not fit for timing:

| | Without | With |
|---|---|---|
| Appends a second to one log, from four nodes | 5,151 and 5,562 | 2,041 and 1,988 |
| Pauses of the daemon that left the appender stopped | 0 of 40 | 6 of 40 |
| That appender, 45 s into a pause | Its calls return | Still stopped |

The supervisor cannot let go of another process's tracee, so a frozen daemon hung ordinary loggers for good. That is worse than this bug.

We then concluded that FUSE has no cure. **That was wrong:** with passthrough, a request does come before the position is chosen. Both cures were built again, on four shared cores.

### Stopping the caller, again

This is 54ed603b, reverted. It is the cheap one, since only an append that has lost a race pays.

| | Without | With |
|---|---|---|
| Wrong positions in 200 racing appends | 188 | 0 |
| The same under a debugger | 194 | 198 |
| Pauses of the daemon that left the appender stopped | 0 of 40 | 7 of 40 |
| That appender, 35 s into a pause | | Still stopped |
| Appends a second to one log from 8 nodes, two runs | 5,241, 5,987 | 3,836, 4,404 |
| Processor time for each, in ms | 0.44, 0.36 | 0.83, 0.74 |
| The same for a task of the main job, on 8 nodes at 100 a second | 20.7, 19.6 | 20.2, 19.9 |

The build is not fit for timing, and 96 nodes were not run.
So it does not stop the main job, but it breaks the promise that a call ends within 30 s. A tracer in a process of its own would mend that, and was not built, because it would still be no cure.
A thread has only one tracer, a ring's worker cannot be stopped, and another thread can read the position before it is moved. And every job would be under `ptrace` at each line that it logs.

### Passthrough and a turn

This is b06853a3, reverted: a prototype apart from the daemon, with no disk, TLS or locks. Writes pass through to a second mount, and `backing_file_write_iter` sends a `GETXATTR` first.
There the node takes the log's turn from its host, and gives the second mount the true size. The append ends the turn.

| Appends a second to one log, on loaded cores | | Wrong positions |
|---|---|---|
| 12 nodes, racing | 94,912 | All |
| 12 nodes, in turns | 15,985 | 0 |
| 96 nodes, in turns, two runs | 8,190 and 3,188 | 0 |

We had expected turns to stop the main job, which needs 2,000. On one machine they do not, though each turn on a farm would add a round trip.

What rules it out is that **the kernel lets no file have a passthrough handle and a cached one at once** (`fuse_file_io_open`). The prototype got `EIO` from `open`, whichever came first.
So a node on which a log is mapped, or read through the cache, could not append to it, and the other way round. The only way round that is to pass every handle of every file through, and to keep all pages in the second mount.
That doubles each open, and needs Linux 6.9, while older kernels are supported.

### Other ideas, by reading

| Idea | Against it |
|---|---|
| Cure only appenders that can see their position | `lseek` sends no request, so nothing says who will. `FOPEN_NONSEEKABLE` makes it give `ESPIPE`, but for the handle's life, and fails Python's rotating logs |
| Hold the position's mutex from a copy of the descriptor, until it is right | A caller with several threads has that mutex during its write, and can take it again ahead of a waiter |
| Hold the inode's lock in the kernel while the turn is elsewhere | No request says that an appender is waiting |

## Beside a node's death

A model that had not written the change checked whether this belongs to the limit. **It does, and it is not new.** A node was killed while it appended to ten logs, and three survivors then appended to each in turn.

| Wrong positions | 0.6.0: the first survivor | The second | Now: the first | The second |
|---|---|---|---|---|
| The dead node was the only writer | 25 of 30 | 17 of 30 | 10 of 60 | 1 of 60 |
| A hot log with readers | 5 of 120 | 0 of 120 | 0 of 120 | 0 of 120 |
| A hot log without | 4 of 120 | 0 of 120 | 0 of 120 | 0 of 120 |

The machine was crowded, and its load changed, so the table shows only that both are wrong at times. Just before [the last fix](append-after-death-fails.md), 3 of the first survivor's 120 were wrong on the hot log with readers, and nothing has cured that.
The third survivor's was always right. So was the first's, in 60 of 60 on logs with one writer, if it began 0.15 s or more after the kill. A node that loses power takes longer to recover.

- **The kernel cannot be given the true size first.** It fixes the position before any request, and nobody knows the size until the dead node's journal is replayed.
- **No order of commit and telling helps**, since a node can die between them. 0.6.0 committed a hot log first, and its positions fell short. Now readers are told first, and theirs go over. Unsynced appends are lost in both.
- **The write cannot be restarted**, [as above](#what-was-tried).
- **Refusing it was built**, by mistake. [It failed a survivor's call](append-after-death-fails.md) in 30 of 30, and one node's death must not do that.

That is no proof that nothing could work. If each telling carried the bytes, and went to every appender before every append, the first survivor could finish or drop the dead node's append to suit its own kernel.
That is a call to each node that has the log open, for each line, and it was not built. So this part of the limit rests on the two fixes that were: refusing, and stopping the caller.

## The verdict

A limit. No cure is complete on the kernels that are supported. Of the two that were built, one hangs programs beside a paused node, and the other refuses to open a file. By reading, GFS2 and NFS give wrong positions too, and CephFS does not.

## The test

[`racing-append-position-is-wrong`](../../tests/bugs/wrong/racing-append-position-is-wrong.py) is expected to fail.
So is [`unlock-at-wrong-position-is-refused`](../../tests/bugs/wrong/unlock-at-wrong-position-is-refused.py): an unlock from that position gives `ENOLCK`, and frees nothing. [Letting it through](unlock-after-append-frees-wrong-bytes.md) was tried, and was worse.
Moving its range by the append's error is left to try, but would be wrong after a seek to that very position.
[`position-counts-dead-nodes-append`](../../tests/bugs/wrong/position-counts-dead-nodes-append.py) shows the case of a death.
