+++
status = "open"
class = "hangs"
issue = "**Appends to a log give `EIO` while a dead appender waits for its proof**. Give the farm a fence agent or a watchdog."
scripts = ["dead-appender-stops-log"]
+++

# Appends to a log give `EIO` while a dead appender waits for its proof

## How it shows

A model, as a tester of 0.7.0, found it.

A node has a log open only to append, and another node hosts it. Then it dies, and no proof can come, as when a machine and its power controller
are both off. It has no page of the log and cannot read it, but each lone append waits to tell it the size, and gives EIO.
Right: only what the dead node could show waits for its proof. With CONTROL=1 it has never used the log.

## The cause

It has not been traced.

## What was tried

Nothing yet.

## The test

[`dead-appender-stops-log`](../../tests/bugs/stuck/dead-appender-stops-log.py) is expected to fail.
