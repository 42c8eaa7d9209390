+++
status = "fixed"
+++

# A file was freed though `O_PATH` held it

## How it showed

A model found it, as a tester of 0.7.0. Of the `O_PATH` opens that raced a file's replacement, 2 to 6 in 100 lost the file on busy cores.

## The cause

When a file's lock leaves, the kernel is asked whether it still has the inode. It had not, if the thread had yet to take in the reply to its first lookup. `O_PATH` sends no later request.

## The fix

An inode that an awaited reply describes counts as held. It is asked about again ten times a second, like any other, so the hold ends once the reply is known to be in and the kernel lets go.
An inode that only a watch holds is judged as before, so a watch keeps no deleted file's space.

It costs one open lock, if a file's lock leaves between a lookup and its thread's next request, and the kernel does not have the file.

A second model attacked it with watches, file handles, and idle, busy and stopped callers. A deleted file's space came back each time, within about 2 s.

## The test

[`path-descriptor-loses-replaced-file`](../../tests/bugs/wrong/path-descriptor-loses-replaced-file.py).
