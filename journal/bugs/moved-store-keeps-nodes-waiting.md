+++
status = "fixed"
+++

# A store that was moved after a crash keeps nodes waiting

## How it shows

An independent reader of the manual's changes found that this cost of [a fix](recent-copy-of-disk-believed.md#the-cost) had no entry. The farm used to start by itself (P87). The nodes' logs name the way out.

## The cause

A move to another file system makes new files, as an old copy does. No process is left that could tell the two apart, so the store takes the safe side.

## The fix

[Each sync on the block store waits for the masters' notes](../noting-the-disks-marks.md#syncs-that-wait), from level 17. They tell whether a folder lacks a sync, so from that level a node no longer asks whether it is a copy. One that lacks only what was closed in its last moments, and never synced, is now taken.

## The test

[`moved-store-keeps-nodes-waiting`](../../tests/bugs/stuck/moved-store-keeps-nodes-waiting.py), unchanged.
