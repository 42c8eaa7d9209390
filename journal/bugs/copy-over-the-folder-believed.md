+++
status = "open"
class = "lost-data"
issue = "**A copy of the store's folder that is under 5 s old is believed if it is written over the folder** after every process has crashed. Put a copy into an empty folder."
races = ["copy-over-the-folder-believed"]
+++

# A recent copy that is written over the store's folder is believed

## How it shows

An independent tester of the fixes found it. It is a case that the fix for [a recent copy](recent-copy-of-disk-believed.md) misses. The copy goes back by `cp -a COPY/. STORE`, the cluster starts without a warning, and what was synced after the copy is gone.
If the folder is emptied first, nodes wait.

## The cause

The store knows a copy by its log's inode number and time of birth. `cp` writes into a file that exists, so both stay.

## What is left to try

Unlike [a replica](recent-replica-of-disk-believed.md), this leaves a trace. The store could record the change time of a file that it never writes. A `chown` after a crash would then make nodes wait too. Nothing has been tried.

## The test

[`copy-over-the-folder-believed`](../../tests/bugs/lost/copy-over-the-folder-believed.py) is expected to fail, unless etcd happens to hear in time.
