+++
status = "fixed"
+++

# An outage of every server kills programs whose locks were never lost

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is the price of [killing an absent node's holders](holder-outlives-absent-node.md), and release 0.5.0 does not have it. The reboot of a farm's only server is enough. P82 says that nothing is lost while the disk answers nobody, and P262 that nobody else is killed.

## The cause

A node cannot tell a cut from the loss of every server.

## What is left to try

Now that [no lock moves without proof](../no-lock-moves-without-proof.md), the kill could be part of the proof, and need no timer.
