+++
status = "open"
class = "hangs"
issue = "**A `memcpy` between two mapped pages that other nodes store to may never end**. Copy by way of a private buffer."
scripts = ["copy-between-hot-pages-never-ends"]
+++

# A `memcpy` between two mapped pages that other nodes store to may never end

## How it shows

An independent tester of file contents found it, on release 0.5.0.

One `memcpy` of 3,900 bytes from one page of a shared mapping to another takes over 30 s, and need never end, while two other nodes keep storing to other
bytes of those two pages. There is no failure, no error and no line in a log. The disk is 2 ms away.

Right: it ends in a few faults, as the same copy by way of a private buffer does. This breaks P19 and P25, and the sense of P13.

## The cause

By reading: above 2 KiB glibc copies with `rep movsb`, which needs its source and its target at once, and starts again if either has gone.
A page stays for only `MINIMUM_HOLD`, 1 ms (mount/src/pages/recalls.rs), and fetching the other takes a recall and a commit, which is
longer. `Straddles::recognize` (fs/src/calls/data/straddles.rs) cures this only for two neighbouring pages of one file.

With CONTROL=1 the copy goes by way of a private buffer. FILES=2 puts the two pages in different files.

## What was tried

Nothing yet.

## The test

[`copy-between-hot-pages-never-ends`](../../tests/bugs/stuck/copy-between-hot-pages-never-ends.py) is expected to fail.
