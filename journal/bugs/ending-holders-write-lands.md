+++
status = "fixed"
+++

# The write of a holder that was already ending overwrote its successor's data

## How it showed

A second reader found it. A program held a lock, and its `write` hung because its node was out. Its user pressed Ctrl-C, or a scheduler sent `SIGTERM`, or another thread called `exit`.
Another node took the lock and synced the file. When the first node was back it logged the kill, and then carried out the write.

## The cause

A thread waits for a request that has been read, whatever signal comes. [Such a request was refused](../a-lost-lock-ends-its-holder.md#the-bound) if the process had `SIGKILL` pending. But Linux drops any signal to a process that is already ending, and reports success.

## The fix

Each thread of an ending process has a `SIGKILL` of its own until it leaves its call, so that counts too. It is another line of the same file in `/proc`.

## The test

[`ending-holders-write-lands`](../../tests/bugs/lost/ending-holders-write-lands.py) has all three ends, beside a plain write and one by `io_uring`. Writes by `io_submit` were refused even before, also from a thread that then ended.

Its writes now [begin while the masters are paused](cut-off-holder-dies-late.md#the-tests). An independent reader undid this fix alone, and in one run of that form all three ending holders' writes landed. With the fix none did.
