# A starved program's `sched_setscheduler` gives `EPERM`, its child can shed niceness, and it keeps real-time priority if the daemon is killed

**This bug is open.**

## How it shows

A starved program's `sched_setscheduler` gives `EPERM`, its child can shed niceness, and it keeps real-time priority if the daemon is killed, while the node is lending it a processor. Run the daemon without `CAP_SYS_NICE`.

## The cause

A loan changes the thread's policy, and only the daemon changes it back. A fork during the loan resets the child's niceness too.

The background is in [A bystander's children lost their niceness](loan-resets-niceness.md).

## What was tried

Loans now go only to threads that hold somebody up, and are short. No cure is known for those threads but to lend nothing.

## The test

[`loan-refuses-scheduler-calls`](../tests/bugs/users/loan-refuses-scheduler-calls.py) is expected to fail.
