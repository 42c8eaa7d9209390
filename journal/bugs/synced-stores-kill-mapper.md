+++
status = "fixed"
+++

# A mapper whose stores were safe was killed for a lost `touch`

## How it showed

A second reader found it. A program had synced its stores to a mapping. Another on that node touched the file, and a fencing lost that change. The first was killed.

## The cause

The file system says only that an inode has lost changes. The mount took those for stores if a page of that file had ever been written back.

## What was tried

Each `touch` of such a file could be made durable at once, but that leaves a `write` and a rename. It was not built.

## The fix

A file counts from the moment that a page has reached the file system, until it is next seen to be durable: before each later change, and once a second. A page that a fencing drops on its way counts too.

Its handle was still broken, [until a later fix](mapper-broken-by-lost-touch.md).

## The test

[`synced-stores-kill-mapper`](../../tests/bugs/wrong/synced-stores-kill-mapper.py) also has a mapper whose store was written back but not committed, which must die.
