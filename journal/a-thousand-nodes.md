# A thousand nodes

The design is for 1,000 nodes, 200,000 lock requests a second and 5 million locks on a master. The question was what
grows with the square of the nodes.

**In short.** A thousand real lock clients did get 200,000 requests a second from three masters of 5 million locks each,
with no conflict and no failure. But the masters were saturated, and the median wait was a quarter of a second. The whole
file system ran on 1,000 nodes only in the simulator, which says nothing of speed.

## What was found and changed

| What grew | How it showed | Change |
|---|---|---|
| Each member copied the whole view for each change, and there were as many changes as members | The first 1,000 clients never all got in: 1,489 views and 1,507 fencings in 100 s | Steps are applied in place, and views are 0.15 ms apart for each member (dadd8c5). A boot and an unmount now take about 70 views. |
| Every member passed every view on to the other masters | A simulated boot sent 127 MB | About 16 do. 79 MB. |
| A master went through every member in every shard for each view, and through its whole table for each member that had gone | By reading | It takes the difference, and makes one pass for all who have gone |
| A joiner read the whole ledger twice | 1,081 MB for a boot | Once, and a little. 573 MB. |
| Every node asked for a dead host's lock 50 times a second | 287,000 messages when 100 nodes died | They watch the view instead (3336b88). 108,000. |
| Pulses and echoes queued behind millions of requests or releases | Busy masters lost their shards, and a client was fenced | A flood counts as a sign of life (88f638f). Only partly cured; see below. |

The first row claims less than it seems to. The machine was busy, and the kernel shares it out by session, so all 1,000
clients had about four cores between them. I took that collapse for the protocol's alone. After the fix they still collapsed
on one or two cores, and 64 to 929 were fenced. In five processes, and so with five shares, they joined in 6 s and nobody
was fenced. The old code was not run that way.

Two suspects were innocent. A texture that everyone has cached costs one callback for each node, and no node greets more
than 128 others.

## Measured

`bench locks --nodes 1000`, with TLS, at 88f638f without link-time optimisation. One run each. Everything ran on 14 cores of a
**machine whose load average was 45 to 65**. All but the last run had `--skew 0.5`.

| Masters | Locks on each | Requests/s | Median, ms | p99, ms | Longest, s | Failed, conflicts, fenced while timed |
|---|---|---|---|---|---|---|
| 3 | 5 million | 200,000 | 254 | 3,343 | 22.7 | 0 |
| 6 | few | 199,800 | 152 | 1,793 | 7.9 | 0 |
| 3 | few | 100,000 | 35 | 160 | 3.6 | 0 |
| 3, and one is killed | 5 million | 50,000 | 162 | 3,783 | **19.0** | 0 |
| 3 | few | 20,000, skew 0.8 | 8 | 1,052 | 3.7 | 0 |

- The clients joined in 4 to 7 s. A master with 5 million locks had 430 to 770 MB.
- After the kill, the survivors had rebuilt 2.5 million locks each in 3.4 s; in two runs on the other cores, 1.6 and 3.6 s. **The wait of
  19 s is over the 10 s that one failure may add.** The run with no failure had 22.7 s, so the failure's own part is not known.
- Those two other runs, at loads of up to 106, had 288 and 226 requests time out, of a million and 750,000.
- When all clients gave back 15 million locks at once, a master still lost its shards for a moment in one run. In another, 237
  clients exited before the masters had read that they were leaving, and were fenced.
- In the run at 100,000/s, 270 connections to the store broke and were made again. It did not recur, and the cause is not known.

## Only simulated

`glockworks-sim scale --nodes N` runs the whole file system through these acts, checks every frame and log line, and ends with fsck.
The figures are from 3336b88, and include one second after each act. Four times the nodes should cost four times as much.

| Act | Messages, 250 nodes | 1,000 nodes | Disk MB, 250 | 1,000 | Virtual seconds, 1,000 |
|---|---|---|---|---|---|
| All boot at once | 82,000 | 382,000 | 45 | **573** | 1.0 |
| Ten idle seconds | 41,000 | 154,000 | 6 | 24 | |
| A texture that all have cached changes, and all read it | 7,300 | 32,000 | 2 | 6 | 0.1 |
| All create in one directory and append to one log | 13,000 | 53,000 | 4 | 13 | 0.1 |
| The same, as a master dies | 11,000 | 45,000 | 3 | 13 | 0.1 |
| A tenth are killed | 24,000 | 108,000 | 13 | **132** | 2.6 |
| A tenth freeze | 25,000 | 131,000 | 13 | **135** | 7.0 |
| All unmount | 11,000 | 31,000 | 35 | **528** | 0.1 |

The frozen take 7 s, not 5. My guess is that a notice saves the lease only if its poster is the one who then fences, and that with many
suspects the masters pair them differently. Two of six seeds at 250 nodes took under 5 s.

## What would give out first

1. **A hot inode's host.** It is one thread, and 96 nodes can already keep it busy. Nothing here measured it with 1,000.
2. **A master's one thread.** With 1,000 connections each message is a system call of its own, and a master was busy all the time at 33,000
   requests a second. More masters help, up to the 64 shards.
3. **One lock that everybody wants, if it is not deferred.** The queue is strictly in order, so a round is 1,000 handoffs. I take that
   to be the longest waits above. Granting all the readers in a queue together might halve it; that was not built.
4. **The ledger**, which is still quadratic: each join, leave and fencing reads all of it, 0.5 MB, or 4 MB with 4 KiB sectors. A boot cost
   the store 5 to 8 s of processor time. The bytes of a boot's views are quadratic too, since everyone must learn of everyone.

A master should have memory for its share after another has died. At the default 2G, two survivors of three were over their
budget, and asked every client to shed locks twice a second.
