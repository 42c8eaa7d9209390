+++
status = "open"
class = "hangs"
issue = "**A watchdog can reset a machine that has only lost the disk**, if a program there seeks to the end of a log that is mapped."
scripts = ["seek-makes-watchdog-reset-machine"]
+++

# A watchdog can reset a machine that has only lost the disk

## How it shows

A model, as a tester of 0.7.0, found it.

A machine with a watchdog loses its link to the store. One of its programs keeps reading a log's head through a mapping, and another watches that grow by `lseek(SEEK_END)`, while another node appends.
The machine is reset, with all of its jobs, though its daemon, supervisor and undertaker are sound.
Right: a machine that is cut off, or whose disk is away, becomes clean and is not reset (P388).
It takes one fault and plain use. With CONTROL=1 nobody seeks.

## The cause

The seek gets a new size, and the kernel then waits for a page whose read is waiting for the disk. Its stack shows `invalidate_inode_pages2_range` under `fuse_file_llseek`.
By reading, `ends::hide` in crates/supervisor/src/ends.rs waits for such a thread, and the read is failed only 25 s into the cover. `Supervisor::cover` fails calls sooner if the
purge is stuck, but not if the hiding is. So the kernel is not clean after 6 s.
The watchdog is a pipe that this script reads. No real one is opened.

## What was tried

Nothing yet.

## The test

[`seek-makes-watchdog-reset-machine`](../../tests/bugs/stuck/seek-makes-watchdog-reset-machine.py) is expected to fail.
