+++
status = "fixed"
+++

# One person could take all the threads that read callers' memory

## How it showed

Programs under 128 subordinate user numbers kept 545 of a daemon's threads blocked. Another user's lock from `SEEK_END` then took 22 s.

## The cause

A read of a caller's memory blocks for as long as its program likes. Each user number may have eight under way, but one person may have 65,536 numbers.
By reading, the search for pinned pages used the same pool, with no share at all.

## The fix

Each block of 65,536 user numbers has a share too, of 64 reads. A range of subordinate numbers touches two blocks, and as a rule not the one of the real users.
Unlike the owner of a user namespace, a number cannot be shed by running a setuid program. The search for pinned pages has a pool of its own.

## The test

[`blocked-looks-hold-up-locks`](../../tests/bugs/users/blocked-looks-hold-up-locks.py).

## The cost

By reading: at most 64 such reads run at a time for all ordinary users together, so eight of them in league can hold up the rest.

## Attempts to break it

One user could still fill the pool that searches for pinned pages, and [so lose another's store](blocked-searches-lose-pinned-store.md). That is cured.

## What is left

By reading: somebody can still hold up containers whose numbers share a block with theirs.
