+++
status = "fixed"
+++

# A user who could only read made other users' calls give `EIO`

## How it showed

A starved reader kept other users' appends to a shared log slow for 11 s, while threads that slept in `vfork` posed as overdue calls. Each of 13 victims on three nodes got about 96 errors.

## The cause

FUSE does not say what a thread is queued for. So once a user was [in a jam](../outages-and-jams.md), their slow calls were failed for any thread that seemed overdue, whoever's it was.
And a walk along a path was failed after 17 s if any other user had a slow request, lest it should queue behind that.

## The fix

A call is failed only for the sake of an overdue call of its own user. The rule of 17 s is gone.

## The test

`a_poser_fails_no_call_of_another_user_who_is_in_a_jam` in `crates/mount/tests/mounts/deadlines.rs`, and `a_thread_that_poses_as_overdue_fails_no_call_of_another_user` among the tests of `ages`.

## The cost

On a farm that is very slow but has no outage, an old call that queues in the kernel behind another user's younger one now waits for that to end, and
[can outlast 30 s](long-queue-outlasts-deadline.md). One took 32.5 s in a test.
The fix stays, since the old bug was worse: any reader could make other users' calls fail, whereas this call is late only when it and the calls ahead of it are all slow.

## Attempts to break it

`own-thread-taken-for-overdue-call`, `resumed-job-gets-eio` and `eio-for-everyone` did not show. The cost above is real, and [a cure for it was built and failed](long-queue-outlasts-deadline.md).
