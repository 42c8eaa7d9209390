+++
status = "fixed"
+++

# A starved thread held up appends though it was in no read

## How it showed

In the simulator, a program had read a log, and was then starved for 20 s in another call. An append waited until it had run. On real mounts, such a thread delayed appends until loans of a processor had reached it.

## The cause

A file's growth [waits for its readers](../readers-of-a-growing-file.md), since one may stand between a page and the size. The only proof was that the thread had run or slept.

## The fix

`/proc` shows the stack of a thread that is waiting for a processor. If that has no read in it, the thread has no page, and is not waited for (`cache::stacks`). The first look comes after 10 ms.

## The test

The simulator's `followers::a_reader_that_is_starved_outside_a_read_does_not_hold_up_an_append`.

## The cost

By reading, two looks at `/proc` every 10 ms for each reader that is still awaited. A process can block such a look in an `exec`, so they go one at a time, beside the old watch.

## What is left

[A reader that is starved within a read](starved-reader-holds-up-appends.md).

## Attempts to break it

It was only read. A stack that an interrupt has cut off at the kernel's entry would be taken for one with no read, but the unwinder goes on through an interrupt's frame. A ring's workers have no such entry, and are waited for as before.
