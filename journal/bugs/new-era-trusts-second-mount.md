+++
status = "fixed"
+++

# Once etcd has lost its data, a machine's second mount vouches for a first that reads old data

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A farm has a fence agent and lists its machines. One has the volume mounted twice. The first mount's three processes are killed together, and the masters and etcd die.
etcd comes back empty. The second mount joins the new era as clean, so the agent is never run, and a mapping on the first shows old data for good. In the control etcd keeps its data.
Right (P71, P265, P3): the agent has succeeded before another node can write.

## The cause

`power_off_strangers` (crates/cluster/src/member/power.rs) spares a machine with any clean mount, and `Leftovers::inherit` looks only at its own mount point.

## The fix

A node that joins a new era first reads the proof files of its machine's other mounts. If one of its name may still show what it had in another era, it gives no proof.

## The test

[`new-era-trusts-second-mount`](../../tests/bugs/wrong/new-era-trusts-second-mount.py) shows it on release 0.5.0.
