+++
status = "open"
class = "false-errors"
issue = "**A hard mount's opens and reads can give `EIO` when it is fenced**. Try them again."
scripts = ["fencing-fails-hard-mounts-reads"]
+++

# A hard mount's opens and reads can give `EIO` when it is fenced

## How it shows

A model, as a tester of 0.7.0, found it.

A hard mount's network is away for 8 s. Its programs only open and read files that nobody changes, and hold no lock. When the network is back, an `open` and a direct `read` give `EIO`.
Right: on a hard mount calls wait, with no limit, while the node is cut off or joining again (P442). After a fencing, only handles that had lost a change or a lock give `EIO` (P47).
It takes one fault. With CONTROL=1 the cut lasts 2 s, so that nobody is fenced.

## The cause

The daemon reads requests for up to 1.75 s after the cut, until its supervisor covers. `Session::abandon` in crates/mount/src/session.rs fails all of those when
it hears of its fencing. Only the calls that came later are held for the next incarnation, though lookups, opens and reads could all be.

## What was tried

Nothing yet.

## The test

[`fencing-fails-hard-mounts-reads`](../../tests/bugs/answers/fencing-fails-hard-mounts-reads.py) is expected to fail.
