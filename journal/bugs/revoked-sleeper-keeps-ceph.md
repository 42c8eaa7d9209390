+++
status = "fixed"
+++

# A machine that was asleep when it was revoked goes on reading a snapshot on Ceph

## How it shows

A model found it, as a tester of release 0.7.0. `revoke` succeeded, and put nothing on the blocklist.

## The cause

It found connections only among the monitors' sessions. They end a silent client's after five minutes, and the OSDs keep theirs.

## The fix

A snapshot's reader leaves its user and address in the object that it watches, and `revoke` blocks those too. A node needs nothing, since its fencing blocks it. A reader of release 0.7.0 leaves no address.
Blocking the machine's whole address was the other way. Nothing knows that address once the session has gone, and other machines may share it.

## The cost

Nothing in a task.

## The test

[`revoked-sleeper-keeps-ceph`](../../tests/bugs/users/revoked-sleeper-keeps-ceph.py)

A second model read the fix for ways to break it, and found none.
