# A reader that the daemon does not know sees zeros in place of an append

**This bug is open.**

## How it shows

In the simulator, a cached read shows zeros in place of an append if its thread loses its processor between taking the last page and looking at the size, and the daemon does not wait for it.
That needs a thread that shares a descriptor and has sent no request through it, or that is not among the latest 64 to have done so.

## The cause

A read from the page cache sends no request, so the daemon [knows only some readers](readers-of-a-growing-file.md#what-is-left).

## What was tried

[Known readers](starved-reader-sees-zeros.md) are now waited for without limit. Waiting for every runnable thread of the machine would cover the rest. It would let any starved thread
hold up every followed log, and has not been tried.

## The test

The simulator's `zeros::a_reader_that_64_others_have_followed_sees_no_zeros_in_place_of_an_append` is expected to fail.
