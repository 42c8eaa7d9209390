+++
status = "fixed"
+++

# A punch interrupts a mapper's wait

Found while making the fix that is named below.

This is the cost of [detaining a punched range's mappers](../detaining-a-late-fault.md).

## The cause

`PTRACE_INTERRUPT` wakes a thread as `SIGSTOP` does, and a few calls are not restarted after that.

A sleeping thread cannot be left out, since it may wake and store before the wipe.

## The fix

Before it lets go, the tracer looks at the thread's registers. If a wait with no timeout is about to give `EINTR`, it puts in the code by which the kernel repeats a call unless a handler runs (`linux::detention`). So a real signal still interrupts.
That covers the `epoll` waits, `semop`, `sigwaitinfo`, `io_getevents` and `io_uring_enter`, of 64-bit programs on x86-64. Only `epoll_wait` was run.

## The cost

A tracer stays for up to 0.5 s longer if its thread is waiting for a processor.

Still open: [a wait with a timeout](punch-interrupts-timed-wait.md).

## The test

[`punch-interrupts-mappers-wait`](../../tests/bugs/wrong/punch-interrupts-mappers-wait.py).
