+++
status = "fixed"
+++

# A timed waiter that was suspended and resumed is not woken from another node

Found by an independent tester of the fix for [waits on mapped words](futex-stays-on-its-node.md).

## How it showed

A job waits in `sem_timedwait`, and gets `SIGSTOP` and `SIGCONT`. Another node posts the semaphore, and 35 s later the job is still asleep. A post on its own node wakes it.

It showed in 3 of 3 runs. With no suspension, or no time limit, the job woke. It takes no fault, and breaks P19. Release 0.5.0 has it too.

## The cause

Linux resumes a timed wait by `restart_syscall`, so `/proc/PID/syscall` gives 219. `FUTEX_CALLS` in `crates/machine/src/linux/futexes.rs` lacks that number. By reading, a frozen cgroup or a debugger's visit does the same.

## The fix

The search accepts `restart_syscall` too. `wchan` shows that the wait is a futex's, and the registers still hold the first call's arguments.

## The cost

None.

## The test

[`resumed-waiter-is-not-woken`](../../tests/bugs/stuck/resumed-waiter-is-not-woken.py) fails without the fix.
