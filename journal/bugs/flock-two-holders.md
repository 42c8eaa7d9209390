+++
status = "fixed"
+++

# A lock that the close of an earlier file undid

## How it showed

A program took a `flock`, read part of the file, closed it, and then opened and locked it again. In a tenth of the rounds another node was given the same
exclusive lock. Open file description locks did the same, or else the new file inherited the closed one's ranges.

## The cause

The kernel names such a lock's owner by the open file's address. The `RELEASE` of a closed file waits for its reads ahead, and meanwhile a new file gets the same
address. The new handle was recorded only after the grant, so a `RELEASE` that came before that unlocked it. One that came later freed nothing.

## The fix

`part_from_namesake` in `session::locks` deals with an owner that has locked only through other handles, before the master is asked.
A `flock`'s owner has one handle, so the other has certainly been closed, and its lock is dropped at once. An `fcntl` owner may also be a process with two descriptors.
So the call first [hears the file's closes](ofd-lock-outlives-close.md), and records its handle if the owner is still there.

## The test

`tests/bugs/lost/flock-two-holders.py` and `ofd-lock-outlives-close.py`.

## The cost

By reading: a process that holds an `fcntl` lock on a file, and then locks it through a second descriptor, waits for two requests through the mount and for the file's reads that are under way.
