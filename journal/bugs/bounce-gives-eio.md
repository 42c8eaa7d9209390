+++
status = "fixed"
about = "calls gave `EIO` under `--hot-policy bounce` on 96 nodes"
+++

# Calls gave `EIO` under `--hot-policy bounce`

## How it showed

On 96 nodes, with nothing wrong, calls in a hot directory gave `EIO`.

## The cause

A hot lock then visited every node in turn, and a call that needed it several times ran out of its 25 s.

The background is in [A deadline for a whole call](../a-deadline-for-a-whole-call.md).

## The fix

Under this policy too, a lock is deferred once its round is too long: when eight or more wait for it, and the call at the front is 3 s old. A shorter line is slow because of a holder, which deferral would not cure.
Deleting the policy would have cured it too, but many tests need it to make locks move.

## The test

[`bounce-gives-eio`](../../tests/bugs/wrong/bounce-gives-eio.py) has 16 nodes, and the store's answers are 0.1 s late. Its longest call now took 6.0 s.
`the_bounce_policy_defers_once_a_long_line_has_waited_long`, in the lock crate, pins the rule.

## The cost

On a large farm the policy no longer shows what pure bouncing costs. The figures for it among the [earlier measurements](../earlier-measurements.md#on-separate-machines-at-820beb8) are from before this change.
