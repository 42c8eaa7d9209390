+++
topic = "speed"
about = "rustls works in buffers that a thread's connections share; records of our own gained 2.5% more, and were left"
+++

# TLS records in shared buffers

**The problem.** A task is about 65 packets. Through `tokio-rustls`, each went through buffers of its connection's own, which are always cold. Long replies were taken 4 KiB at a time,
into a buffer that was grown, zeroed and shrunk again. A profile gave all that 7% of a node's loop, and more of a master.

[Records of our own](the-path-of-a-byte.md) have since replaced rustls's.

**Chosen.** `net::secured` reads and writes in buffers that it borrows from its thread, and gives them back once they are empty. rustls seals and opens each record there, through its unbuffered interface.
An idle connection to the store no longer holds 128 KiB.

## The options

Unguided builds ran `render` side by side on the same four cores, each on 6 nodes of its own. Figures are processor ms a task, for three runs. Compare only within one block.

| | Everything | Nodes' loops | Store | Masters |
|---|---|---|---|---|
| `tokio-rustls` | 12.1, 15.2, 13.6 | 7.40, 9.35, 8.41 | 1.86, 2.40, 2.07 | 0.46, 0.57, 0.51 |
| Records of our own, with rustls's keys (046aee89) | 11.4, 14.0, 12.9 | 6.90, 8.59, 7.91 | 1.72, 2.21, 1.94 | 0.41, 0.48, 0.47 |
| | | | | |
| Records of our own | 11.9, 12.3, 10.5 | 6.85, 7.14, 6.01 | 1.95, 2.20, 1.78 | 0.54, 0.57, 0.48 |
| A trial of rustls's unbuffered records (4a3877c3) | 12.2, 12.8, 10.4 | 7.04, 7.40, 6.13 | 2.07, 2.34, 1.66 | 0.59, 0.62, 0.52 |

So our own records save about 6%, and the library over half of that. The rest does not pay for owning nonces, alerts and changes of key. The trial read the bytes where rustls happens to
decrypt them. That is not promised, so what ships (66bf3c4a) makes one more copy. In two runs it took 14.1 and 12.2 ms in all, between 15.2 and 12.9 for the first row and 13.6 and 12.2 for our own records.
Those two builds also had [a shorter dispatcher](a-cheaper-wake.md).

**My wrong guess**, like [two](an-event-loop-of-our-own.md) [before](a-guided-build.md) it, was that the profile showed the whole cost, and that 3 or 4% was the most to gain.
Presumably the cold buffers also pushed other things out of the caches.

The first pair also differs by the split of `fs` into layers. Two more runs of the second pair were overloaded by a test that ran beside them, and are left out. They had the same order, with wider gaps.

## What it cost

Long writes at first went by `sendto`. Fault tests that hold a tool's `sendmsg` then reached no verdict, so several records go by that call again.

A stream's receiving thread costs the same as before on the development machine: 0.42 and 0.43 ms for a MiB, against 0.42 and 0.44. On a machine without AVX-512, receiving rose from 0.85 to 1.25 ms
between two commits on either side of this change. That has not been traced. The next thing to try is to open a long payload's records straight into its reader's memory.
