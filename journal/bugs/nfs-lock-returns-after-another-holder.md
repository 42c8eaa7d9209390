+++
status = "fixed"
+++

# An NFS client gets a lock back after another holder has had it

## How it shows

An independent tester of the clients and gateways found it, on release 0.5.0.

An NFSv4 workstation locks a counter through the gateway of docs/gateways.md, and reads it. A program on another node waits for the same lock.
The gateway's daemon is paused until it is fenced. That program gets the lock, adds one, syncs and unlocks. The gateway rejoins and kills Ganesha, which is started again.
The workstation reclaims its lock in the grace period, is told of nothing, and writes its own sum. So both have held the lock at once, every call has succeeded, and a synced change is gone.
The client here sends what Linux's does by itself, since libnfs never reclaims. Linux 6.1's own client, in QEMU, gives the same result.
Right: whoever has lost a lock is killed or gets an error (P30, P47). With CONTROL=1 there is no fault. With RESTART=1 Ganesha is merely restarted, which is enough.

## The cause

`kill_losers` in crates/machine/src/linux/killer.rs ends only Ganesha, and the manual's settings let its clients reclaim. Nothing keeps the other nodes out until they have.

## The fix

The manual's settings have `Graceless = true`, so nothing is reclaimed, and the tests add nothing to them but a folder. They also turn off NFSv3's lock manager, whose protocol cannot fail the reads and writes of a client that has lost a lock.

Keeping the farm out during a grace period would need locks that outlive their node, and a dead gateway would then stop the farm.

## The cost

A restart of Ganesha takes every NFSv4 lock away, and its holder gets an error. A client that locks files must use version 4.

## Since release 0.7.0

[Each file has one writing side](../one-writing-side.md), so the farm cannot take the lock meanwhile. The grace period is back, and a restart takes no lock from a client that reclaims it.

## The test

[`nfs-lock-returns-after-another-holder`](../../tests/bugs/lost/nfs-lock-returns-after-another-holder.py) used to end as soon as a reclaim was refused, which the settings made certain. It now has the farm and a second workstation ask for the lock after a fencing, and fails without the rule, or with `Graceless = true`.
