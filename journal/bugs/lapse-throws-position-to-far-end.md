+++
status = "open"
class = "false-errors"
issue = "**An append in a pause of 3 s gives `EIO`**, if its node has the file open for reading too. Try it again. This is left only where all nodes share one machine and have no fence agent, as under `glockworks up`."
scripts = ["lapse-throws-position-to-far-end"]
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

By reading: `hide` in crates/mount/src/supervisor/ends.rs raises the kernel's size to 2^62, and the kernel counts the position on from there.
`place_write` in crates/mount/src/pages/appends.rs moves the append to the true end, but takes the next write's offset for the program's own.

With CONTROL=1 the pause lasts for 0.6 s.

## What was tried

[A write at a hidden end now fails](hidden-end-makes-huge-file.md), so the position stays right, and a false `EIO` is left. The script asserted that the appends succeed. It now takes their `EIO` for the bug, and passes on the same terms as before.

## How far the cure has got

[It is cured](../no-lock-moves-without-proof.md) on every farm that has a fence agent, or several machines. The same cure for `glockworks up` is built, but not yet turned on.

## The test

[`lapse-throws-position-to-far-end`](../../tests/bugs/wrong/lapse-throws-position-to-far-end.py) is expected to fail.
