+++
status = "open"
class = "false-errors"
issue = "**`glockworks up` fails after 90 s while a master is drained**."
scripts = ["up-waits-for-drained-master"]
+++

# `glockworks up` fails after 90 s while a master is drained

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

`glockworks up` hangs for 90 s and then fails while a master is drained, though every mount works.

Right: `up` returns when every mount works (P109), and draining a master causes no error (P78).

## The cause

By reading: `Up::wait_for_masters` (crates/cli/src/local/up.rs) waits until every running master has a share, and a drained one never takes any.
With CONTROL=1 no master is drained.

## What was tried

Nothing yet.

## The test

[`up-waits-for-drained-master`](../../tests/bugs/answers/up-waits-for-drained-master.py) is expected to fail.
