+++
status = "open"
class = "two-holders"
issue = "**After a racing append, an unlock from the file's position can free the wrong bytes**. Lock from `SEEK_SET`."
scripts = ["relative-unlock-is-believed"]
+++

# After a racing append, an unlock from the file's position can free the wrong bytes

## How it shows

An independent tester of suspected losses found it, on release 0.5.0.

A program locks a whole new log, and appends its first record while another node appends too. It steps back over the record with a relative seek, and unlocks that many bytes.
Its position is too low, so the seek reaches 0, and the unlock frees the other node's record in place of its own. The other node is granted those bytes. In the control the appends do not race.
Right (P30): the unlock frees only what was meant, or fails.

## The cause

By reading: `place_lock` (crates/mount/src/handles/locks.rs) believes an unlock after a racing append if the position is 0, though a relative seek carries the append's error there.

## What was tried

Nothing yet.

## The test

[`relative-unlock-is-believed`](../../tests/bugs/lost/relative-unlock-is-believed.py) is expected to fail.
