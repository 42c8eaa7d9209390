+++
topic = "fencing"
about = "the longest call on a healthy node for each kind of failure, against its aim"
+++

# What one failure costs

The main job ran on 16 nodes with 640 processes, at 60 tasks a second. These are quick builds on four cores of a busy machine, with the volume in memory.
Each figure is the longest call on a healthy node in one fault, in seconds. "Before" is one run of 04b9ae2b. "After" has [the shorter silences](shorter-silences.md) and [the toll](what-a-node-costs-others.md), and still had fosters.
A victim is a random node unless it is the log's host, so a low figure can mean that it held little. The mock agent acts at once: add a real controller's time.

| Failure | Before | After | Aim | Verdict |
|---|---|---|---|---|
| A master is frozen | 3.1 | 1.15, 0.81, 0.99 | 1.6 | Met |
| A third of the nodes are frozen | 11.1 | 4.6, 5.8, 5.8 | 7 | Met |
| A node is frozen | | 5.3, 3.1, 5.5 | 5.5 | Met, barely |
| The same, with an agent | | 0.03, 5.0, 1.9 | 5.5 | Met |
| A node is cut off | | 4.5, 4.2, 2.8 | 5.5 | Met |
| The host is frozen, cut off, and frozen, with an agent, `lease = 1` and `node_silence = 2.5` | | 2.6, 3.02, 2.6 | 3 | **The cut misses** by 0.02 |
| A daemon is killed, with an agent | | 0.15, 0.12, 0.03 | 0.4 | Met |
| The host's is | | 0.44, 0.39, 0.35 | 0.4 | **One misses** |
| The host has 30 ms of delay each way | 7.0 | 1.5, 1.7, 1.7 | 3, once | Met. Tasks over 1 s fell from 98% to between 8 and 16% |
| The host keeps pausing for 3 s | 3.5, for as long as it lasts | 5.1, 5.4, 6.5 | 3, once | **Missed** |
| Another node does | | 3.5, 5.1, 5.1 | 3, once | **Missed** |
| A machine and its controller are off | | Not run. These runs had no watchdog | 15 | |
| etcd's quorum and a master are lost | | Not run, since nothing here changes it | 2 | |

No run had a wrong answer, a healthy node fenced, or an unclean `fsck`. One `msync` on a healthy node gave `EIO` in these runs, and one in an earlier run. Each followed a fencing, and was not traced. The recorder has since met one, which was [the dead node's writable page](bugs/dead-mapper-fails-others-sync.md).

## The stuttering node

Moving its hosting does not help in this job, where every node has frames' pages and directories' locks. It is fenced as its second or third pause ends, 6.5 or 10 s in.
It has then just renewed its lease, so 2 s follow the pause. That makes the longest call longer than before, though the stalls then end.

Its next incarnation had joined 0.1 s after it was marked dead. To take that as the end of the old lease would save the 2 s. It changes when a lock may move, and was not tried.

## Overload

96 nodes and 1,536 processes ran for 45 s on four cores, offered thirty times what they could do, and a task took up to 55 s. No node was marked or fenced, no shard moved, and no call failed. That is one run, and it was not repeated on 32 cores.

## The overnight hangs that stay open

| Bug | Why it was left |
|---|---|
| [Stores under a snapshot](bugs/stores-under-snapshot-stop-node.md) | Stores that were accepted and have no room must wait or be lost. To charge them at the fault would give `SIGBUS` to a reader with a writable mapping, which breaks P53 |
| [An unreadable block in a replay](bugs/unreadable-block-stops-replay.md) | To log only inodes whole would be cheap, and would pass the script, but would leave the bug for every block of a tree |
| [A crowded farm](bugs/crowded-farm-stays-jammed.md) | Its only test takes a whole machine for 13 minutes, and was not run |

Nothing was built for these.
