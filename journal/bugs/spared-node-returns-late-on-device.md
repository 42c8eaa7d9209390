+++
status = "open"
class = "hangs"
issue = "**Where only an agent fences the disk, a node needs 6 s to work again after a bad link**, in place of 5. Nothing is lost."
scripts = ["spared-node-returns-late-on-device"]
+++

# A spared node returns late on a device

## How it shows

An independent tester, with the recorder, found it with the seeds 9716479 and 901, on loop devices (`--device 4096`). A node that was fenced for a lossy link worked 5.7 s after the link was mended.
With the seed 902 the machine lost its power first. It worked after 6.3 s, and an `open` on another node took 10.8 s.

In the script the node took 6.0 or 6.1 s, in 4 runs of 4. Fenced by an order, with a good link, it took 4.2 s in 3 of 3.

## The promise

P81: every node works within 5 s of the end of a bad link. Unlike P17 and P72, it has no exception for a SAN.

## The cause

Three waits of 2 s follow one another. The node stays out until its link counts as good. Its proof then ends the agent's run, and `Guard::preempt` (`crates/disk/src/device/guard.rs`) sleeps for `DRAIN`.
`Fencing::advance` (`crates/cluster/src/fencing.rs`) counts the lease from the end of that. Meanwhile `outwait_own_fencing` keeps the node from serving.

## A cure to try

Let a successor's proof end the wait for the lease, as a sentry's farewell does. Or count the lease from the proof or the agent's success, so that it overlaps the drain.
