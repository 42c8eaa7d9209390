+++
topic = "fencing"
+++

# Leases from the disk

## The problem

Preempting a key stops a node's writes, but not its reads from its own caches. A lease must, and its
length is added to every wait for a dead node's locks. The aim for that wait is 3 s.

## Choices

These were reasoned, not measured against each other.

- **From the disk, not from etcd or the masters.** A write that began at t and succeeded proves that the key
  was good at t. A lease from etcd would stop the farm whenever etcd has no quorum. One from the masters
  would need a quorum of them, and a rule for when that set changes.
- **A write, not a read.** A read would be cheaper and leaves nothing to flush. But the commonest kind of SAN
  reservation shuts out only writers. The write is not forced: its success is the proof, not its content.
- **2 s, renewed every 0.5 s.** That leaves a second of the 3 for detection and replay, and lets a renewal be
  1.5 s late unnoticed.
- **A lapse pauses the node.** It is never a reason to give up, or a store restart would fence the whole farm.
  Only the disk's refusal, or the view, ends an incarnation.
- **The wait counts from the end of the preempt**, plus 3% for clocks that run at different rates. Counting from the
  last renewal would save a quarter of a second on average, but the survivor cannot know when that was.
- **No wait for a slot that the ledger shows as free.** Its owner never took a lock, or gave them all back.

## What it costs

The lease is nearly all of the stall when a process is killed. It could be skipped when the machine says
that the process is gone, but its supervisor and its kernel's page cache may outlive it, and a firewall
that rejects looks just the same.

Since then, [the masters bridge a lease](a-lease-that-masters-bridge.md) while the disk is away, and [a supervisor's word ends one early](a-killed-nodes-farewell.md).

The lease's clock goes on during suspend to RAM, but the kernel's timeouts do not; docs/failures.md says what follows.
