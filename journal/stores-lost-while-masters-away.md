# A healthy node loses unsynced stores to a mapping

**This bug is open.**

## How it shows

A healthy node loses unsynced stores to a mapping if all masters are away for over 25 s; the next sync reports it. Allocate a file before mapping it.

## The cause

Writing a page back into a hole needs a group's lock. Writeback gives up after 25 s so that `msync` can end in time, and the kernel then counts the page as clean.

The background is in [Outages and jams](outages-and-jams.md).

## What was tried

Nothing has been tried. The daemon could answer the kernel and keep the pages until a master is back, as it does for a hot file.

## The test

[`stores-lost-while-masters-away`](../tests/bugs/lost/stores-lost-while-masters-away.py) is expected to fail. The simulator has shown it with `waits` 821969488. Any change of timing can make a seed pass, and that is no cure.
