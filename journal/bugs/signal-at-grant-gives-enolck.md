+++
status = "open"
class = "false-errors"
issue = "**A wait of over 25 s for a file lock can give `ENOLCK` if a signal is handled just as the lock is granted.** Try the call again."
races = ["signal-at-grant-gives-enolck"]
+++

# A signal at the end of a long wait for a lock gives `ENOLCK`

## How it shows

An independent tester of the fix for [a silent master](silent-master-gives-eintr.md) found it. That fix caused it.

A program has waited 27 s for a `flock` or an `fcntl` lock. Another node unlocks, and a signal comes at the same moment. A local disk gives the lock or `EINTR`, so this breaks P19, P30 and P31.

| Case | `ENOLCK` |
|---|---|
| An unlock, and then the signal, with no fault | 1 of 60 |
| The waiter's daemon is paused for 30 ms over both | 58 of 60 |
| The script, which pauses it for 20 ms | 5 of 10 |
| The script, after a wait of 2 s (`CONTROL=1`) | 0 of 10 |
| The script, before that fix and with 0.5.0 | 0 of 10 each |

## The cause

`obtain_unless_interrupted` (crates/mount/src/handles/locks.rs) asks whether the caller is queuing when the signal comes. One whose grant has just arrived no longer is, and is taken never to have waited.
Its grant is undone, and its second try runs under the call's deadline, which is long past.

## The test

[`signal-at-grant-gives-enolck`](../../tests/bugs/answers/signal-at-grant-gives-enolck.py) is a race, and showed it in 12 runs of 12.
