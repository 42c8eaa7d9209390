+++
status = "open"
class = "false-errors"
issue = "**`epoll_wait` can give `EINTR` with no signal**, and a write to a pipe can end short, if the program maps a range writable that is read during a punch on its node. The program is stopped for that moment, and stays so if the daemon freezes just then. Repeat the call."
races = ["punch-interrupts-mappers-wait"]
+++

# A punch interrupts a mapper's wait

This is the cost of [detaining a punched range's mappers](../detaining-a-late-fault.md). `PTRACE_INTERRUPT` wakes a thread as `SIGSTOP` does, and a few calls are not restarted after that.

A sleeping thread cannot be left out, since it may wake and store before the wipe. The tracer could have the call restarted by changing the thread's registers. That was not built.

[`punch-interrupts-mappers-wait`](../../tests/bugs/wrong/punch-interrupts-mappers-wait.py) shows it.
