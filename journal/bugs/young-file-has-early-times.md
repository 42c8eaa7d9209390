+++
status = "fixed"
+++

# After a crash, a synced young file had times from before it was made

## How it showed

A node made files in a hot directory, synced the directory, and crashed. The files were there, but their times were up to 2 s too early.

## The cause

The node had committed their inodes ahead of need, to save a commit in each create. A crash left an inode with the times that it had been given then.

## The fix

Such *loose* inodes [are deleted](crash-in-big-directory.md). A new inode is now committed, with its times, before its name is made.

## The test

[`young-file-has-early-times`](../../tests/bugs/wrong/young-file-has-early-times.py) compares the times of 60 such files before and after a crash.

## The cost

A create in a hot directory waits for [one more commit](crash-in-big-directory.md#the-cost).
