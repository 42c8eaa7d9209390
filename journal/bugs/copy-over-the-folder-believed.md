+++
status = "fixed"
+++

# A recent copy that is written over the store's folder is believed

## How it shows

An independent tester of the fixes found it. It is a case that the fix for [a recent copy](recent-copy-of-disk-believed.md) misses. The copy goes back by `cp -a COPY/. STORE`, the cluster starts without a warning, and what was synced after the copy is gone.
If the folder is emptied first, nodes wait.

## The cause

The store knows a copy by its log's inode number and time of birth. `cp` writes into a file that exists, so both stay.

## The fix

[Each sync on the block store waits for the masters' notes](../noting-the-disks-marks.md#syncs-that-wait), from level 17. So it no longer matters how a copy was put back.

## The test

[`copy-over-the-folder-believed`](../../tests/bugs/lost/copy-over-the-folder-believed.py), unchanged.

A second model [attacked the fix](../noting-the-disks-marks.md#a-second-models-attack) with crashes of everything, stops and upgrades.
