+++
status = "open"
class = "lost-data"
issue = "**After a crash, `syncfs` fails only once for each open handle** before Linux 6.18, and on 6.16 and 6.17 only the first call on a dead mount is sure to. Open the handle before the changes, or use `fsync`."
no_test_yet = "It needs a kernel before Linux 6.18, and a test of the guests cannot be expected to fail."
+++

# After a crash, `syncfs` fails only once for each handle

## How it shows

By reading. A daemon crashes and is started again, and some program's `syncfs` gets the error. A job that lost changes then opens a new handle, and its `syncfs` gives 0. A second call through a handle of the dead mount gives 0 too.
A local disk does the same, but from Linux 6.18 on the job is told.

On 6.16 and 6.17 no writeback can be left unanswered, so not every handle of a dead mount gets the error. On any of these kernels, overlapping calls can share one error while a mount has left its mount point.

## The cause

[The bell](../a-bell-for-sync.md) names no caller.

## What is left to try

On 6.16 and 6.17, the supervisor could sound the alarm before it ends the connection.
