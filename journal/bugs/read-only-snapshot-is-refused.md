+++
status = "fixed"
+++

# `snapshot create` fails if its command makes a read-only copy

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It came with [the fix for a shared reserve](snapshot-shares-stores-reserve.md).

## The cause

The copy's reserve was removed (`crates/cli/src/snapshot/folders.rs`), and any error in that failed the command.

## The fix

The store no longer counts on that removal. About once a second it asks its host whether the reserve's first blocks are shared, and if so it drops the reserve and takes another (`Reserve::refill`).
That also covers snapshots of earlier releases, and those that an operator takes by other means. The command still removes the copy's reserve if it can, since that only takes room.

Emptying the reserve before the copy was considered. A plain `cp` could then have used that room up.

## The cost

A read-only snapshot keeps a reserve's worth of the host until it is deleted. If the host has no room for a second reserve, the store has less of one until it does.

## The test

[`read-only-snapshot-is-refused`](../../tests/bugs/answers/read-only-snapshot-is-refused.py) showed it before the fix.
