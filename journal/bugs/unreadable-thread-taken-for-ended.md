+++
status = "fixed"
+++

# A thread that could not be looked at was taken to have ended

## How it showed

By reading. With no descriptor to spare, the daemon took every caller to have run, so a late reply could undo a recall. A `syncfs` could miss the
error that its process was owed, and the undertaker could take a living daemon for dead.

## The cause

`read_about_thread` gave one answer for every error, and that answer meant "ended".

## The fix

It returns `Unseen::Ended` only for `ENOENT` and `ESRCH`. For anything else a watch goes on waiting, the undertaker looks again, and a `syncfs`
that follows a loss gives `EIO`.

## The test

`a_thread_that_cannot_be_looked_at_is_not_taken_to_have_ended`, in `cache/callers.rs`, takes away all of its process's descriptors.

## The cost

By reading, while the daemon has no descriptors, calls that must wait for another thread's progress wait, and can run out of time.
