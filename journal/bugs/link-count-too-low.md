+++
status = "fixed"
+++

# `link` gave `ENOENT` beside the removal of a name that the kernel had not counted

## How it showed

By reading, and then in the simulator. A `link` gave `ENOENT` for a file that had a name throughout, while another program removed a second name that another node had just made.

## The cause

The kernel drops a reply's attributes if a write overtakes it. So it could count one link where there were two, and take that to zero at the removal. It refuses to link such a file.
We put the count right afterwards, but a `link` that was queued for the file's lock came first. [The same race without a dropped reply](link-beside-unlink-gives-enoent.md) had been cured.

## The fix

If a file keeps a name, the removal is answered only once the kernel counts at least two links. If it counts fewer, a thread of ours has it ask, and it is told of one more than there are.

## The test

`a_link_behind_the_removal_of_a_name_that_the_kernel_never_counted_finds_its_file` in the simulator's scripts.

## The cost

By reading, removing one of several names takes one more turn of a worker thread, and walks through that directory on the same node wait for it.

## What is left

The removal at first waited for at most a second. It now [waits until its deadline](link-count-still-too-low.md).
