+++
status = "fixed"
+++

# A node was fenced for losing the disk after it had the disk again

## How it showed

In the simulator, a node was cut off from the disk for 4.7 s. It renewed its lease, and 0.4 s later was fenced because it "cannot reach the disk".

## The cause

The masters hear of a renewal only with the next pulse, up to half a second later, and their 6 s ran out in between.

## The fix

A renewal that ends a lapse is reported at once.

## The test

`a_node_that_has_the_disk_again_just_in_time_is_not_fenced` in the simulator. It failed 3 of 30 seeds without the fix, so its six seeds need not show the bug, and none of 200 with it.

## The cost

One more pulse after each lapse.
