+++
topic = "proof"
+++

# Auditing separate machines

Until now every process that the audit judged had shared one kernel, one clock and a loopback network, and a power
cut was a flag of the store's. This was done by someone who had not read the file system's code, from the brief and
the user documents. [docs/separate-machines.md](../crates/audit/separate-machines.md) tells how to repeat it.

## One record from many clocks

The judges compare times across nodes, and locks change hands in about a millisecond.

- **Wall clocks with a fixed bound.** They agreed only within tens of milliseconds, which is longer than most holds. Not tried.
- **Causality alone**, by passing counters between clients. It would have needed new clients and new judges, and cannot
  order the daemons' traces. Not tried.
- **Bounds from a witness**, which was chosen. Each machine asks it the time twenty times a second, and `gather` rewrites
  the record so that all doubt favours the product. The judges needed one change: to skip a file lock whose hold is
  shorter than the doubt. In the first run the two bounds were 1.6 to 2.2 ms apart at the median, and 3.9 ms at worst.

The clients shared a counter of tasks through local memory. Apart, they take task numbers from the clock. That also lets
each node work out all that may have been changed without seeing the others' records, and `gather` checks that
everything was in fact read back.

## The machines

Virtual machines with Linux 7.3, whose traffic goes through tunnels, with a round trip of 1 to 2 ms: a store and 6 nodes
of 2 cores each, and 3 masters, 3 etcd members and the witness of 1. The volume was 40 TB, with TLS. The set-up was that of
`docs/deployment.md` without systemd or the package, and with `init` and `certify` run on another machine. Each node ran the
audit's 25 clients, about 9,000 recorded calls a second in all.

A *power cut* kills every program without closing its connections, and drops what was not synced to the machine's data disk.
The kernel keeps running, and no 4 KiB block is torn. A *silent* one also cuts the network first.

## Can it fail?

The product's code was not touched. Bugs were planted by a preloaded library, or in a real record that had passed.

| Planted | Caught as | How soon |
|---|---|---|
| One node's kernel is not sent 1 in 100 recalls | Promise 2, a stale mapping | 1.1 s |
| `flock` does nothing on one node | Promise 1, two holders, and two increments that found one value | Under 1 s |
| A node's daemon and supervisor are both stopped for 34 s | Promise 3 | When the calls returned |
| The store's syncs do nothing just before all power is cut | Promises 2 and 1, and `fsck` | The first reads afterwards |
| They never do anything | The store refuses its own manifest after the cut | |
| In a record: every fence is 1 s later | Promise 4, 586 times | |
| In a record: 1,051 releases of EX are 10 ms later | Promise 1, 637 times | |

The two with the store also show that the power cuts do lose data.

## The runs

Each ended with everything read back, `fsck`, and everything read back again. What each fault may cost was declared
before it ran. Each row is one run.

| Run | Commit | Faults | Calls | Fences | Outcome |
|---|---|---|---|---|---|
| Power cuts | 54da856 | 12 | 2.7 million | 10 | Passed |
| Partitions | 54da856 | 16 | 4.0 million | 11 | Passed |
| Empty machines | 54da856 | 6 | 2.3 million | 13 | Passed |
| Bad links and disks | 54da856 | 11 | 3.5 million | 2 | **Failed**: a slow node |
| The same again | b48a302 | 11 | 3.5 million | 3 | **Failed**: one `EBUSY` |
| Overlapping and worse, with `bounce` | 0c6827b | 9 | 2.6 million | 19 | **Failed**: a slow disk |
| The same again | f6364fd | 9 | 2.6 million | 16 | Passed |
| Some of each, with the slow node and the disk at 100 operations a second | 9678a27 | 12 | 2.8 million | 13 | Passed |

`fsck` was clean after each. None lost anything synced, and none showed two holders of a lock in its traces.

**One failure.** No other node saw an error. Their longest waits, against 0.7 to 1.8 s without a fault:

| | Seconds |
|---|---|
| A node: power cut; silent one; frozen; replaced by an empty machine | 6.2; 5.1; 5.3; 5.8 |
| A node cut off: fully; for 39 s; each one way | 5.4; 6.1; 5.0 and 6.1 |
| A node cut off from: one master; the store; all but the store | 4.3; 8.0; 5.1 |
| A master: power cut; silent one; cut one way; replaced | 0.4; 3.4; 3.3; 4.5 |
| The store: power cut, and started at once | 1.4 |
| etcd: one member's power; all three's; split three ways; a member replaced | 0.6; 0.9; 0.6; 1.9 |

Those are of 54da856. On 9678a27, four failures of a node cost 5.3 to 6.5 s. So the limit of 10 s is met, and the aim of 3 s is not for any loss of a node.

**Several.** The power of all masters, of a node with a master or the store, and of every machine at once; the nodes split in
halves; a third of every role cut off from the rest; most masters on one side and most of etcd on the other. All
passed, with waits of up to 26 s in partitions that lasted as long.

**The store replaced by an empty machine** was checked by hand, with a reader and a writer on each node; one node's output was read. Calls
waited 21 s and then failed. The store would not start without a disk, running nodes refused a blank one, and restarted nodes refused
one that was newly formatted. Nothing was answered from it.

## What failed

Whatever stopped cleanly was handled. All three failures came from something that was slow, which nothing on one machine had been.

1. **A node whose link had 1 s of delay was never fenced.** It renewed each lease late, and kept its locks. Eight calls took
   32 to 41 s, against promise 3, and the healthy nodes had 438 errors. On b48a302 it was fenced after 7 s, and they had none.
2. **A slow disk got healthy nodes fenced**: two with 0.7 s of delay on the store's link, and two with its disk at 20
   operations a second, each for not giving up a lock. They lost changes that were not synced. On f6364fd nobody was fenced.
3. **A truncate gave `EBUSY`** after 4.7 s, with the disk at 100 operations a second. The soak had just found the same.
   The same fault passed on 9678a27, though the rest of that run was not repeated.

## What is still slow

These break none of the four promises, and were held to no more. Times are any node's longest wait, on b48a302 or f6364fd.

| | Seconds | |
|---|---|---|
| One node with 0.2 s of delay; with a quarter of its packets lost | 16; 17 | The first is never fenced |
| One node with 3 s of delay | 21 | Fenced only after 20 s, and healthy nodes waited that long. On 0c6827b it was fenced after 5 s |
| One master with 35% of its packets lost; with 1 s of delay | 11; 6 | Both were 20 on 54da856 |
| Every node with 20 to 40 ms of delay; 2% lost everywhere | 5.8; 2.4 | |
| The disk at 100 operations a second | 21 | 417 calls failed, all on one node, once one of its calls was out of time. One failed on 54da856 |
| The disk at 20, or 0.7 s away | 26 | About 2,500 calls failed in 45 s |

## Not covered

More than 6 nodes, jumps of the wall clock, a full volume, a reboot of the kernel, packets of 1,500 bytes (these were up to 60,000),
and any fault of the timing that a fixed script does not happen to hit: there were under a hundred faults in all.
