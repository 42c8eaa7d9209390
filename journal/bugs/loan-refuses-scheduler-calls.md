+++
status = "open"
class = "users"
issue = "**A starved program's `sched_setscheduler` gives `EPERM`, and its child can shed niceness** while the node is lending it a processor. Try the call again."
races = ["loan-refuses-scheduler-calls"]
+++

# A starved program's `sched_setscheduler` gives `EPERM`, and its child can shed niceness

## How it shows

A starved program's `sched_setscheduler` gives `EPERM`, and its child can shed niceness while the node is lending it a processor. Try the call again.

## The cause

A loan changes the thread's policy, with `SCHED_RESET_ON_FORK`. Linux lets no ordinary user clear that flag (`user_check_sched_setscheduler`), and it resets a child's niceness along with its policy (`sched_fork`).

The background is in [A bystander's children lost their niceness](loan-resets-niceness.md).

## What was tried

Loans now go only to threads that hold somebody up, are short, and [no longer outlive the daemon](loan-outlives-daemon.md).

Two loans without the flag were given to a trial program by hand: real time, and a niceness of -20. Its `sched_setscheduler` then succeeded, but a child that it made had the whole loan, and nobody knew to take that back.
That is worse. Lending nothing lets the thread [hold up other nodes](starved-caller-holds-up-other-nodes.md). No fix is left to try.

## The test

[`loan-refuses-scheduler-calls`](../../tests/bugs/users/loan-refuses-scheduler-calls.py) is expected to fail.
