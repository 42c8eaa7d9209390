+++
status = "fixed"
+++

# A hidden end stalls a truncate and a fault

## How it shows

In `audit run any --seed 817691798 --nodes 12`, a store to a mapping got `SIGBUS` 14 s after an outage of the store had ended. A truncate on its node had waited as long.
Since [leases are bridged](../a-lease-that-masters-bridge.md), an outage that short no longer ends one. By reading, a daemon that is paused or cut off for two seconds still shows it.

## The cause

1. The truncate is answered. The kernel sets the size, and waits for the last page, which a fault has locked.
2. The lease ends before that page is filled, and the supervisor hides the file's end by raising the size.
3. The lease returns. A short page is handed out only under the true size, so the fill has the daemon lower that with a `stat`.
4. The kernel ignores every size in a reply until the truncate is over. So the fill tries again until its time is up.

The script shows the two waits. The last step was read in the source of Linux 6.12, and not traced: `fuse_do_setattr` keeps `FUSE_I_SIZE_UNSTABLE` set until it has dropped the pages.
The first guess was that the truncate's own size kept the ledger's ceiling up. But only one program shortened the file, so that size was the file's.

## What was considered

None of these was built.

| Option | Against it |
|---|---|
| Hand the page out under the hidden size | A `read` or `sendfile` that waits for it would return zeros past the end. It would be exact while the file has only direct handles, if opens waited |
| Fail the fill, so that the truncate gets the page | The fault asks again only once or twice, and can beat the truncate to the page each time. That is the same `SIGBUS`, sooner |
| Hide no end while a cut is pending | If the node is then fenced, `sendfile` stops at an old end |
| Have another call clear that flag | Only a write, an allocation and a copy do, and each first needs the kernel's lock, which the truncate has |
| Answer the truncate with the kernel's own size, and lower that by a `stat` of ours, which sets no flag | The truncate would return first. `FIONREAD` would then give the old size, and a wrong answer is worse than a wait |

The first is the one to build. A cure for all handles would have to keep the faulting thread back until the truncate has had the page.

## The fix

[A mere lapse no longer hides any end](../no-lock-moves-without-proof.md), since no lock moves without proof. That file has the cost. [A fencing still hides them](../hiding-ends-exactly.md).

## The test

`hidden-end-stalls-truncate`, by a second reader. By reading, 0.2.0 has the bug too. There the script's truncate is not answered before the outage, so it gives no verdict.
