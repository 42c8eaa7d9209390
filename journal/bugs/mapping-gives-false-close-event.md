+++
status = "fixed"
+++

# After `msync`, inotify reported an open, a read and a close that no program made

## How it showed

An independent tester of a studio's programs found it, on release 0.5.0.

A program made a file in a watched folder, mapped it, filled half of it and called `msync`. inotify on that same node reported that the file was opened, read and closed.
So `inotifywait -e close` took the half-written file for finished. It broke P61 and P19, in plain use.

## The cause

After a writeback the daemon retained the pages through a handle of its own, and the kernel reported that like anybody's.

## The fix

[A write-back brings its own pages](../splicing-write-backs.md), and the daemon opens nothing for them.

## The test

[`mapping-gives-false-close-event`](../../tests/bugs/wrong/mapping-gives-false-close-event.py), and [`later-store-gives-false-close-event`](../../tests/bugs/wrong/later-store-gives-false-close-event.py) for [a second open](../splicing-write-backs.md#the-second-open).

## Older kernels

There the daemon still opens files, but [no watcher hears of it](daemon-opens-mapped-file.md).
