+++
status = "open"
class = "hangs"
issue = "**With no fence agent, a node whose recalls hang can hold up other nodes for over 10 s.** Waits of 15 s have been seen, and by reading they can pass 20 s. Allow for that in timeouts."
races = ["hung-daemon-delays-proof"]
+++

# A hung daemon delays its supervisor's proof

## How it shows

An independent tester's soak found it at ed48f36f. The audit stopped a daemon's `notifier` threads for 11.2 s. The node was marked dead after 5 s, but no proof came until the threads ran again, and other nodes waited 13.5 s.
Nothing was lost or stale. It takes one fault. The promise: P17.

    scripts/isolated target/release/audit run any --faults hang-daemon --seed 1418761502 --nodes 3 --seconds 120 --hot-policy defer

| Build, side by side | Hangs | Over the limit | Longest wait |
|---|---|---|---|
| 64a21240 | 8 | 0 | 9.4 s |
| ed48f36f | 8 | 3 | 15.0 s |

So **it is a regression**. The audit also says that the victim was "fenced 2 times". In the soak's logs that is one fencing, which passed to a second node for want of proof.

## The cause

This is from reading and from the logs. No build has tested it.

Since 1c583852, [proof includes the killing of lost locks' holders](cut-off-holder-dies-late.md). A daemon that knows that it is fenced has 15 s to kill them itself (`DAEMONS_TURN`, in `crates/supervisor/src/lib.rs`), and only then does the supervisor search.
The hung daemon's search came 36 ms after its threads ran again. Why five of the eight hangs cost no more than before is not known.

## What was tried

Nothing yet. A shorter turn, or a search by the supervisor as soon as a fencer asks, are the first things to try.

## The test

[`hung-daemon-delays-proof`](../../tests/bugs/hangs/hung-daemon-delays-proof.py) hangs the recalls of a node that holds an `flock`. The other node waited 20 s.
