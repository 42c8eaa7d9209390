+++
status = "open"
class = "lost-data"
issue = "**A large repair of a full volume is refused, or is unsafe to interrupt.**"
no_test_yet = "It needs the volume of `repair-outgrows-reserve`, and a kill at each write."
+++

# A large repair of a full volume is refused, or is unsafe to interrupt

## How it shows

A large repair of a full volume is refused, or is unsafe under `--risk-interruption`.

An independent reader of the journal and the documents found that it had no entry. It is told in [`repair-outgrows-reserve`](repair-outgrows-reserve.md).
It takes several faults. The promises: P118.

## What is left to try

Replace the trees in several passes.
