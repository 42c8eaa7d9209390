+++
status = "fixed"
+++

# The purge took files that had been read within its time

## How it showed

A model, as a tester, found it. `scan --unused-for 1d` listed a file that was 25 hours old, and had been read two hours before. At any age, the last day was open to this. Release 0.7.0 does the same.

## The cause

No open is recorded for a day after the last that was, and `scan` took the recorded time for the last use.

## The fix

`--unused-for` counts from a day after the recorded time. To record every open would cost a write for each.

## The cost

Nothing in a task. A file is listed up to a day later.

## The test

[`purge-misses-a-days-later-opens`](../../tests/bugs/lost/purge-misses-a-days-later-opens.py).
