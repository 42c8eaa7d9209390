+++
status = "fixed"
+++

# A change of owner had three deadlines

## How it showed

In seed 7252 of `files`, a `chown` had not ended after 30 s. It had waited 10 s for its lock in a partition, and then for nodes that could be neither reached nor fenced.

## The cause

The change, its announcement and the last look at the inode are three calls within `fs`. Each took a fresh deadline if its caller had set none. By reading, a real mount always sets one, so only the simulator met this.

## The fix

`set_attributes` finds the deadline once, and all three steps share it. No other operation has more than one step.

## The test

That seed failed without the fix, and passed with it. `a_change_of_owner_and_its_announcement_share_one_deadline` in `crates/sim/tests/scripts/stalls.rs` sets up the same two waits.

## The cost

None.

## Attempts to break it

It was only read, and nothing was found.
