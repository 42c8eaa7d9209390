+++
status = "fixed"
+++

# A node that unmounted while flushes stalled was fenced

## How it showed

When the simulator [judged fencings under overlapping faults](overlapping-faults-fence-nodes.md), three seeds had a leaving node marked dead because it could not reach the disk.

## The cause

It stopped renewing its lease before its last flush. The others went on renewing, so after 6 s it stood out. It had given up all its locks by then.

## The fix

It flushes first. An unmount still gives up after 20 s, and is then fenced as before.

## The test

`a_node_that_leaves_while_flushes_stall_is_not_fenced` in the simulator. It failed without the fix.

## The cost

None.
