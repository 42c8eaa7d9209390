+++
status = "open"
class = "users"
issue = "**A thread that is starved within a read, on a node that follows a log, slows that log's appends on all nodes** by seconds if its user cuts its loans of a processor short, or until they give `EIO` if none reaches it. Open such a log with `O_DIRECT` to read it."
races = ["starved-reader-holds-up-appends"]
+++

# A starved reader slows a log's appends on all nodes

Its finder was not noted when it was listed.

## How it shows

A reader that is starved in the middle of a read slows a log's appends on all nodes. Delays of up to 1 s were seen, and of 2.7 s when its user kept cutting its loans of a processor short.
By reading, they wait without limit if no loan reaches a cached reader. That needs a kernel that refuses real time to the reader's control group, or a daemon
without `CAP_SYS_NICE` on a kernel that cannot map direct handles. They then give `EIO` after 25 s, and a node that cannot give up the file's lock for a minute is fenced.

## The cause

Each growth of a file that has a cached reader waits until [all of that machine's threads](unknown-reader-sees-zeros.md) have run or are seen to be in no read, since they could otherwise see zeros.

The background is in [Telling readers of growth](../telling-readers-of-growth.md).

## What was tried

Loans of a processor cut the longest wait from 15 s to about 1 s. Giving up on a reader after 3 s [showed it zeros](starved-reader-sees-zeros.md). A daemon that may not lend [takes the page cache away from its readers](starved-reader-fails-appends.md).
[A reader whose stack shows no read is no longer waited for](reader-outside-a-read-holds-up-appends.md), which leaves those that have lost their processor within `filemap_read`.

Such a reader's call cannot be failed or redone in place of the growth. From `filemap_get_pages` to `copy_folio_to_iter` it sends no request, takes no lock, and looks at no signal and at nothing of the page's but its bytes.
It reads only the size. So the size must stay as it is, and then either the growth waits or this node gives an old end.
A second reader checked that against `filemap_read` in Linux 6.18 and against `filemap_splice_read`, and agrees. The signal is looked at before the page is taken.

No fix is left to try but to take the page cache away from all readers. That would not cover `sendfile`, which uses it even through a direct handle.

## The test

[`starved-reader-holds-up-appends`](../../tests/bugs/users/starved-reader-holds-up-appends.py) is expected to fail.
