+++
status = "fixed"
+++

# One user's blocked searches lost another's store to a pinned page

## How it showed

A user with 1,100 direct reads under way kept about 400 of the daemon's looks at their memory blocked. Another user's direct read into a mapping then met a flood of stores. Its bytes were lost, and `msync` returned 0.

## The cause

The looks of a search all queue for one pool, which grows slowly once it is large. A look that has not ended in half a second finds nothing, so the page was taken to be unpinned.

## The fix

Each user has at most 32 looks in the pool, and each block of 65,536 user numbers 128. The pool outgrows that many well within the half second.

## The test

[`blocked-searches-lose-pinned-store`](../../tests/bugs/lost/blocked-searches-lose-pinned-store.py).

## The cost

By reading: while the kernel counts any pin, a search reads one more file for each process. While a user has more blocked looks than their share, every search takes its half second, which made the script take 18 s in place of 10.

## What is left

A look can still be late behind 32 blocked ones of the same user, or those of four others in league. [The pages are then kept, or the sync fails](users-in-league-lose-pinned-store.md).
