# A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device

**This bug is open.**

## How it shows

A user can delay the start of a supervisor or an undertaker, or the reopening of a SAN device, by holding the lock of `/proc` itself. No way round is known.

## The cause

Those go through `/proc/self` of the shared `/proc`. This is by reading.

The background is in [A user could lock a folder of `/proc`, and the daemon waited for it](proc-read-stops-daemon.md).

## What was tried

Every look at a caller now goes through a private procfs; these do not yet.

## The test

None has been written yet. A user must hold that lock just as the process starts.
