+++
status = "fixed"
+++

# A master wrote its notes at a program's priority

A model found it, by reading what a sync waits for.

## How it showed

Under systemd, a master's thread `notebook` had niceness 0, and its others -10. From level 17 each sync waits for that thread, which wakes three times for a note.
`glockworks up` hid it, since it raises a process's priority before starting it. So no figure in the journal has this cost.

## The cause

Niceness belongs to a thread, and this one was started before the master raised its own.

## The fix

The master raises its priority first. That adds nothing to a task. The gain, on a master's machine that is busy, was not timed.

## The test

[`notebook-waits-its-turn`](../../tests/bugs/stuck/notebook-waits-its-turn.py) starts a master by hand, and compares its threads.
