+++
status = "open"
class = "false-errors"
issue = "**With Yama's `ptrace_scope` at 3 a node mounts, and then `fcntl` locks give `ENOLCK`, and appends and writes from two nodes give `EIO`**. By reading, SELinux's `deny_ptrace` does the same. Keep the scope below 3."
scripts = ["trial-passes-without-ptrace"]
+++

# The trial passes on a machine that forbids `ptrace`

The trial before a mount looks at a thread of its own process, which is always allowed. It should look at a child process, and refuse to mount if it cannot. This showed once, in a guest.

## The test

[`trial-passes-without-ptrace`](../../tests/bugs/answers/trial-passes-without-ptrace.py) needs no guest, since a node without `CAP_SYS_PTRACE` passes the trial in the same way.
