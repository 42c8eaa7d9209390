+++
status = "fixed"
+++

# Users who blocked the search for pins together lost a store in silence

## How it showed

Four users kept 128 of the daemon's looks at their memory blocked. A fifth user's direct read into a mapping then met a flood of stores. Its bytes were lost, and `msync` returned 0.

## The cause

[Each block of user numbers has 128 turns](blocked-searches-lose-pinned-store.md) at the pool of threads. A look that got no turn found nothing, so the page was taken to be unpinned.

## The fix

A search notes each user one of whose looks never began. The pages of the files that this user has open for reading and writing stay retained until a search does reach the user.
If they fill the room, they are given up like any other suspects, and their file's next sync gives `EIO`. Nothing is given up during the first two incomplete searches in a row, since one pause of the machine can spoil a search.

A look that has begun and is blocked does not count. By reading, it can be waiting for a program in `mmap`, whose write-backs wait for the room that this search is to make, so counting it would fail ordinary programs.

## The test

[`users-in-league-lose-pinned-store`](../../tests/bugs/lost/users-in-league-lose-pinned-store.py).

## The cost

By reading: while a user's looks cannot begin, that user's floods of stores fail their syncs whether or not anything was pinned. Four users in league can bring that about. Write-backs that wait for room can wait a second longer.

Measured on four crowded cores: 8, 48 and 100 programs of one user mapped, stored and synced for 30 s, beside a lasting pin, 200 direct reads, 300 idle processes, 12 spinning ones and eight pauses of the daemon of 0.6 s. None of their 471 syncs failed.

## What is left

By reading, a pin is still [one that the daemon cannot see](unseen-pin-loses-store.md) if its program blocks the look at its own memory, or if the search passes its user over and another user opened the file.

## Attempts to break it

To get a false `EIO`, a program stored and synced 15 MiB again and again on four cores, beside a lasting pin, 3,000 idle processes of its own user and 32 spinning ones, and then 8,000 and 128. None of its 34 syncs failed.
By reading, memory stays bounded while nothing is given up, since write-backs wait for room.
