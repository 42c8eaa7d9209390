+++
status = "open"
class = "hangs"
issue = "**A page fault can wait 25 s and get `SIGBUS`** if a truncate into its page is under way on its node just as that node's lease lapses. Do not shorten a file that is being stored to."
no_test_yet = "A story that starves a truncating thread between its reply and its cut, lets the supervisor hide the end, and then faults on the last page."
+++

# A fault beside a truncate gets `SIGBUS` after a lapse

## How it shows

It was seen once, in `audit run any --seed 817691798 --nodes 12`. A truncate into a file's first page and a store to that page were under way on one node when an outage of the store made its supervisor [hide the end](hidden-end-is-seen.md).
Afterwards the fill took the inode's lock again and again, with the truncate blocked in the kernel, until the fault's deadline. No data was lost.

## The cause

This is from reading, and has not been reproduced. The kernel sets the truncate's size, and then waits for the page that is being filled. The supervisor raises the size in between.
[The gate](../one-gate-for-sizes.md) hands out no short page under a greater size, so it tries to lower that. But the kernel ignores every reply's size until the truncate is over.

## What was tried

Nothing. The fill could hand its one page out and have it recalled, as it does for a write that waits for it. A reader might then see [zeros past the end](zeros-past-the-end.md).
