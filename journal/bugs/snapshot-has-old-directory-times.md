+++
status = "open"
class = "wrong-data"
issue = "**A hot directory's times in a snapshot can be a second or two older than its last change.** Compare names, and not only times."
no_test_yet = "It needs `snapshot-has-times-from-its-future` to compare the directory's times with its newest file's."
+++

# A hot directory in a snapshot can have times from before its last change

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for changing times](snapshot-has-times-from-its-future.md) has left. A backup that goes by a time can pass such a directory over (P19).

## The cause

An intent that the times do not yet account for moves them on by only a nanosecond.

## What is left to try

Record the time in each intent.
