+++
status = "open"
class = "hangs"
issue = "**On an overloaded farm, `sendfile`s of a hot file can take its pages from each other for minutes,** if many nodes also have it open with `O_RDWR`. Append through `O_WRONLY`, or use `read`."
no_test_yet = "The recorder has met it in both runs of the seed 9601, with 96 nodes on four and on 16 crowded cores. Two scripts with the same handles and calls did not."
+++

# `sendfile`s pass a hot log's pages round for minutes

## How it shows

[The recorder](../promise-checks.md) had 96 nodes follow one log, on four cores of a crowded machine. Eighteen clients had it open with `O_RDWR` too, for `RWF_APPEND`. The last append ended a second after the first.
Then 54 calls of `sendfile`, for 60,000 bytes each, went on for up to 269 s. They began before the run's only fault. Most ended once the recorder had killed the stuck clients that had such a handle.

No answer was wrong, and no call failed. One reader took and gave up the lock of one page 6,062 times. The loop used up the cores, so `status` and `locks` were slow or got no answer.

    tests/promise-check/run GLOCKWORKS 9601 60 --nodes 96 --policy defer --work log,tiles,publish,quota,sealed,file,popular \
        --faults kill_node,fence,cut_node,kill_master,kill_store,kill_node_and_master,rot

**That seed showed it again** [with a release build](../promise-checks.md#at-a2169451), on 16 cores that six small clusters shared for part of the run. Calls of `sendfile` on several logs took up to 105 s, and the recorder had to kill 28 stuck clients.
`locks` showed readers asking for the same pages exclusively, each changing hands within milliseconds, and said `Stuck: 0`. So it needs neither a quick build nor so few cores. Another seed with the same options did not show it.

## The cause

By reading, and not proved. [A node with such a handle fills every page exclusively](idle-writer-empties-readers-caches.md), so its reads take pages from all others. If a page is recalled before its reader has run, the kernel asks for it again.
Each of those requests is answered at once, so no deadline ends the call.

## What was tried

Scripts with 64 and 96 nodes, of which 12 and 18 had such a handle. All their calls ended within 8 s.

Writable pages now [stay until their thread has run](../runs-of-pages.md#a-page-stays-until-its-thread-has-run), if it asked for one alone or has just had the same ones. By reading, that ends the loop.
The recorder's seed has not been run since, so the bug stays open.
