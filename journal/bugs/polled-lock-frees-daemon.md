+++
status = "fixed"
+++

# A program that polled a lock file freed a daemon that had lost the lock

## How it showed

An independent tester of [the fix for a closing reader](closing-reader-is-taken-for-holder.md) found it, and that fix had caused it.
A program took a `flock` and went into the background, and its node was fenced. Another kept opening and closing the lock file, and the first then wrote over the new holder's synced data.

## The cause

Such a holder is known only by its account, and that was ignored whenever any handle of the file was closed during the look.

## The fix

A closed handle now speaks only for the process that opened it, and that process's descendants.

## The test

`polled-lock-frees-daemon` failed without the fix.

## The cost

A file with a lost lock remembers up to 256 closes.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). The case `polled` of [`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) replaces the script.
