+++
status = "fixed"
+++

# A failed node's proof came 20 s late

## How it showed

In one whole run, the audit's `short-defer` and `bad-links-defer` both failed. Other nodes waited for a fenced node's locks until their calls ran out, and got `EIO` and `SIGBUS`.

`bad-links-defer` also said that its victim "was let in again, and fenced 4 times". That pointed at the greeting of a connection, at the shorter silence of masters and at the toll on laggards, and all three guesses were wrong.
The logs show one incarnation, marked dead once. For want of proof its fencing [passed on](../duties-in-turns.md) three times, and each turn preempted the same key. The audit counts preemptions.

## The cause and the fix

Before it gave proof, the node waited for threads that were asleep in the kernel. Of those, [only a seek now counts](../hiding-ends-exactly.md).
[`sleeper-holds-up-proof`](../../tests/bugs/stuck/sleeper-holds-up-proof.py) shows the wait with a truncate. The sleepers of the two runs were not identified.
