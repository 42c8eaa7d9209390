+++
topic = "disk"
about = "how a hard mount keeps its jobs through a reboot of the storage"
+++

# Waiting for the disk

## The problem

A store that was stopped for 40 s killed all four jobs of a trial with `EIO`, after 25 s. A hard NFS mount waits, and studios count on that when they reboot their storage.

## The rule

**On a hard mount, every wait starts afresh for as long as the disk is away.** It is away while the node has no lease from it, or a request has been unanswered for 1.5 s. Three parts keep time.

| Part | What it does meanwhile |
|---|---|
| The member | Moves its *reprieve* to 25 s from now. No wait for a glock or a lease, and no call to `fs`, runs out before that |
| `admission::deadlines` | Renews each request, and forgets the callers' ages, so that the kernel's queues start afresh too |
| The supervisor | Holds calls with no limit, unless one may be keeping a fenced kernel from becoming clean |

The kernel lets no program end while we have one of its requests. So the last two look at each caller four times a second, and fail the calls of those that a signal is ending.
Nothing changes in the protocol, and a soft mount does none of this.

A hard mount has its lease [bridged](a-lease-that-masters-bridge.md) for 900 s. That keeps its caches, and under a watchdog its holders of locks. The cost is that a node which is lost together with every master's address keeps its locks for so long.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Repeat a request that has failed | A failed append or rename may have taken effect |
| No deadline at all | One stuck lock would then hang its callers for good, which the option does not ask for |
| End a wait at any signal, as the kernel's `INTERRUPT` suggests | A timer or a child's end would give `EINTR` to programs that never see it on a disk. And the close of a dying program gets no interrupt |
| Renew only the calls' deadlines | A lock's wait has its own end, and a lock that timed out fails later callers at once |
| **A reprieve for the whole node** | Chosen |

**A wrong guess.** I took each node to notice the outage by itself. But where only flushes hang, a node that waits for another's lock has no flush of its own. 10 of the simulator's first 600 seeds failed, and the one that I traced did so for that reason.
A hard mount now sends a flush once a lock has been awaited for 5 s. One more seed met [the stall of a truncate at a hidden end](bugs/fenced-node-fails-appends.md), since the simulator hides ends at any lapse. Its runs with a lapse leave truncates out.

**Another.** I took deadlines for the only thing that knows how long a call lasts. But a rename's lookup gave up after four freezes of 3 s, which failed 2 of 1,500 seeds. And the mount forgets which names a call may be using once no call can be that old.
That was found by reading, and has no test. Such records now stay until 50 s after an outage (`Gateway::may_have_old_calls`).

## The tests

[`storage-reboot-kills-jobs`](../tests/bugs/stuck/storage-reboot-kills-jobs.py) kills the store for 40 s, and a third node meanwhile. One hard mount is bridged and the other is not. It also passed once with an outage of 600 s, and fails on soft mounts.
In the simulator, `hard-mounts` stalls the disk or its flushes for up to ten minutes under up to 38 programs, and sometimes kills a master too.

The main job ran on 4 hard mounts with 120 processes, through 45 s without the store, once bridged and once not. Neither run had an error or a wrong answer, and the longest tasks took 55 and 57 s.

## What is left

- Before Linux 6.18, a `syncfs` that comes [through the loop device](a-bell-for-sync.md) has a limit of its own, and by reading still fails after 25 s.
- A directory's old name is still forgotten 60 s after a rename, if it is renamed again, though a call that has outwaited the disk may be using it. That is by reading.
- A call that was over 23 s old when the disk went can still fail.
- Only the block store was tried. Ceph and a SAN report their silence in the same way.
