+++
status = "fixed"
+++

# A directory's `flock` had two holders just after a fencing

The test for [guards that are opened late](listing-handle-lock-two-holders.md#the-cost) found it. The code before that change has it too.

## The cause

A node that joins again kills the holders of directories' locks, and then has its guards take them. But a killed holder that waits for an answer keeps its lock until it has that, so the guard failed.
It tried again 5 to 250 ms later, and another program could have the lock by then.

## The fix

Programs' calls wait until every guard has its lock (`guard_survivors`). Whoever has one meanwhile is killed, and a killed thread's call is failed. After 10 s the node serves all the same, so that a program which cannot end does not stop it.

## The test

[`directory-lock-after-a-fencing`](../../tests/bugs/lost/directory-lock-after-a-fencing.py).
