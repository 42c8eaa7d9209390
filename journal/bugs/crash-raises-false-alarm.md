+++
status = "open"
class = "false-errors"
issue = "**After a node's crash, `syncfs` or `umount` fails once though nothing was lost**, if a file was open for reading and writing, or had just been changed. So can such a file's `fsync`. Check the files, and sync again."
scripts = ["crash-raises-false-alarm"]
+++

# After a crash, a sync gives `EIO` though nothing was lost

## How it shows

After a node's crash, `syncfs` or `umount` fails once though nothing was lost, if a file was open for reading and writing, or had just been changed. So can such a file's `fsync`. Check the files, and sync again.

An independent tester of the promises found it: the first `syncfs` failed after 22 of 22 restarts, with every file intact. It is the price of [reporting a crash's losses](umount-hides-crash.md), which were hidden before.
Another tester counted [about eight false alarms of `fsync`](fsync-hides-crash.md) for each real loss, all on files that had not been synced.

## The cause

A store to a mapping sends no request, so any file that could be mapped writable counts as at risk. And a daemon notices only once a second that a commit has made a change safe.

## What was tried

Nothing more, since a false alarm is better than a hidden loss. One fix is left to try: to count a file only while the kernel has been given a writable page of it.

## The test

[`crash-raises-false-alarm`](../../tests/bugs/wrong/crash-raises-false-alarm.py) is expected to fail.
