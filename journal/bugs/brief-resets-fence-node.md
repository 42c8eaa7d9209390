+++
status = "open"
class = "hangs"
issue = "**A healthy node is fenced if its connections are reset for 0.6 s**."
scripts = ["brief-resets-fence-node"]
+++

# A healthy node is fenced if its connections are reset for 0.6 s

## How it shows

An independent tester of membership and fencing found it, on release 0.5.0.

For half a second, a firewall answers all TCP packets for one healthy node with resets. The node is fenced at once, because "its process is gone", and
a program there that holds a lock is killed. The control drops the same packets for four times as long, which costs nothing.
Right: no node is fenced for resets, or for a lost link of under about 4 s (P73), and one that is cut off from most masters has 5 s (P72).

## The cause

By reading: `Server::probe` (crates/cluster/src/master/mod.rs) and `Witness::suspicion` (evidence.rs) take one refused connection for a death, without asking the sentry.

## What was tried

Nothing yet.

## The test

[`brief-resets-fence-node`](../../tests/bugs/stuck/brief-resets-fence-node.py) is expected to fail.
