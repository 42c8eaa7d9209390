+++
status = "fixed"
+++

# `glockworks up` fails after 90 s while a master is drained

## How it shows

An independent tester of the operator's tools found it, on release 0.5.0.

`glockworks up` hangs for 90 s and then fails while a master is drained, though every mount works.

Right: `up` returns when every mount works (P109), and draining a master causes no error (P78).

## The cause

`Up::wait_for_masters` (crates/cli/src/local/up.rs) waits until every running master has a share, and a drained one never takes any.
With CONTROL=1 no master is drained.

## The fix

In a local cluster `drain` leaves a mark with the master's id, and `up` does not wait for that master. A field in the master's report would have been a change of protocol, for a command that only tries things out.

## The cost

None.

## The test

[`up-waits-for-drained-master`](../../tests/bugs/answers/up-waits-for-drained-master.py) showed it on release 0.5.0, and passes now.
