+++
status = "fixed"
+++

# `scan --json` leaves out folders whose names differ only in bytes that are not UTF-8

## How it showed

A model, as a tester of 0.7.0, found it.

`scan --json` leaves folders out without a word, if their names differ only in bytes that are not UTF-8.

A folder has three shots with names in Latin-1 or Shift JIS, as old archives have. The table shows all three. The JSON has one entry for them, with the sum of just one.
It exits with 0, and says that nothing was missed.

Right: "`--json` shows all".
Promises: P474, P391. It takes plain use, with rare names.

## The cause

`Summary::json` (crates/cli/src/scan/summary.rs) makes a map whose keys come from `String::from_utf8_lossy`, so such names fall together.
`--list --json` gives such files the same path too.

## The fix

A byte that is not UTF-8 is spelled out (`spelled`). The mark is U+FFFD, and not a backslash, so that hardly any sound name changes.

## The cost

Nothing in a task.

## The test

[`scan-json-drops-latin-1-folders`](../../tests/bugs/answers/scan-json-drops-latin-1-folders.py).

A second model attacked the fix with names that look like its own spelling, and found nothing.
