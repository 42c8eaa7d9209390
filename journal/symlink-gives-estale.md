# `symlink` of a name that exists gives `ESTALE`

**This bug is open.**

## How it shows

[A check of the promises](promise-checks.md) met it once in 113 runs, with the seed 54642654. A master was paused for 2.9 s. A `symlink` on a healthy node waited for 2.1 s, and gave `ESTALE` in place of `EEXIST` as the master woke.
It had queued behind an exclusive create of the same name on its own node. Meanwhile another node had exchanged that name, a file's, with a directory's. Try again.

## The cause

It has not been traced, and nothing was logged about it. The kernel does not start a `symlink` over if the lookup of its new name fails, so any `ESTALE` from that lookup reaches the program.
[`mkdir` showed the same symptom](mkdir-gives-estale.md), so this may be a case that its fix missed. By reading, `check_pair` still takes a call for a rename if it cannot learn what the call is.

## What was tried

No cure has been tried, and the seed has not been run again.

## The test

There is none yet. It must exchange a file with a directory while a `symlink` of that name waits on another node.
