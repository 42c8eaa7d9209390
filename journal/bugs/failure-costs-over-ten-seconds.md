+++
status = "open"
class = "hangs"
issue = "**One failure has cost other nodes 16.4 s, and 22.5 s on a SAN**, at the farm's peak or on busy machines. Allow for that in timeouts."
races = ["failure-costs-over-ten-seconds"]
+++

# One failure has cost other nodes 16.4 s, and 22.5 s on a SAN

## How it shows

One failure has cost other nodes 16.4 s, and 22.5 s on a SAN, at the farm's peak or on busy machines. Allow for that in timeouts.

In [one run of a6c58a26 at the peak](../timing-0-7.md#through-failures), with a node killed, the longest task took 16.4 s. That counts its time in the backlog, on a busy host, so it is not one call's wait.

## The cause

Those waits are not traced. [Some are planned](../../docs/failures.md#nodes): 18 s for a node that has lost a SAN, the dropping of a large cache, and a fence agent's own time. The promise is 10 s. One such case, in the simulator, [has been mended](lossy-link-is-graded-late.md).

The background is in [Checking the SAN from outside](../checking-the-san-from-outside.md).

## What was tried

A replay now searches the rest of the journal eight reads at a time, and its reading ahead grows faster. In one run of the script each, on a busy machine, the replay then took 7.0 s, and the call 12.5 s.
A trial with 16 times as many blocks in flight gave 6.0 and 12.0 s. It was not kept, since it needs more memory, and on a SAN the lease would queue behind it. The SAN has not been measured again.

One fix is left to try: the survivor could read the journal while it posts the notice, 3 s before the fencing, and afterwards read only what has been added.

## The test

[`failure-costs-over-ten-seconds`](../../tests/bugs/stuck/failure-costs-over-ten-seconds.py) is expected to fail, though it may pass by chance. It shows one way to the symptom on four nodes.
With the store's answers 0.15 s late, a call took 0.9 s with no fault, and 14.4 s when the holder of its lock had stopped: 5 s of silence, and 8.4 s to replay 4,000 new directories.
Whether a slow replay also explains the waits at the peak and on the SAN is not known.
