+++
status = "open"
class = "hangs"
issue = "**If the store's folder is moved to another disk after a crash of everything, no node joins,** though nothing is missing. Remove its file `provenance`."
races = ["moved-store-keeps-nodes-waiting"]
+++

# A store that was moved after a crash keeps nodes waiting

## How it shows

An independent reader of the manual's changes found that this cost of [a fix](recent-copy-of-disk-believed.md#the-cost) had no entry. The farm used to start by itself (P87). The nodes' logs name the way out.

## The cause

A move to another file system makes new files, as an old copy does. No process is left that could tell the two apart, so the store takes the safe side.

## What is left to try

The masters' [notes](../noting-the-disks-marks.md#what-could-not-be-deleted) are up to 1.5 s behind, so they cannot vouch for a moved folder. A cure needs a record of the last confirmed write that is kept outside the folder, as [a lagging replica](recent-replica-of-disk-believed.md) does.

## The test

[`moved-store-keeps-nodes-waiting`](../../tests/bugs/stuck/moved-store-keeps-nodes-waiting.py) shows it, and demands that the way out works.
