# One failure has cost other nodes 12.6 s, and 22.5 s on a SAN

**This bug is open.**

## How it shows

One failure has cost other nodes 12.6 s, and 22.5 s on a SAN, at the farm's peak or on busy machines. Allow for that in timeouts.

## The cause

It is not traced. The promise is 10 s. One such case, in the simulator, [has been mended](lossy-link-is-graded-late.md).

The background is in [Checking the SAN from outside](checking-the-san-from-outside.md).

## What was tried

The rest has not been measured again.

## The test

[`failure-costs-over-ten-seconds`](../tests/bugs/stuck/failure-costs-over-ten-seconds.py) is expected to fail, though it may pass by chance. It shows one way to the symptom on four nodes.
With the store's answers 0.15 s late, a call took 0.9 s with no fault, and 14.4 s when the holder of its lock had stopped: 5 s of silence, and 8.4 s to replay 4,000 new directories.
Whether a slow replay also explains the waits at the peak and on the SAN is not known.
