+++
status = "fixed"
+++

# Any user can keep `snapshot serve` from starting again

## How it showed

A model, as a tester of 0.7.0, found it.

Any user can keep `snapshot serve` from starting again on a machine, for as long as they like, by a `flock` on its folder of mounts.

They wait for that lock, and get it when the service is restarted, as by an upgrade. Each later start says that the folder "is being served already", and nobody there can reach a snapshot.
Right: `snapshot serve` shows each scheduled snapshot to every user of its machine (P419), and a user can do only what file permissions allow (docs/security.md).
It takes an ordinary user, and a restart. With CONTROL=1 the user takes no lock.

## The cause

`take_over` in cli/src/snapshot/serve.rs uses that folder, which all can read, as its own lock.

## The fix

Users can go through the folder, but not open it.

## The cost

Nothing in a task.

## The test

[`user-keeps-snapshots-from-being-served`](../../tests/bugs/users/user-keeps-snapshots-from-being-served.py).

A second model read the fix and ran its script, and found nothing. It made no attack of its own.
