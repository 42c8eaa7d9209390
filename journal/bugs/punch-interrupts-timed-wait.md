+++
status = "open"
class = "false-errors"
issue = "**A wait with a timeout, such as `epoll_wait`, can give `EINTR` with no signal**, and a write to a pipe can end short, if the program has a shared mapping of a file that is read during a punch on its node, or has used pages that a zeroing covers as it extends the file. So can one without, except in 64-bit programs on x86-64. The program is stopped for that moment, and stays so if the daemon freezes just then. Repeat the call."
races = ["punch-interrupts-timed-wait"]
+++

# A punch interrupts a mapper's timed wait

Found while making the fix that is named below.

It is what [the fix for other waits](punch-interrupts-mappers-wait.md) has left.

## The cause

The kernel does not keep the time that such a call has left, so a repetition would start its timeout afresh. Beside steady punches it would never end, which is worse than an error that callers must expect after any `SIGSTOP`.
A write that has moved some bytes cannot be repeated at all. On Arm the kernel decides on a repetition before the thread stops, and the tracer would have to move the program counter itself. None of these was built.

[`punch-interrupts-timed-wait`](../../tests/bugs/wrong/punch-interrupts-timed-wait.py) shows it.
