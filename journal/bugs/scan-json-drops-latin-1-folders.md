+++
status = "open"
class = "false-errors"
issue = "**`scan --json` leaves out folders whose names differ only in bytes that are not UTF-8**. Use the table."
scripts = ["scan-json-drops-latin-1-folders"]
+++

# `scan --json` leaves out folders whose names differ only in bytes that are not UTF-8

## How it shows

A model, as a tester of 0.7.0, found it.

`scan --json` leaves folders out without a word, if their names differ only in bytes that are not UTF-8.

A folder has three shots with names in Latin-1 or Shift JIS, as old archives have. The table shows all three. The JSON has one entry for them, with the sum of just one.
It exits with 0, and says that nothing was missed.

Right: "`--json` shows all".
Promises: P474, P391. It takes plain use, with rare names.

## The cause

`Summary::json` (crates/cli/src/scan/summary.rs) makes a map whose keys come from `String::from_utf8_lossy`, so such names fall together.
`--list --json` gives such files the same path too.

## What was tried

Nothing yet.

## The test

[`scan-json-drops-latin-1-folders`](../../tests/bugs/answers/scan-json-drops-latin-1-folders.py) is expected to fail.
