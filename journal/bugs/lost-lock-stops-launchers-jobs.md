+++
status = "fixed"
+++

# One user's lock on an inherited descriptor stopped all users' jobs

## How it showed

A job ran `flock 1` on the log that it had from root's launcher, and ended. After a later fencing, the launcher and all its descendants got `EIO` from every change.
An independent tester of [the fix for lost locks](fenced-sqlite-spoils-journal.md) found it, and that fix had caused it.

## The cause

A handle's opener counted as a holder, whoever had locked through it.

## The fix

Each lock's taker is recorded with its account. The opener counts only if the taker was of its account or root, as when a shell runs `flock 9`.

## The test

`tests/bugs/users/lost-lock-stops-launchers-jobs.py`.

## The cost

None. A launcher is still stopped if a job of its own account, or root's, left a lock on its descriptor, since that is just what a shell's lock looks like. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The launcher lives, since only root's lock ends other users' programs.
