+++
status = "open"
class = "hangs"
issue = "**A `memcpy` between two mapped pages that other nodes store to may never end, if each page takes over 0.5 s to come.** Copy by way of a private buffer."
races = ["slow-copy-between-pages-never-ends"]
+++

# A copy between two contended pages may never end if a page takes 0.5 s to come

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It is what [the fix for such copies](copy-between-hot-pages-never-ends.md) has left, and breaks P19 and P25.

## The cause

The first page is kept for at most 0.5 s.

## What is left to try

Let the hold grow with the time that the second page really takes.

## The test

[`slow-copy-between-pages-never-ends`](../../tests/bugs/hangs/slow-copy-between-pages-never-ends.py) puts the disk 0.3 s away. No copy ended in 31 s.
