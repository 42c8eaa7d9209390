+++
status = "open"
class = "lost-data"
issue = "**A direct read into a shared mapping can be lost** before Linux 6.16. The next sync fails if the program still has an `O_DIRECT` file open, even if nothing was lost. Read into ordinary memory."
no_test_yet = "It needs a kernel before Linux 6.16, and a test of the guests cannot be expected to fail."
+++

# A page can go before it is retained

## How it shows

In a trial, direct reads into a page that another node kept taking failed 23 of 136 `msync` calls on Linux 6.12, and 32 of 326 on 6.1. None was lost silently.
By reading, one would be if its pin ended before the next search, and no user of the file had an `O_DIRECT` file open.

## The cause

Those kernels [write from a copy](../waiting-for-copies.md), so an unanswered writeback does not keep the page in the cache.
