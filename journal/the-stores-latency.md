+++
topic = "store"
+++

# The store's latency at the peak

**Conclusion.** The store is a small part of the farm's tail. A commit takes 1 to 4 ms there, with a p99 of 8 to 32 ms, and a read 0.04 ms. With no disk at all, the farm's p99 was still over 440 ms.
Three ways of smoothing its writes showed no gain, so only the histograms (4b782354) were kept.

## The problem

Every task waits for commits, the log had [once nearly stopped](a-commit-in-one-request.md), and nobody had recorded the store's latency. We guessed that it was much of the p99. That was wrong.

These runs had 96 nodes at the peak for 20 s, on a 32-core VM with nothing else on it, in builds without guidance. Those keep 24 to 32 cores busy. The store's figures leave out the first 4 s.
A percentile of the store's is the power of two above it. No task had an error or a wrong answer, and only the first run missed any (1,293).

## What there was to gain

Unsafe stubs, on the code of about 4b782354.

| | Commit: mean, ms | p99 | Store's processor for a task, ms | A task's p99, ms |
|---|---|---|---|---|
| As it is | 2.3, 3.5, 2.9 | 16, 32, 16 | 1.85, 1.67, 1.62 | 8,578; 1,791; 1,294 |
| Checkpoints never reach the disk, which stands for writing each byte once | 0.95 | 8 | 1.64 | 907 |
| Nor does the log | 0.25, 0.23 | 2, 2 | 1.71, 1.59 | 446; 655 |
| Always eight event loops | 3.7 | 32 | 1.70 | 5,841 |
| A batch of the log at most each millisecond | 1.6 | 8 | 1.49 | 806 |

No commit took over 128 ms here, or over 256 ms below. The stall of two seconds did not come again, and stays unexplained.

## What was built

A checkpoint syncs a whole file at a time, and the log's batch queues behind that. Each also costs about 1,200 scattered writes, however much it holds.
So 5d4c3d6c sent checkpoints to the disk in loads of 256 KiB, every 80 MiB and not 48. cb62ba1e added the pause between batches. The three ran in turn.
"Stolen" is how long the VM's processors waited for its host during a run.

| | Stolen, s | Commit: mean, ms | p99 | Store's processor, ms | A task's p99, ms |
|---|---|---|---|---|---|
| **As it is** | 4, 35, 37 | 1.1, 2.4, 3.7 | 8, 16, 32 | 1.61, 1.55, 1.61 | 488; 830; 1,739 |
| Small loads, and rarer | 13, 16, 28 | 1.6, 1.3, 2.0 | 16, 8, 16 | 1.63, 1.57, 1.62 | 1,021; 830; 502 |
| And the pause | 2, 10, 51 | 1.2, 1.5, 4.0 | 4, 8, 32 | 1.51, 1.54, 1.52 | 549; 582; 935 |

Latency follows the stolen time, and not the design. So the first table is partly noise too. Fifteen runs of `store_load` on a shared machine told nothing apart either.
Rarer checkpoints also left 192 MB to replay after a kill, which is nearly where commits are held back. The pause saves 0.07 ms of a task's 13, and would slow a few nodes that each wait for their own commits. Both were reverted.

## Processor time, bytes and places

Of the store's 1.6 ms, the loops take 1.3, checkpoints 0.17 and the log 0.1. The cipher has 12% of the samples, wakes 22%, copies 16% and checksums 6%. Nothing else has 2%.
Most of that is for reads, which are 440 kB of a task's 560. The stubs show that writing each byte once would not save much of it, so the disk still gets 460 MB/s. We found no way to halve it.

A task makes 2.6 to 3 commits, to 9.2 to 10.4 places. An output takes three places, and a tile about four, since each record is mirrored and a tile shares pages. So eight would leave one for both logs and all else.

## A restart

The store was killed at the peak, and `up` was run 2 s later.

| Phase | Seconds | With the rarer checkpoints |
|---|---|---|
| `up` starts the store | 0.18 | 0.19 |
| It reads its ring, and replays 38 MB (192 MB) | 0.24 | 0.71 |
| Nodes reconnect, and all cores are busy again | About 0.1 | About 0.1 |
| The backlog | Had not gone by the run's end, 9.5 s later | The same |
| The longest task | 11.2, and 621 missed | 14.6, and 6,678 missed |

During the backlog the store served reads in under 0.1 ms, and commits in 1 to 5. So the outage costs 2.5 s, and the rest is a farm that has no processor to spare.
On 6 to 10 nodes and four shared cores, the longest task took 3.4 to 4.7 s.

The probe script is in 73df257e.
