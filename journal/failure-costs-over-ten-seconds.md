# One failure has cost other nodes 12.6 s, and 22.5 s on a SAN

**This bug is open.**

## How it shows

One failure has cost other nodes 12.6 s, and 22.5 s on a SAN, at the farm's peak or on busy machines. Allow for that in timeouts.

## The cause

It is not traced. The promise is 10 s. In the simulator, a node that lost a quarter of the store's answers was still costing the others a wait 10.3 and 10.5 s after that began, in 2 of 120 seeds of
`so_is_one_that_loses_only_what_the_disk_sends`. Its link had taken over 8 s to be graded as bad, and the waits themselves took under 2.4 s.

The background is in [Checking the SAN from outside](checking-the-san-from-outside.md).

## What was tried

The simulator's rate is the same with a connection for the lease as without. The rest has not been measured again.

## The test

None has been written yet. It needs 96 nodes at the farm's peak, which takes a whole machine for minutes, or a SAN.
