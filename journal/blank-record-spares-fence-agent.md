# A frozen machine is not powered off, and shows old pages when it wakes

**This bug is open.**

## How it shows

A frozen machine is not powered off, and shows old pages when it wakes, if its record in the ledger reads as zeros. Use a disk that checks its own data.

## The cause

Where the disk can fence, a blank record is taken to mean that the fence agent is not needed. This is by reading.

The background is in [A blank record in the ledger skipped a replay](blank-ledger-skips-replay.md).

## What was tried

Its journal is now replayed all the same. Nothing has been tried for the agent.

## The test

None has been written yet. It needs the rig of `blank-ledger-skips-replay`, with a fence agent.
