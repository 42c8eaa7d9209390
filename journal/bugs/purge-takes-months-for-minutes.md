+++
status = "fixed"
+++

# `--unused-for 1y6m` meant a year and six minutes

## How it showed

A model, as a tester of 0.7.0, found it. It listed files that were used 13 months before.

## The cause

Only the sum was checked, to be a day or more.

## The fix

The unit `m` is refused wherever it stands.

## The cost

Nothing in a task.

## The test

`a_scan_agrees_with_du_and_find…`, in its table of refusals. The tester's script, `purge-takes-months-for-minutes`, was not taken in.

A second model attacked the fix with six spellings of an age, and found nothing.
