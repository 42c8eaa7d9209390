+++
status = "fixed"
+++

# An append in a pause of 3 s leaves the file's position at 4 EiB

## How it shows

An independent tester of the promises, with the recorder, found it, on release 0.5.0.

An append on a node whose lease has lapsed for a moment leaves the file position at 2^62. The program's next write lands there.

A file's only user has it open for reading and writing. Its daemon is paused for 3 s, and nobody is fenced. The append itself is put rightly.
But `tell` then gives 2^62, as in Python's mode "a+". After RWF_APPEND, or once O_APPEND is turned off, the next `write` succeeds at that
position, and every node has a file of 4 EiB. Right: the position is the file's end (P19, P45). The known issue
racing-append-position-is-wrong needs another node's change of the size, and there is none.

## The cause

`hide` in crates/supervisor/src/ends.rs raises the kernel's size to 2^62, and the kernel counts the position on from there.
`place_write` in crates/mount/src/pages/appends.rs moves the append to the true end, but takes the next write's offset for the program's own.

With CONTROL=1 the pause lasts for 0.6 s.

## The fix

[A mere lapse no longer hides any end](../no-lock-moves-without-proof.md), since no lock moves without proof. That file has the cost.

## The test

[`lapse-throws-position-to-far-end`](../../tests/bugs/wrong/lapse-throws-position-to-far-end.py) shows it on release 0.5.0.
