+++
status = "fixed"
+++

# Samba granted a far lock that the node had refused

## How it shows

It was found by reading Samba's code while fixing [another bug of its locks](smb-close-frees-others-lock.md). The gateway's `/run` is full, so its node refuses locks.
A workstation that locks a byte past 2 GiB is told that it has it, and the farm is granted it too. It breaks P30.

## The cause

Samba takes `ENOLCK` for a limit on offsets. It ignores it past 2 GiB, and tries a longer range again with a shorter length. A node also gives that error when its masters are out of reach.

## The fix

Samba gets `EIO` in its place, and passes that on. It costs nothing.

## The test

[`smb-far-lock-is-not-held`](../../tests/bugs/lost/smb-far-lock-is-not-held.py) showed it before the fix, and passes now.
