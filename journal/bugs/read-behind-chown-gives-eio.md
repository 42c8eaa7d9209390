+++
status = "fixed"
+++

# A read gave `EIO` beside a `chown` that had waited out a lapse

## How it showed

[A check of the promises](../promise-checks.md) met it once in 113 runs, with the seed 54642626. A node's lease lapsed, but it was not fenced. Just after the lease came back, a `sendfile` from a file's last page
gave `EIO`, as a `chown` of that file returned. The node logged "refused a page that a late truncate would spoil".

## The cause

The supervisor had hidden the file's end, so the reply to the `chown`, which carries a size, now cut the file down. Its caller then waits for each page that is being read. On taking the mount back, the daemon recorded the hidden end
by raising the size to it once more, and a raise waits for such a reply. The fill of the last page waited for that raise. The three waited for each other, and the fill was failed.

## The fix

If a cut is on its way, the daemon raises nothing. It notes that the kernel may have the hidden size whether or not the cut has landed. A fill then looks at the kernel's size, and lowers that itself if it must.

## The test

`a_reply_from_before_a_lapse_fails_no_read_of_the_last_page` in the simulator's scripts. Without the fix it gives the same error and the same line in the log.

## The cost

None that is known.

## Attempts to break it

A second reader found nothing by reading. The mark only keeps the ledger's upper bound on the kernel's size high, which costs a look.
