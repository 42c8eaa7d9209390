+++
status = "fixed"
+++

# After a racing append, an unlock from the file's position can free the wrong bytes

## How it showed

An independent tester of suspected losses found it, on release 0.5.0.

A program locks a whole new log, and appends its first record while another node appends too. It steps back over the record with a relative seek, and unlocks that many bytes.
Its position is too low, so the seek reaches 0, and the unlock frees the other node's record in place of its own. The other node is granted those bytes. In the control the appends do not race.
Right (P30): the unlock frees only what was meant, or fails.

## The cause

In release 0.5.0: `place_lock` (crates/mount/src/handles/locks.rs) believes an unlock after a racing append if the position is 0, though a relative seek carries the append's error there.

## The fix

After an append that has raced, an unlock from position 0 is believed only if its range covers all that its owner holds of the file. It then frees nothing that the owner meant to keep beside it.
To refuse every such unlock would bring [an older bug](failed-unlock-keeps-lock.md) back, where a program rewinds and frees the one range that it has locked.

## The cost

Any other unlock from there gives `ENOLCK` and frees nothing, even after an absolute seek. That is part of [an open bug](racing-append-position-is-wrong.md).

## The test

[`relative-unlock-is-believed`](../../tests/bugs/lost/relative-unlock-is-believed.py) fails without the fix.
