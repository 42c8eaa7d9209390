+++
status = "fixed"
+++

# A replay failed if a journal's records ran on for more than a lap

## How it showed

It was found by reading, and then shown by a test: the replay panicked on an overflow. By reading, a release build would have searched without end.

## The cause

[The change that searches a journal eight reads at a time](failure-costs-over-ten-seconds.md) took it that the last record ends within a lap of the tail.
It need not, if the disk has lost a write of the header and the old tail lies in a gap that a long record left.

## The fix

There is then nothing left to search, as before that change.

## The test

`records_that_run_on_for_more_than_a_lap_are_replayed` in `crates/format/tests`, which failed without the fix. Its neighbour puts a lone record in each piece of a long ring, and insists that the search finds it.

## The cost

None.
