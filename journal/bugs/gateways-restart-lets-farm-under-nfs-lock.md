+++
status = "open"
class = "two-holders"
issue = "**While an NFS gateway restarts, the farm can get a shared lock on a file that a workstation has locked,** and read half of its change. Have workstations close their databases before a restart."
scripts = ["gateways-restart-lets-farm-under-nfs-lock"]
+++

# A gateway's restart lets the farm in under an NFS lock

A model found it as an independent tester of the gateways, on release 0.7.0.

## How it shows

A workstation holds an exclusive lock by NFS 4, halfway through a change. The gateway is restarted. A job on the farm is granted a shared lock and reads the half-made change. The workstation takes its lock back, and is told of nothing. No write is lost, since the farm cannot write there.

## The cause

The server's record locks end with its process, and only Ganesha knows of the grace period.

## What was tried

| Option | Result |
|---|---|
| No grace period (957a80a8, reverted by 723739c7) | The reclaim is refused, with `NFS4ERR_NO_GRACE`. But `nfs-lock-returns-after-another-holder` then shows: a second workstation is granted the exclusive lock before the first has heard of its loss. That trades a torn read for two writers. The job is still let in, and the change is now never finished |
| A mark on the volume for each lock, which the farm's locks wait for | Built in an earlier attempt, whose commits were lost. Testers then found that marks were left behind, that a lapsed lock came back, and that a lock failed at a limit. A `SIGTERM` to Ganesha still freed the locks |
| The farm's locks wait whenever the gateway is away or in its grace period | Reasoned only. It needs no mark, but each restart would fail every HDF5 reader of a published file for up to 90 s, and a stopped gateway would for good |
| The two sides' locks never meet | Reasoned only. The farm could then read half a change with no fault at all |

What is left to try is one flag in the inode, which needs no room: set before an exclusive lock is answered, and cleared at the client's unlock. The farm's locks would wait while it is set, unless the gateway is past its grace period.
The node must then tell a client's unlock from those of a server that is ending, and learn when the grace period is over.

## The test

[`gateways-restart-lets-farm-under-nfs-lock`](../../tests/bugs/lost/gateways-restart-lets-farm-under-nfs-lock.py) is expected to fail.
