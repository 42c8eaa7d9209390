+++
topic = "proof"
+++

# Checking the SAN from outside

The audit runs only on the block store, so nobody but its author had tried the SAN backend, and the default
fencing, `"reservations"`, had never carried a whole cluster. This check was written from `docs/san.md`,
`semantics.md` and `failures.md`, by someone who wrote none of the file system. It needs emulated machines, and is not in the repository.

**The rig.** Seven guests of one emulated processor each, on Linux 6.12: four nodes, and three masters with one etcd.
Six processes on each node make and sync files, append to one log, rewrite two pages that a neighbour reads by `pread` and
by copying from a mapping, store to one shared page, and count under `flock`. Every call is recorded on the host.
Staleness is judged without clocks: a writer notes a version on the host after its sync, and a reader takes that
note before it reads. At the end all is read back, before and after `fsck`.

**The faults**, one at a time: a daemon frozen, killed, or killed and restarted at once; a machine frozen, suspended
(its clock stops, so it wakes believing in its lease), cut off from all but the disk, or powered off; a running node preempted with
`sg_persist`; `glockworks fence`; the array stopped for 10 s. After three of them the victim's machine also writes
to the device directly, which a control shows to work for a member.

| Commit | Device, fencing | Host's load | Faults | Calls | Others' longest wait in a node's failure, s | What failed |
|---|---|---|---|---|---|---|
| 54da856 | tgt, weak | 120 to 200 | 10 | 11,184 | 71 | The copy; `fence` |
| 54da856 | Linux's target, `"reservations"` | 100 to 210 | 10 | 7,903 | 67 | The copy; `fence`; other calls too waited over 10 s |
| 54da856 | The same, with the guests at `nice -10` | 60 to 120 | 10 | 16,796 | 3.5 to 9.1; once 11.9, the copy | `fence` |
| 54da856 | A plain disk, `"agent"` | 60 | 2 | 4,727 | 12.6; 25 while the agent was made to fail | See below |
| cc8efb1 | tgt, weak | 70 to 900 | 10 | 9,659 | 22.5 | Three waits over a limit, see below |
| 7c17cbc | Linux's target, `"reservations"`, at `nice -10` | 8 to 28 | 10 | 21,933 | 4.2 to 7.9 | Nothing |
| 7c17cbc | tgt, weak | 11 to 16 | 10 | 23,559 | 5.0 to 8.1 | Nothing |

The last two runs repeat the seeds of the first two, on a calm host.

**No run lost or doubled anything confirmed, or counted twice; `fsck` was clean each time, and every raw write
from a fenced machine was refused.** One read gave old data: a mapping, on the suspended guest as it woke, which
`failures.md` allows. In the first run one `pread` on the frozen node came back short, and its
length was not recorded. When it happened again it was one current page of two, as a second page failed. With a
failing agent, no journal was replayed and the shared page stood still until the power was off.

## What it found

- **Copying 8 KiB from a mapping took 71 s**, while a healthy node rewrote those two pages. A later copy made 34 faults in 67 s.
  A load that straddles two pages needs both at once, and each was recalled before the other came. The audit loads only
  aligned words. On real processors one such load slept up to 250 times, in 0.36 s. After 98d7179 the most faults in a slow copy were 7.
- **`glockworks fence` failed 3 times of 3**, blaming etcd, because a process's first request takes over 3 s on these guests. Mended in 4257e75.
- **Waits over 10 s come with a starved host**, like the 17 s of [fencing-on-a-san.md](fencing-on-a-san.md). In the one of 22.5 s, the node was
  marked dead after about 8 s, and the fencing took 8.7 s: 2.1 for the preempt, and 6.2 for three steps of disk I/O that
  take under 1 s together on a calmer host. The survivors' own leases lapsed meanwhile. A copy on the frozen machine itself took 31.1 s, 14 of them frozen.
- With `"agent"`, a frozen node cost the others 12.6 s. `failures.md` says to add the agent's time, so the 10 s cannot be counted on there.

## The rig's own mistakes

Two runs are left out: a cut did not take effect, and the stopped script then went on to power off guests of the next run.
In the first run that is listed, times came from the guests' clocks, which stepped when one was suspended, so its errors
cannot be matched to faults. The judge also blamed the errors that calls got while the agent was made to fail, which the documents allow.

Not tried: multipath, NVMe, a restart of the array, a write that is held up inside the array while its node is preempted, and any hardware.
