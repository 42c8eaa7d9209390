+++
status = "fixed"
+++

# After a crash, `syncfs` failed only once for each handle

## How it showed

Before Linux 6.18, a daemon crashed and was started again, and some program's `syncfs` got the error. A job that had lost changes then opened a new handle, and its `syncfs` gave 0.
By reading, on 6.16 and 6.17 only the first call on a dead mount was sure to fail.

## The cause

[The bell](../a-bell-for-sync.md) names no caller. On 6.16 and 6.17 an unanswered writeback holds up every sync, so there can be no tripwire.

## The fix

Once a mount has had a loss, each ring [searches for its callers](../a-bell-for-sync.md#who-is-told), and they are judged by the same rule as on newer kernels.

A node refuses a kernel that has neither `SYNCFS` nor a tripwire. The supervisor could have sounded the alarm there, but not if it was killed too, and we have no such kernel to try that on.

[A second call through one handle of the dead mount](old-kernels-dead-handle.md) still gives 0, and so can [overlapping calls on a detached mount](old-kernels-detached-syncfs.md).

## The test

[`losses.sh`](../../tests/guest/losses.sh), on 6.1 and 6.12. Before the fix its second job got 0. The refusal has not been run on 6.16 or 6.17.
