+++
status = "fixed"
+++

# The ends of open files were hidden late, or never

## How it showed

After a node had been stopped, `sendfile` on a file that was still open there gave the old end for good, though another node had appended and synced.
After `glockworks fence` of a paused node, it did so for 0.4 s.

## The cause

A node that cannot hear of growth [hides the ends](../telling-readers-of-growth.md) of its open files. A stopping node closed its handles first, so the supervisor found none to hide.
And in a lapse the supervisor waited a second before it hid them, which was 750 ms past the lease.

## The fix

A stopping node hides the ends itself, before it gives up its locks. The supervisor hides them 125 ms before the lease ends. Both first drop the
files' attributes and let 125 ms pass, or a `stat` that had just found them cached would show the hidden size.

## The test

`stopped-node-gives-old-end` and `fenced-node-gives-old-end` in `tests/bugs/lost`.

## The cost

By reading: a lapse of over 125 ms, where it used to be a second, costs a repair of each open file's size. So [an append under a size limit](hidden-end-kills-appender.md) and
a lock counted from the end meet a hidden end in shorter lapses too. Stopping a node with open files takes 125 ms longer.

## What is left

Ends are hidden only once the pages have gone, so a purge that outlasts the lease delays both.

## Attempts to break it

Up to 180 programs called `stat` and `lseek` in loops on three cores, some at nice 19, through 24 pauses of the store of 2.1 or 3.5 s. None saw the hidden size.
[A fencing did show it](fencing-hides-end-at-once.md), as it had before this fix.
So did a real-time program that took the processor from callers for 0.9 s, which it had not before. [That is open](hidden-end-is-seen.md). Ordinary busy programs did not, in two tries.

The cost is real. Programs that appended about once a second under `RLIMIT_FSIZE`, through handles that could also read, [were refused](hidden-end-kills-appender.md) in shorter outages than before.
Each figure counts 12 programs, on a busy machine.

| The store was | Refused before | Refused now |
|---|---|---|
| Killed and started again at once | 0 | 0 |
| Paused for 1.3 or 1.6 s | 0 | 0 |
| Paused for 2.0 s | 0 | 5 |
| Paused for 2.4 s | 0 | 8 |

The fix stays, since an old end is a wrong answer and this is an error. A node cannot tell a store that is away from a cut that will get it fenced.
