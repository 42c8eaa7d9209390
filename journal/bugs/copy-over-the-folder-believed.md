+++
status = "limit"
class = "lost-data"
issue = "**A copy of the store's folder that is under 1.5 s old is believed if it is written over the folder** after every process has crashed. That is 5 s just after a start, or if the masters have lost their notes. Put a copy into an empty folder."
races = ["copy-over-the-folder-believed"]
+++

# A recent copy that is written over the store's folder is believed

## How it shows

An independent tester of the fixes found it. It is a case that the fix for [a recent copy](recent-copy-of-disk-believed.md) misses. The copy goes back by `cp -a COPY/. STORE`, the cluster starts without a warning, and what was synced after the copy is gone.
If the folder is emptied first, nodes wait.

## The cause

The store knows a copy by its log's inode number and time of birth. `cp` writes into a file that exists, so both stay.

## Why it stays

The masters' [notes](../noting-the-disks-marks.md) have any copy refused that is more than 1.5 s old. For a younger one, the folder holds the very bytes that a power cut at that moment would have left, so [the proof for a replica](recent-replica-of-disk-believed.md#why-no-fix-is-possible) holds for all that the files contain.

Unlike a replica, `cp` does leave a trace in the files' change times. But so does a `chown`, a `chmod`, a relabelling by SELinux, or a backup that puts times of access back, and those leave the right disk.
A store that went by them would keep a farm from starting by itself after a power cut (P87), as `provenance` [already can](moved-store-keeps-nodes-waiting.md). That is reasoned, and was not built.

## The test

[`copy-over-the-folder-believed`](../../tests/bugs/lost/copy-over-the-folder-believed.py) is expected to fail, unless etcd or a master happens to hear in time.
[`store-without-noted-sync-believed`](../../tests/bugs/lost/store-without-noted-sync-believed.py) writes an older copy over the folder, which is refused.
