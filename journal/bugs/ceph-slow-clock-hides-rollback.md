+++
status = "fixed"
+++

# A rollback of Ceph's image from a machine with a slow clock gave old data

## How it shows

An object was last written through librbd, at some second. The image is then rolled back under a running node, from a machine whose clock is at least 30 s slow and shows that very second.
The node reads the old data without an error, until its next renewal. The promises: P3, P83.

It was never released. A model that had not written the code found it by reading.

## The cause

[An object's stamp](../ceph-by-the-object.md) was its time of modification, once that was 30 s old by the reader's clock. But a rollback takes the time from the clock of whoever asks for it, so it could leave the stamp as it was.

## The fix

Only a time that a handle drew at random is a stamp, so no clock is asked any more. A handle that has read an object without one draws a new time with its next write there.

| Option | Verdict |
|---|---|
| Wait a day, not 30 s | Rarer, but the same bug |
| Times in nanoseconds | Ceph 16's C library gives only seconds with a read |
| A reader gives the object a stamp | That is a write, which under a snapshot takes room. Not built |

## The cost

An object that only librbd has written, such as an old release's textures, is read with the two checks of release 0.6.0 until somebody reads and then writes it. This was not measured.
On a new volume with a snapshot, at 15 tasks/s, a task made 21.6 and 17.4 reads before the fix, and 16.9 and 17.4 after.

## The test

`ceph-quick-rollback-gives-old-data` was changed by hand to date the object a minute back, and to roll back under a clock that showed that time. It read old data in its one run before the fix, and in none of three after.
That needs a preloaded library, so what is kept is the end of `a_stamp_outlasts_writes_and_no_write_hides_a_rollback`: such a time gives no stamp, and the next write gives a new one. That fails without the fix.
