+++
status = "open"
class = "false-errors"
issue = "**A frame that was rendered anew cannot be renamed on the node that once lost it**: that gives `EIO`. Rename it on another node."
scripts = ["frame-rendered-anew-cannot-be-renamed"]
+++

# A frame that was rendered anew cannot be renamed on the node that once lost it

## How it shows

A model, as a tester of 0.7.0, found it.

A job is writing its frame when its node is paused and fenced. The job is killed, and the node joins again. The job is run again on another node,
where it empties the frame, writes all of it and syncs with no error. Later a publishing job renames the frame. If it happens to run on the first machine,
`mv` gives EIO, though the frame is whole and durable. So does `ln`. FAULT=kill crashes the daemon instead.
The rename should succeed: docs/corner-cases.md says that it is refused "unless it has been synced or emptied since", and this file has been both.
It breaks P427, whose exception says so. It takes one fault, which may be long past.

## The cause

The machine's list owes the error to PUBLISHER (mount/src/durability/at_risk.rs). Only `note_emptied` and `note_told` strike
that off, and they run only for a truncate or a sync on that same machine. `refuse_if_incomplete` in mount/src/names/removals.rs does not look at whether the file has been written anew.

## What was tried

Nothing yet.

## The test

[`frame-rendered-anew-cannot-be-renamed`](../../tests/bugs/answers/frame-rendered-anew-cannot-be-renamed.py) is expected to fail.
