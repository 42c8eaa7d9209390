+++
status = "fixed"
+++

# A machine is switched off after a clean unmount

## How it shows

An independent tester, with the recorder, found it while reading the code for the recorder's unmounts. Two nodes share a loop device, with `fencing = "agent"`. The only master is killed, and is back after 4 s.
Meanwhile one node unmounts. `umount` and the daemon both exit with 0, and the log says `left … seen=false`. The new master marks that member dead, and the agent switches its machine off.

It showed in 3 runs of 3, and in 0 of 3 when the node stayed mounted. On the block store, with three masters killed, the member was marked dead too, but kept its power (1 run).
By reading, a cut of the node's own link for 3 s does the same.

## The promise

P112: `umount` returns when the node has left, so nobody waits for a fencing. P73: no node is fenced for another's failure.

## The cause

`Core::leave` (`crates/cluster/src/member/join.rs`) gives the masters 2.5 s, and then ends well though none has heard it. The free slot in the ledger should spare the machine.
But where the agent stops writes, `power_off_writers` (`member/power.rs`) runs in the step `Preempt`, before the ledger is read.

## The fix

Where only the agent stops writes, a node that leaves *signs off*. Once its handle has seen all its writes out, it opens another, and writes its incarnation in its slot's lease sector, with a number that no renewal has.
The fencer reads that sector before it runs the agent. If it cannot within 3 s, it runs the agent.

| Option | Why not |
|---|---|
| The incarnation in the free record | That is written while a replay for another member, or a renewal, may still be on its way |
| Wait 60 s for a master, and then fail the `umount` | The machine would still lose its power, and each unmount after the servers have stopped would take a minute |

Neither was built.

## The cost

Each leave on such a device opens it once more, registers, and writes one sector.

By reading, `umount` still succeeds if the disk keeps the node from giving up its slot. All its changes are durable by then, but it is fenced.

## The test

[`unmounted-machine-loses-power`](../../tests/bugs/stuck/unmounted-machine-loses-power.py), unchanged.
