+++
topic = "fencing"
about = "what was measured, what only simulated, and what gives out first"
+++

# A thousand nodes

The design is for 1,000 nodes, 200,000 lock requests a second and 5 million locks on a master. The question was what
grows with the square of the nodes.

**In short.** On separate virtual machines, a thousand real lock clients get 200,000 requests a second from three masters of
5 million locks each, with no conflict and no failure. Three are too few for that: the median wait is 20 to 30 ms, and the longest 2 to 5 s.
Killing one at 50,000 a second costs a wait of about 3 s. The whole file system has run on [1,000 real mounts](#a-thousand-real-mounts) of one machine.

## What was found and changed

| What grew | How it showed | Change |
|---|---|---|
| Each member copied the whole view for each change, and there were as many changes as members | The first 1,000 clients never all got in: 1,489 views and 1,507 fencings in 100 s | Steps are applied in place, and views are 0.15 ms apart for each member (dadd8c5). A boot and an unmount now take about 70 views. |
| Every member passed every view on to the other masters | A simulated boot sent 127 MB | About 16 do. 79 MB. |
| A master went through every member in every shard for each view, and through its whole table for each member that had gone | By reading | It takes the difference, and makes one pass for all who have gone |
| A joiner read the whole ledger twice | 1,081 MB for a boot | Once, and a little. 573 MB. |
| Every node asked for a dead host's lock 50 times a second | 287,000 messages when 100 nodes died | They watch the view instead (3336b88). 108,000. |
| Pulses and echoes queued behind millions of requests or releases | Busy masters lost their shards, and a client was fenced | A flood counts as a sign of life (88f638f). Only partly cured, until the changes below. |
| A member waited 2.5 s to be seen out, and its wish to leave was behind all its releases | About a quarter of the clients ended with the wish unread, and were fenced | Masters answer the wish, and the member waits for that (b48a302) |
| Each join, leave and fencing read the whole ledger | 573 MB for a boot, 528 MB for an unmount | [The elder reads it for all](when-etcd-forgets.md#one-reading-for-a-crowd) (b4b936a). 36 and 5 MB. |

The first row claims less than it seems to. The machine was busy, and the kernel shares it out by session, so all 1,000
clients had about four cores between them. I took that collapse for the protocol's alone. After the fix they still collapsed
on one or two cores, and 64 to 929 were fenced. In five processes, and so with five shares, they joined in 6 s and nobody
was fenced. The old code was not run that way.

Two suspects were innocent. A texture that everyone has cached costs one callback for each node, and no node greets more
than 128 others.

## First measured, on a crowded machine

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
  19 s is over the 10 s that one failure may add.** The run with no failure had 22.7 s. The next section explains both.
- Those two other runs, at loads of up to 106, had 288 and 226 requests time out, of a million and 750,000.
- When all clients gave back 15 million locks at once, a master still lost its shards for a moment in one run. In another, 237
  clients exited before the masters had read that they were leaving, and were fenced.
- In the run at 100,000/s, 270 connections to the store broke and were made again. It did not recur, and the cause is not known.

## Whose the waits were

**The longest were the benchmark's.** I blamed the queue for the most popular lock, until a run with a median of 1 ms had a longest wait of
5.9 s. A client that had finished gave back its 15,000 locks at once, on a thread that it shared with 124 others, and those that still had
a request out counted the time. Now nobody leaves until all have finished (07fc7be). With the *old* masters, that alone took the longest wait
from 2.9 to 8.1 s down to 0.11 to 0.18 s. So nothing here measures what a mass unmount costs the nodes that stay.

**The median of 254 ms was mostly starved cores.** With 8 cores to themselves, the old master and its clients gave 12 to 56 ms at the same
67,000 requests a second. **That rest was the master's**, whose thread was busy all the time. In its profile:

| Share | What | Change (a4811fa) |
|---|---|---|
| 43% | The kernel: two reads and a write for a request | Writes go by the courier, on a second thread |
| 10% | Finding the member, in a tree for each shard and another for the connections | Hash tables |
| 9% | Finding the lock, which misses the cache | None |
| 40% of a rebuild | Fresh pages, and moving tables as they doubled | 48 bytes an entry in place of 64, and a new shard starts as large as its neighbours |

One run of each, with the mended benchmark, gave these medians:

| Requests/s to one master | Before | New tables | And the courier |
|---|---|---|---|
| 33,000 | 7.6 ms | 2.1 ms | 0.26 ms |
| 67,000 | 11.6 ms | 11.6 ms | 0.42 ms |

That was the machine's best hour, and 67,000 is at the edge: in the runs below the thread is saturated again. The courier buys time with
processor. A master used 12.5 s of it in those 8 s, against 7.9. In the main job, on 48 nodes and 8 cores, the masters used 7 to 14% more
with it than without, which is under 1% of the machine. The rate was 279, 288 and 297 tasks a second with it, and 270, 285 and 318 without.

Huge pages showed no gain, and were dropped. The lock client's profile is flat, with none of our functions over 2%, and it was left alone.
Two things were reasoned about and not built. Holding a release back for the next request would save a third of the system calls, but
others' tries would be refused meanwhile. Granting all the readers in a queue together would give up its strict order.

## Measured again

54da856 against b48a302, in turn, three runs each, with TLS, `--skew 0.5`, and no link-time optimisation. No run had a conflict or a failed
request. The virtual machines shared their hosts with strangers, and the same run could be several times slower an hour later.

**Separate machines**, over a tunnel that uses their own cores: three masters with 4 cores each, four machines of 6 cores with 200 clients
each, and one with the store, etcd and 200 clients that hold 5 million locks on each master. Each figure is the worst of the four machines'.
They start and end a moment apart, so their waits include each other's joins and leaves, and each judges only its own clients for conflicts.

| | Before | After |
|---|---|---|
| 200,000/s: median, ms | 32, 32, 25 | 19, 21, 31 |
| p99, ms | 2,252, 1,637, 1,647 | 270, 776, 1,260 |
| Longest, s | 8.1, 5.6, 5.1 | 1.9, 2.2, 5.3 |
| 50,000/s, and a master is killed: longest, s | 5.1, 4.0, 4.1 | 2.9, **3.3**, 2.7 |
| The slower survivor's rebuild, s | 4.2, 3.5, 3.6 | 2.7, 2.9, 2.3 |
| Runs in which a master lost its shards as the 15 million locks came back (watched for about 10 s) | 3 | 0 |

**One machine of 8 cores**, with everything on it, and all 1,000 clients holding locks. "Before" has the benchmark's own flaw in it.

| | Before | After |
|---|---|---|
| One master, 67,000/s: median, ms | 38, 30, 56 | 19, 35, 33 |
| Longest, s | 9.0, 7.4, 10.9 | 0.25, 0.68, 0.35 |
| Its memory, MB | 617, 619, 605 | 492, 486, 488 |
| Three, at 50,000/s, and one is killed: longest, s | 7.4, 20.5, 23.9 | 2.5, **5.1, 5.4** |
| The slower survivor's rebuild, s | 2.1, 2.6, 4.9 | 1.8, 1.4, 1.7 |
| Clients fenced as all left | 239, 331, 177 | 0, 0, 0 |

The aim for a master's death is 3 s, and the limit 10. Two more such runs of the new code fell in an hour when the host took about a third of
the cores' time. Their longest waits were 9.0 and 7.6 s, nothing timed out, and no living master lost its shards. But **21 and 33 clients were fenced
as all left**. Leaving took 26 s there, which is longer than the benchmark waits for it; I did not trace it further. A member also stopped
waiting for the masters after 20 s, which a test with one member and a narrow link has since shown to get it fenced. It now waits for a minute
while they are in touch, and the benchmark waits for it. In two later runs with a thousand, nobody was fenced: with 3 million locks on 4 cores,
and with 15 million on 3, on a machine that was busy with other work. How long the leaving took was not measured.

## Only simulated

`glockworks-sim scale --nodes N` runs the whole file system through these acts, checks every frame and log line, and ends with fsck.
The figures are from b48a302, and include one second after each act. Four times the nodes should cost four times as much.

| Act | Messages, 250 nodes | 1,000 nodes | Disk MB, 250 | 1,000 | Virtual seconds, 1,000 |
|---|---|---|---|---|---|
| All boot at once | 82,000 | 363,000 | 9 | 36 | 0.9 |
| Ten idle seconds | 41,000 | 169,000 | 6 | 24 | |
| A texture that all have cached changes, and all read it | 7,300 | 31,000 | 2 | 6 | 0.1 |
| All create in one directory and append to one log | 12,000 | 48,000 | 4 | 12 | 0.1 |
| The same, as a master dies | 11,000 | 46,000 | 3 | 13 | 0.2 |
| A tenth are killed | 23,000 | 94,000 | 8 | 28 | 2.7 |
| A tenth freeze | 24,000 | 133,000 | 7 | 34 | 7.1 |
| All unmount | 12,000 | 34,000 | 3 | 5 | 0.1 |

The frozen take 7 s, not 5. My guess is that a notice saves the lease only if its poster is the one who then fences, and that with many
suspects the masters pair them differently. Two of six seeds at 250 nodes took under 5 s.

## A thousand real mounts

One machine of 32 cores, with the volume in memory, and unguided builds of 0ff394b5 without and with the shared cache, which is not used there. One run of each. They came up in 9 s.
The figures are milliseconds of processor above idle, for the same total rate.

| | 96 nodes | 1,000 nodes | Ratio | The aim |
|---|---|---|---|---|
| A render task, at 300/s | 17.3, 18.1 | 34.3, 32.5 | 1.9 | 1.5 |
| A create, at 2,000/s | 0.89, 0.94 | 2.34, 2.42 | 2.6 | 1.5 |
| An append, at 2,000/s | 0.49, 0.57 | 1.12, 1.19 | 2.2 | 1.5 |

**That misses the aim.** But each of a thousand nodes then has a tenth of the work, and so commits alone and finds its caches cold. 96 nodes that were given as little each cost as much:
25 and 37 ms for a task, and on another and busier machine 2.6 for a create and 1.8 for an append, without the load's own share. So we found nothing that grows with the farm.

A quarter of the daemons were killed at once under the render load. All had left the view after 3.3 s, the longest task took 4.0 and 3.2 s, and nobody else was fenced.

The first of those runs counted seven wrong answers, whose text was not kept. Four such kills on 160 nodes gave 20. Each was a rename or a line that a killed node had not synced, and the synced file was there under its old name.
The load's judge excuses that only for a process that then meets an error, and at so low a rate many have no later task.

Nine more such kills, of 3afcd8d6 on 96 to 200 nodes, kept every text. The hosts of the output directory and of the log were both victims in six, one of them in two, and neither in one.
A stricter judge then looked at all 53,610 finished tasks, with no excuse for a process that had failed.

| What was undone | In all | The load's wrong answers | The oldest, s before the kill |
|---|---|---|---|
| A rename | 101 | 30, two for each | 0.9 |
| An unlink | 50 | 5 | 0.5 |
| A line in a frame's log | 3 | 1 | 0.1 |

**None breaks [a promise](../docs/semantics.md#after-a-crash).** Each was a killed node's own, and unsynced. No rename was lost in the two runs whose directory kept its host, nor any whose new name another node had opened.
Each of those files was whole under its old name. None of 172,000 lines that were read meanwhile was undone or moved for another node, and `fsck` passed the three volumes that it was given.
The first seven cannot be judged, but these runs counted 0 to 7 each.

My first try got `ENOSPC` on an empty volume. The store leaves room for each node's journal, which is 32 GB for a thousand, and that machine's disk had less.

## What would give out first

1. **A hot inode's host.** It is one thread, and 96 nodes can already keep it busy. Nothing here measured it with 1,000.
2. **A master's one thread.** With 1,000 connections each message is a system call of its own. It keeps up at 33,000 requests a second,
   and at 67,000 mostly does not: it still answers them all, in batches, after 20 to 35 ms. For 200,000 we would run six, which was not measured.
3. **One lock that everybody wants, if it is not deferred.** The queue is strictly in order, and each handoff waits for one turn of the
   master. A saturated one manages only a few dozen a second. That may be the 2 to 5 s above; I did not confirm it.
4. **The bytes of a boot's views**, which are quadratic, since everyone must learn of everyone: 6 MB for 250 nodes, and 79 for 1,000.
   And nodes that start before there is an elder still read the whole ledger once, unless the volume is new.

A master should have memory for its share after another has died. At the default 2G, two survivors of three were over their
budget, and asked every client to shed locks twice a second.
