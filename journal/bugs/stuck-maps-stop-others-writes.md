+++
status = "fixed"
+++

# A user who blocked its own list of mappings stopped all of another user's changes

## How it showed

A user had a broken handle of a file that all could read, and made the reading of its own `/proc/PID/maps` wait. After 8 faults on that file, another user's writes to any file gave `EIO` after 25 s.
An independent tester of [the fix for stale mappings](lost-lock-keeps-mapping.md) found it, and that fix had caused it.

## The cause

Each search of the machine's mappings took one of the faulting user's 8 turns, and kept it while it was blocked. Every change needed a turn too.

## The fix

A look at a process's mappings takes a turn of that process's own user. The faulting user's turn covers only `status` files, which nobody can block. A change needs no turn unless its caller may be a holder.

## The test

`tests/bugs/users/stuck-maps-stop-others-writes.py`.

## The cost

The faults on that one file still fail, as they would if its broken handle were mapped. No format or protocol changed.
