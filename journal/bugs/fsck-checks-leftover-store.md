+++
status = "fixed"
+++

# `fsck` checked an old copy of the store's folder, and called the volume clean

## How it showed

It was a lead from reading, and a script then showed it. The store has moved to another machine, and its old folder is still on the first. While the real store is down, `fsck` on the first machine
checks the old folder and exits with 0. A repair would have mended that folder, and said "Repaired."

## The cause

`fsck` starts a store of its own if the real one does not answer. It asked only whether the folder exists. `format` had its own copy of that logic, with the right guard.

## The fix

Both open the disk through one function, `cli::volume::open_offline`. It starts a store only if the configured address is this machine's, and free.

## The test

[`fsck-checks-leftover-store`](../../tests/bugs/wrong/fsck-checks-leftover-store.py).

## The cost

To check a copy of the folder on another machine, give its configuration an address of that machine.
