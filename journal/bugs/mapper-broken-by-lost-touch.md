+++
status = "fixed"
+++

# A mapper whose stores were durable got `SIGBUS` for a lost `touch`

## How it showed

It was left by [an earlier fix](synced-stores-kill-mapper.md), and an independent reader of the journal found that it had no entry.

## The cause

A fencing broke every writable handle of a file that had lost any change.

## The fix

The mount notes which files have had only their times changed since they were durable, and breaks no handle of those. Their next sync still fails. To break only the authors' handles was not built, since any writer may have built on a lost write.

## The cost

One set of inodes.

## The test

[`mapper-broken-by-lost-touch`](../../tests/bugs/wrong/mapper-broken-by-lost-touch.py).
