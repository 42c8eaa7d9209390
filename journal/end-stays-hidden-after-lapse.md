# `FIONREAD` misses all growth after a node has been without its lease

**This bug is open.**

## How it shows

A daemon is paused for two seconds, and then serves again. Another node makes a file longer, and `FIONREAD` on a read-only handle from before counts from the old size, until somebody there calls `stat`.
Before [the hidden size kept the true one's low bits](dead-mount-gives-false-fionread.md), it gave zero or less instead.

## The cause

On taking the mount back, the daemon shows the true ends only of the files that have a writer (`note_hidden_ends`). A node is told of no growth behind a [hidden end](telling-readers-of-growth.md), since every read asks anyway. `FIONREAD` does not.

## What was tried

`note_hidden_ends` was made to call `review_size` for the other files too, eight at a time and in the background. That is the fix that is left to try: it changes the timing of the simulator's runs with a lapse, and has not been run there.

## The test

[`end-stays-hidden-after-lapse`](../tests/bugs/wrong/end-stays-hidden-after-lapse.py) is expected to fail.
