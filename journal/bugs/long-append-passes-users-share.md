+++
status = "fixed"
+++

# A user's long appends could take any amount of the daemon's memory

A model found it, as a tester of [the fix for torn appends](crash-tears-append-of-one-mib.md), which had caused it. No release had it.

## How it showed

The store paused, and 1,000 threads of one user each appended 1 MB whose first 256 segments were single bytes. The daemon grew to 978 MiB. In 0.7.0 it has 262 MiB.

## The cause

Only the first piece counted against the user's 256 MiB, and not the rest that was copied from the caller. A killed appender's copy also stayed until the file's next write.

## The fix

The rest needs room before it is copied. Without that the append gets `ENOMEM`, and has written nothing. In 0.7.0 it was cut short. Only the rest's length is kept afterwards.

## The cost

The first piece is held twice and counted once, so such appends can hold up to twice the share. To count it twice would refuse a user's 129th waiting append of 1 MiB, where 0.7.0 takes 256.

## The test

[`long-append-passes-users-share`](../../tests/bugs/users/long-append-passes-users-share.py).
