+++
status = "fixed"
+++

# A daemon that was killed as it stopped could never die

## How it showed

The suite found it. `guest/syncs/6.1` kills a daemon just after an unmount, and `up` then said that what was left of the node would not die. A thread was blocked in `fdatasync` on the loop device.
One build did that in 10 of 11 runs, and an earlier one in none of one. The guest's clock counts instructions, so a build's kill lands at nearly the same place each time. My first guess, a starved host, was wrong.

## The cause

A daemon that stops writes [its bell's](../a-bell-for-sync.md) dirty sector, and no signal ends the wait for that. The thread that answers the write dies with a kill.
The waiting thread shared the daemon's descriptors, so it kept the bell's connection open, and nothing failed the write. Release 0.7.0 has the same code.

That is from the stack and from reading. The supervisor should have aborted the bell, and I did not trace why it had not.

## The fix

The waiting thread first takes a table of descriptors of its own, which has only the loop device. So the bell ends with the last process that could answer it.

A second model read the fix and ran nothing. It found no way for this wait to outlast a kill, but two lesser things: a refused `close_range` or thread skips the sync without a word, and `Rings::start` seems to have the same mistake, since its attaching thread shares the descriptors, and would wait for good if a kill fell between the reading of its request and the answer.

## The cost

One thread at each stop, on kernels before 6.18.

## The test

`guest/syncs/6.1`, but only in a build whose timing meets it.
