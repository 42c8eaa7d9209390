# The ends of open files were hidden late, or never

## How it showed

After a node had been stopped, `sendfile` on a file that was still open there gave the old end for good, though another node had appended and synced.
After `glockworks fence` of a paused node, it did so for 0.4 s.

## The cause

A node that cannot hear of growth [hides the ends](telling-readers-of-growth.md) of its open files. A stopping node closed its handles first, so the supervisor found none to hide.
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
