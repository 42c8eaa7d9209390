# A call gives `EIO` before its 25 s

**This bug is open.**

## How it shows

A call gives `EIO` before its 25 s in an outage of over 5 s, beside its user's other slow calls, or as a suspended job resumes then. Try again.

## The cause

FUSE does not say when a call began or what a thread is queued for. So a call may be failed for one of the same user that only seems to be behind it, and an outage is given up early if any call seems to be 25 s old.
Once a master has been given up, a request that waits for half a second for anything but the disk fails, since it may be waiting for that master at second hand.

The background is in [Outages and jams](outages-and-jams.md).

## What was tried

Three of its cases are cured.

- Once the masters had been given up, any `fsync` that took half a second gave `EIO`, though it needed only the disk. The time that a call waits for a commit or for file data no longer counts.
  `a_sync_may_wait_for_the_disk_when_the_masters_have_been_given_up` in `crates/sim/tests/scripts/outages.rs` gets `EIO` without this. By reading, any other wait now gets between 0.4 and 0.65 s, in place of 0.5 s.
- [No call is failed for another user's](reader-fails-others-calls.md).
- No walk is failed after 17 s.

Nothing has been tried for the rest.

## The test

The simulator has shown it with `queues` 163 and 71232, which were not traced. The second now deals other faults, and shows [another bug](slow-disk-outlasts-deadline.md). Any change of timing can make a seed pass, and that is no cure. Seed 800322 has the same symptom at e137ff3, but there the write waited its full 25 s. Just before the masters went, the other node had taken a shared lock on the bystander's file,
which no program there had named, so the write did need a master. The cases that are left need a script of the simulator that forces the order of events.
