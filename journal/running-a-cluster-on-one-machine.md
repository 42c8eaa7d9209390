+++
topic = "fencing"
+++

# Running a cluster on one machine

Every fault test, and everyone's first try, goes through `up` and `down`. They have to work from any
state that a test can leave: processes killed a moment ago, paused, or stuck behind a mount.

## Telling whether a process is running

A pid file is not enough. The pid may belong to a stranger by now, who must not get our signals; a
container's init may never reap a zombie; and a process that was sent SIGKILL a millisecond ago looks
alive and still has its port. So `run/NAME.id` also keeps the boot id and the start time, and a
process with SIGKILL pending counts as dying: `up` waits for it and starts another.

Two other ways were reasoned about and not built. A lock file held by the process cannot tell dying
from running. Reading `/proc/*/cmdline` takes each process's memory lock, which a renderer stuck in
`munmap` on a dead mount holds for good, so `down` would hang exactly when it is needed. For the same
reason `up` probes mounts from child processes: a thread that waits for FUSE keeps its whole process
from exiting.

A node's supervisor is found by its session. At first it called `setsid`, which would have hidden it
from `down` and lost it the daemon's raised share of the CPUs. It now only leaves the process group.

With 96 nodes, at 28623f9, on 32 cores that were busy with other work (load about 150), one run each:

| | seconds |
|---|---|
| `up`, in a new folder | 2.8 |
| `up`, straight after `kill -9` of every process | 5.0 |
| `up`, straight after `kill -9` of every node | 2.3 |
| `up`, with nothing to do | 0.4 |
| `down` | 0.6 |

## Addresses

Each cluster takes a random block of 4,096 loopback addresses in which nothing listens, and uses fixed
ports. Each process binds its own address before connecting, etcd's clients included, so one firewall
rule cuts off one process. etcd has no such setting for its connections to its peers; those come from
127.0.0.1. Rewriting them would take firewall or routing rules on the user's machine, so we left it.

## An etcd member that lost its data

A member that forgot its votes must not return under its old identity, so `up` removes it and adds a
new one. If most members have lost their data no quorum can form, and `up` starts all of them empty.
That is safe only because the disk's ledger exposes an empty etcd.

## A mistake: formatting again

`format --force` blanked the ledger along with the volume. etcd remembered a later ledger, so every
mount then refused the disk as one that had gone back in time. Walking through docs/deployment.md in
a test found it. `format` now carries the ledger over.

## A dead node's bare mount point

The test that kills a node under `bench render` failed with 16 wrong answers, all "no such shader",
all on the killed node. Its supervisor had freed the mount, as docs/semantics.md says, so those
answers came from the empty folder underneath. At first the benchmark was changed to excuse them
(d7419c3). That has been taken back; see `changes-to-tests.md`.

The hazard was real: a program on a dead node saw an empty folder, not an error, and its
writes went to the local disk. So the supervisor now cuts the connection and leaves the mount, which gives
`ENOTCONN`. It forces an unmount while it holds the mount point open, which needs no `fusectl`. The next
daemon [attaches its mount beneath the dead one](bugs/bare-mount-point.md), so that the folder is never bare.

## Leaving nothing behind

`make test` runs in its own pid, mount and network namespaces (`scripts/isolated`). Cleaning up by
hand cannot cover a test that is killed; this way the kernel does it.

## The allocator stays glibc's

We guessed that mimalloc would help, because glibc returns large buffers to the kernel and faults are
dear in a virtual machine, and shipped it at first. At 28623f9, alternating, three runs each, load 65
to 120:

| | mimalloc | glibc |
|---|---|---|
| 1,200 render tasks on 8 nodes: nodes' CPU, s | 28.4, 29.0, 28.9 | 29.9, 29.1, 30.6 |
| The store's CPU, s | 10.7, 10.7, 9.9 | 9.8, 10.0, 10.5 |
| A node's memory afterwards, MiB | 16, 15, 15 | 8, 8, 8 |
| Streaming 512 MiB: write, MB/s | 535, 520, 519 | 501, 481, 517 |
| Read from another node, MB/s | 244, 241, 248 | 261, 257, 272 |
| A node's peak memory, MiB | 53, 51, 49 | 42, 36, 38 |

A few per cent either way, for 8 to 12 MiB more on every node. We took it out.
