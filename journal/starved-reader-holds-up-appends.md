# A starved reader slows a log's appends on all nodes

**This bug is open.**

## How it shows

A starved reader slows a log's appends on all nodes by up to 1 s, and by 2.7 s when its user kept cutting its loans of a processor short.
By reading, they wait without limit if no loan reaches a cached reader. That needs a kernel that refuses real time to the reader's control group, or a daemon
without `CAP_SYS_NICE` on a kernel that cannot map direct handles. They then give `EIO` after 25 s, and a node that cannot give up the file's lock for a minute is fenced.

## The cause

Each growth waits until the file's readers have run, since they could otherwise see zeros.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

Loans of a processor cut the longest wait from 15 s to about 1 s. Giving up on a reader after 3 s [showed it zeros](starved-reader-sees-zeros.md). A daemon that may not lend [now takes the page cache away from its readers](starved-reader-fails-appends.md). A full cure would do that for all.

## The test

[`starved-reader-holds-up-appends`](../tests/bugs/users/starved-reader-holds-up-appends.py) is expected to fail.
