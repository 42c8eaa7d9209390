+++
status = "fixed"
+++

# A directory's file handle can give `ESTALE` if its node pauses while another renames it

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

The file handle of a directory that another node renames gives ESTALE, if its own node stands still for 3.3 s in the middle of the call.

Nobody is fenced, the directory has a name throughout, and the same handle works a moment later.
Right: the call only waits. P162 says that a handle works through renames on any node, for as long as its file has a name.

## The cause

By reading: the kernel finds a forgotten directory's name in three steps, and calls the handle stale if it moves in between. `keep_in_place` in
crates/mount/src/names/file_handles.rs holds other nodes off with a turn, but that ends after LONGEST_TURN (crates/fs/src/calls/names/keeping.rs)
whether or not the kernel has finished. The rename that was waiting at the gate then goes first, and the remaining steps are answered as usual.

With CONTROL=1 each pause lasts for 1 s.

## The fix

A search now outlives its turn, and a fencing too. Once the turn has ended, its listing fails with `ENOMEM`, and so does its lookup unless that finds the directory.
Any step that would give `EIO` gives `ENOMEM` too. That is the only error which the kernel [does not turn into `ESTALE`](outage-makes-handle-stale.md). The next try works.

The call cannot be made to start over: `reconnect_one` (`fs/exportfs/expfs.c`) takes each step once. A longer turn would let a paused node hold up every other's changes of names.
To say that the old name stands would put a stale name in the kernel's tree.

## What is left

By reading, two cases after a lapsed turn still give `ESTALE`: the old parent has been removed as well, or another thread has cached the old name's absence between the listing and the lookup.

## The test

[`pause-makes-directorys-handle-stale`](../../tests/bugs/answers/pause-makes-directorys-handle-stale.py). It now accepts `ENOMEM`, but only from a call that lasted through a pause.
Its 16 pauses were 1.5 s apart, and are now 7 s apart, since [a node that keeps pausing](../what-a-node-costs-others.md) is fenced. Their number and length, and the verdict, are the same. That change was [checked independently](../testing-silences-and-audiences.md#the-tests-that-changed).
