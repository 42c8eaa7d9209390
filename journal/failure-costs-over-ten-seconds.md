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

None has been written yet. It needs 96 nodes at the farm's peak, which takes a whole machine for minutes, or a SAN.
