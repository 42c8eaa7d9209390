+++
status = "fixed"
+++

# A healthy node is fenced if its connections are reset for 0.6 s

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

For half a second, a firewall answers all TCP packets for one healthy node with resets. The node is fenced at once, because "its process is gone", and
a program there that holds a lock is killed. The control drops the same packets for four times as long, which costs nothing.
Right: no node is fenced for resets, or for a lost link of under about 4 s (P73), and one that is cut off from most masters has 5 s (P72).

## The cause

`Server::probe` (crates/cluster/src/master/mod.rs) and `Witness::suspicion` (evidence.rs) take one refused connection for a death, without asking the sentry.

## The fix

A master that is refused now asks the member's sentry, by UDP, whether that member lives. If so, the node has its 5 s of silence like any other. No answer counts as a no, as before.
The old question would not do: a sentry leaves once it has said its farewell, which the fencer must hear.

It adds 10 ms to the noticing of a death, or 0.2 s if the sentry is silent.

Still open: [a brief firewall that resets TCP and stops UDP gets a healthy node fenced](rejecting-firewall-fences-node.md).

## The test

[`brief-resets-fence-node`](../../tests/bugs/stuck/brief-resets-fence-node.py) shows it on release 0.5.0.
