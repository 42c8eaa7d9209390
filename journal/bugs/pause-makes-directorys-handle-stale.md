+++
status = "open"
class = "false-errors"
issue = "**A directory's file handle can give `ESTALE` if its node pauses while another renames it**."
races = ["pause-makes-directorys-handle-stale"]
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

## What was tried

Nothing yet.

## The test

[`pause-makes-directorys-handle-stale`](../../tests/bugs/answers/pause-makes-directorys-handle-stale.py) shows it only in some runs.
