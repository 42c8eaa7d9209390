+++
status = "open"
class = "false-errors"
issue = "**`snapshot create` fails if its `create` command makes a read-only copy**, as `btrfs subvolume snapshot -r` does. Make a writable one, as the manual does."
no_test_yet = "It needs `snapshot-shares-stores-reserve` with a subvolume, and `-r` in the command."
+++

# `snapshot create` fails if its command makes a read-only copy

## How it shows

A model that had not written the fix found this by reading, and ran nothing.
It came with [the fix for a shared reserve](snapshot-shares-stores-reserve.md).

## The cause

The copy's reserve is removed (`crates/cli/src/snapshot/folders.rs`), and any error in that fails the command.

## What is left to try

Have the store make its reserve anew after each snapshot. That would also cure snapshots of earlier releases, which still share it.
