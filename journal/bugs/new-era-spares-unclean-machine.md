+++
status = "fixed"
+++

# Once etcd has lost its data, a frozen machine that is not listed keeps its power, and reads old data

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A farm names a fence agent, but no list of machines. One machine is frozen. The masters and etcd then die, and etcd comes back empty, so a new era begins.
The agent is never run, the frozen machine's locks move, and when it wakes its mapping shows data from before another node's synced write. In the control etcd keeps its data.
Right (P71, P3, P6, and the brief's fourth promise): the agent has succeeded before another node can write.

## The cause

`power_off_strangers` (crates/cluster/src/member/power.rs) goes only for `agent.machines()`, which is empty without a list.

## The fix

If the agent has no list, [a new era waits for an operator's word](../no-lock-moves-without-proof.md). If it has one, a machine that is not in it may not mount.

Still open: [with no fence agent, a dead machine's locks wait for an operator](locks-wait-for-operator.md).

## The test

[`new-era-spares-unclean-machine`](../../tests/bugs/wrong/new-era-spares-unclean-machine.py) shows it on release 0.5.0. It demanded that the write succeed by itself. It now demands that the write wait, and succeed after the operator's word.
