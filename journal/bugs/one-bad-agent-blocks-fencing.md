+++
status = "fixed"
+++

# A dead node's locks never move if the fence agent fails on one other node

## How it shows

An independent tester of the design found it, on release 0.5.0.

The fence agent fails on one node only, as when that node has lost its route to the power controllers since it mounted. Another node crashes, and
the first is chosen to fence it. It runs its agent again for ever, though two other nodes could fence at once. Their calls on the dead node's files give EIO.
Right: a fencing that one node cannot finish goes to another, so that one dead node cannot freeze the farm (P12, P17, and the sense of P69).

## The cause

`Fencer::insist` (crates/cluster/src/member/power.rs) never gives up, nothing in a pulse shows that, and `assign_recoveries`
(crates/cluster/src/master/judge.rs) replaces only a recoverer that is dead. This loop is not `endure`, so a cure there would miss it.
With CONTROL=1 the agent fails on a node that is not chosen.

## The fix

[A duty is held in turns](../duties-in-turns.md). A node whose agent keeps failing hands the fencing back after 4 s. An agent that hangs is first given its two minutes.

## The test

[`one-bad-agent-blocks-fencing`](../../tests/bugs/stuck/one-bad-agent-blocks-fencing.py) shows it on release 0.5.0.
