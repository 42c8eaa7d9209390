+++
status = "fixed"
+++

# A starved thread that was handed a directory's lock went unnoticed

## How it showed

`lookups_that_get_no_processor_do_not_keep_others_out_of_a_directory` failed once at 9349bc0, with 64 of its 100 directories made in 20 s, and then passed 178 repeats.
With the same workload, a `mkdir` waited over 5 s in 1 of 103 trials at 9349bc0, and in 2 of 102 at b241d8f. In a wait of 8 s at b8222f7, one thread had the directory's lock and no processor, and 14 were queued behind it.
The failed run left no stacks, so that it had this cause is likely and not proved.

## The cause

The machine was searched for starved threads only when a recall was late, or a caller that had just been answered was seen to starve. The kernel hands a directory's lock to the next thread in its queue,
which may have made no request yet, or may have run a little since its last. Nobody watched such a thread, so it kept the lock until its own turn came.

## The fix

While a silent caller is blocked in the kernel, the node lists the machine's threads, at most once a second. It watches those of low priority that are blocked, or could run and are in the kernel's code for files,
just as it watches callers (`Relief::watch_possible_holders`). So it still lends nothing, and searches no further, until it has seen one of them starve.

## The test

[`starved-thread-is-handed-a-directory`](../../tests/bugs/users/starved-thread-is-handed-a-directory.py) builds that queue step by step. Without the fix, root had not got its directory after 10 s in eight runs of nine. With it, root waited under a second.

In 85 trials of the first test's workload with the fix, 44 of them beside 12 more busy programs, no `mkdir` took over 1.2 s, and no hundred took over 7.6 s.

## The cost

By reading: on a node with queued callers, one listing of the threads each second, with two system calls for each thread of ordinary priority. It is not made on the event loop.
A thread of low priority that starves in another file system's code may then get loans too, as it already did during a late recall.

## Attempts to break it

A user cannot make the list of watched threads grow without limit. It has one entry for a thread, which goes in the first round that finds it asleep, ended or running.

A user can keep the helping thread busy, though, while any caller is queued. It took 40% of a processor with 3,000 blocked threads of low priority, and 47% with 200 starved programs that called `exec` over and over and never used the volume.
Both figures were 0.1% without the fix, and fell back when the threads had gone. By reading, a user could do as much before, with threads that had each just made a request.

Those 200 programs never held the helping thread in its reading of a stack, in 100 looks over 20 s. Nor does an `exec` that is stuck in a `close` on the user's own FUSE mount block such a reading, on Linux 7.3.
Older kernels keep their lock for longer there, and were not tried. If it does block there, a runnable thread of low priority no longer has to starve before its stack is read.

The script passed 15 runs of 15, three at a time on four cores, and root waited 0.5 s at most.

## What is left

A waiter that has made no request lately is not known to the node, so it starts no listing. That, and the time that it takes to notice a thread, are part of [an open bug](starved-threads-slow-a-node.md).

**The first test still failed once in 61 runs with the fix, and that was not explained.** Compilers were running on its processors, and the machine's load average was in the hundreds. The run left no stacks and no logs.
The test's 20 s include every wait for the disk. The only long wait that was caught in trials of a hundred with a first form of the fix, 2.1 s, had all 16 threads waiting for the daemon's reply, and none starved. The test is unchanged.
