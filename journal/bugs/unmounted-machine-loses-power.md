+++
status = "open"
class = "hangs"
issue = "**A machine that unmounts while it reaches no master is fenced afterwards**, and where only an agent fences the disk, it is switched off. Unmount only while `status` shows a master."
scripts = ["unmounted-machine-loses-power"]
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

## A cure to try

Have a node that leaves write its own incarnation into the free record, and read that before the agent is run. Its last writes must have ended by then.
Or have it wait for a master for the whole of `FAREWELL_PATIENCE`, and fail the `umount` if none has heard.
`Member::leave` returns nothing, so by reading `umount` also succeeds when `vacate` has failed and the node has given up.
