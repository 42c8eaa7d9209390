+++
status = "open"
class = "hangs"
issue = "**After every node has crashed at once, the farm can wait for a machine that its fence agent has already switched off**, for up to the three minutes that machines have to boot. Switch that machine on, and mount."
no_test_yet = "The recorder met it once, with the seed 86684031. A test would need an agent that leaves a machine off, and a fencer that loses its own power."
+++

# The farm waits for a machine that it has switched off

## How it shows

[The recorder](../promise-checks.md#at-a2169451) killed every process of a farm of three nodes with a fence agent. All three joined again, and were switched off in turn, since none could bring proof. Two booted, and node-1 stayed off.

The agent confirmed that 16 s after the crash, and the fencing of node-1's second member ended. That of its first went on, and each new fencer logged `the farm has had a power cut; waiting for this machine to boot`.
The shards did not grant for 90 s, and the other two nodes gave up their start every 25 s. All was well as soon as node-1 joined. It breaks P81.

    tests/promise-check/run GLOCKWORKS 86684031 25 --agent

The recorder had given up by then, so that run has no read-back and no `fsck`.

## The cause

By reading, and not proved. In `member/power.rs` a member that died with the whole farm is awaited until its machine joins, or the time to boot is over.
The list of machines that have been switched off is looked at only before that wait, and belongs to one fencer's turn.

## What was tried

Nothing. The wait is [meant for machines that are booting](late-boot-loses-power.md), and is within the manual's three minutes.
