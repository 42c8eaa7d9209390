+++
topic = "speed"
about = "every run at full size while the hot path was redesigned, and where a task's time then went"
+++

# The peak, as the hot path was redesigned

96 nodes on 32 cores, offered 2,000 tasks a second. Every build is [guided](a-guided-build.md), and every answer was right. Each row had a machine of its own, whose host had other tenants.

| Commit | What it added | ms a task | p99, ms | Missed |
|---|---|---|---|---|
| 74c9e93b, for 10 s | Commits in one request, spans, cheap searches, fewer notices of growth | 14.5, 14.1, both counted about 15% low | 549, 963 | 0, 0 |
| 8b36a903 | Claims on names, attributes with lookups, joined appends | 12.9, 15.7, 13.5 | 352, 8,836, 1,294 | 0, 2,605, 0 |
| acc94ff6 | Early appends, reserved names, one beat for timers | 15.5, 12.8, 12.9 | 2,268, 474, 363 | 0, 0, 0 |
| A FUSE server that does nothing | | 4.5, 2.3, 2.2 | 28, 14, 7 | 0, 0, 0 |

My counting script died in the first row's third run. Flat out, c27a177c did 1,936, 2,429 and 2,235 tasks a second, and a local disk 4,427, 4,285 and 4,644.

## Where the time goes

For one task, one run each. The first column is at 700 tasks a second, and unguided.

| | 6222ede | 8b36a903 |
|---|---|---|
| FUSE requests | 96 | 74 |
| Packets with data | 116 | 71 |
| Lock requests; calls to hosts | 76; 27 | 17; 15 |
| Write requests to the disk; places written | 18; 18 | 4.0; 12.7 |
| Wakes of the nodes' main threads | 181 | 103 |
| Processor ms: those threads | 12.4 | 8.5 |
| Their other threads | 3.5 | 0.6 |
| The store; the masters | 2.3; 0.8 | 1.8; 0.4 |
| The load itself | 3.0 | 2.3 |

**My wrong guess** was that a wake would get cheaper as the machine filled, since more is batched. It went from 68 µs to 83, even with guidance.
I also expected the last row's changes to show. They cut commits and calls on a small farm, and at full size are lost in the noise.

A profile of 030593cd is still flat, with about 29 µs of our own code for each request or packet. It was taken on a busy machine, where the store's log also nearly stopped for 2 s, and the farm went half idle.
The store writes each short write twice, about 450 MB a second in all, so its disk may be the next limit. Its latency was not recorded.

At acc94ff6, `hotdir` and `append` both stop near 27,000 a second with over a third of the processors idle. So their limit is probably the host's one thread, or its courier. That has not been profiled.

## In turn with the last release

1c6918b0 withholds reserved names for 1 s after a `stat`, where acc94ff6 did for 10. On another machine acc94ff6 had done 2,018, 2,117 and 2,139 tasks a second flat out,
24,526, 26,783 and 24,326 creates, and 27,792, 30,768 and 26,571 appends.

| | 77438c8 | 1c6918b0 |
|---|---|---|
| The peak: tasks/s | 737, 1,074, 987 | 1,990, 2,013, 1,992 |
| The peak: p99, ms | 17,961, 15,493, 15,958 | 618, 255, 295 |
| The peak: ms a task | 41.8, 29.0, 31.6 | 13.1, 12.4, 12.5 |
| Flat out: tasks/s | 1,030, 1,241, 1,230 | 2,494, 2,428, 2,316 |
| `hotdir` | 12,709, 15,425, 15,089 | 40,077, 40,914, 38,281 |
| `append` | 6,221, 9,297, 9,569 | 29,805, 34,309, 32,529 |
| `counter`; `texture`, once, on a busy host | 661; 65,957 | 759; 102,403 |

## After a second round of tuning

8ab47596 has two calls fewer for each publish, TLS in shared buffers, hot code kept together, access control lists and the shared cache. It ran in turn with 8537db94, which is 1c6918b0 and two small fixes.

| | 8537db94 | 8ab47596 |
|---|---|---|
| Time that the host kept the processors waiting, s | **922**, 30, 38 | 16, 91, 125 |
| The peak: tasks/s | 755, 1,996, 1,983 | 2,002, 1,982, 1,978 |
| The peak: p99, ms | 17,961, 460, 549 | 618, 600, 935 |
| The peak: ms a task | 26.7, 12.4, 12.5 | 12.0, 12.1, 12.1 |
| The floor: ms a task | 6.5, 2.6, 2.3 | 2.4, 2.4, 2.5 |
| Flat out: tasks/s | 1,180, 2,141, 2,302 | 2,277, 2,305, 2,254 |
| `hotdir` | 11,599, 39,090, 38,508 | 40,172, 40,847, 38,206 |
| `append` | 8,628, 27,300, 29,230 | 33,955, 33,601, 34,154 |

The first run was starved by its host, and is no baseline. **A task is 3% cheaper, and its p99 is worse in every sound run.** That is not traced. Appends gained a fifth.

I had expected the changes to add up to a fifth, as they did on small farms. The p99 is a queue for processors, above all in the first 4 s, while every cache is cold: with the disk stubbed out it was still 446 to 655 ms.
So tuning has run out. What is left is to change what a task needs: about 14 requests that only check permissions, a tile's trip through its host, and each node's first lock on each texture.

### Kills and streaming

The same two commits, in turn. The kills ran for 15 s instead of 20, which leaves 5 s to catch up instead of 10, so they do not compare with other runs. Every answer was right.
Streaming is `dd` of 4 GiB on two nodes, and the bytes read were not compared.

| | 8537db94 | 8ab47596 |
|---|---|---|
| Time that the host kept the processors waiting, s | 9, 33, 15 | 102, 11, 45 |
| A node killed: longest task, s | 0.9, 10.2, 3.4 | 6.8, 2.6, 9.9 |
| A node killed: tasks missed | 0, 398, 0 | 73, 0, 0 |
| The store killed: longest task, s | 8.3, 13.8, 11.5 | 14.6, 8.6, 14.6 |
| The store killed: tasks missed | 2,007, 6,275, 4,869 | 7,497, 1,991, 4,875 |
| Writing, MB/s | 951, 727, 788 | 875, 1,060, 797 |
| Writing to the plain disk, MB/s | 1,269, 1,804, 1,089 | 1,618, 1,121, 1,819 |
| Reading on the other node, MB/s | 1,196, 1,166, 1,058 | 1,383, 1,380, 1,185 |

I had taken one run's 0.83 s for a killed node as meeting the target of 1.5 s. Five of these six runs miss it. The spread is not traced.
