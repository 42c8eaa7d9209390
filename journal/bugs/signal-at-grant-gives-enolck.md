+++
status = "fixed"
+++

# A signal at the end of a long wait for a lock gave `ENOLCK`

## How it showed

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

## The fix

Any failure of the try after a signal is `EINTR`, as it was before. Only the length of the try depends on whether the caller was queuing.

## The cost

A signalled wait whose master stays silent for 25 s ends in `EINTR`, and learns of the silence from its next call.

## The test

[`signal-at-grant-gives-enolck`](../../tests/bugs/answers/signal-at-grant-gives-enolck.py) showed it in 12 runs of 12 without the fix.
