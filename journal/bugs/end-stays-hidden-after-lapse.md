+++
status = "fixed"
+++

# `FIONREAD` missed all growth after a node had been without its lease

## How it showed

A daemon was paused for two seconds, and then served again. Another node made a file longer, and `FIONREAD` on a handle from before counted from the old size until somebody there called `stat` or read the end.
Before [the hidden size kept the true one's low bits](dead-mount-gives-false-fionread.md), it gave zero or less instead.

## The cause

On taking the mount back, the daemon showed the true ends only of the files that had a writer. A node is told of no growth behind a [hidden end](../telling-readers-of-growth.md), since every read asks anyway. `FIONREAD` does not.

## The fix

It now shows the ends of the other open files too, eight at a time and in the background (`note_hidden_ends`).

## The test

`end-stays-hidden-after-lapse` in `tests/bugs/wrong`, with and without a fencing.

## The cost

By reading: after each lapse of the lease, every file that is open for reading costs a look through the node's own mount, during which its size is held still. Other nodes' appends then wait for this node again, as they did before the lapse.

## What is left

[The count is old until that file's turn has come](dead-mount-gives-old-fionread.md).
