+++
status = "open"
class = "false-errors"
issue = "**A program with a `flock` on a directory in a scheduled snapshot is killed** when that snapshot is pruned or deleted. Lock a file, or copy the directory out first."
scripts = ["pruning-kills-directory-lockers"]
+++

# Pruning a snapshot kills the programs that have a lock on a directory in it

## How it shows

A program opens a directory under `snapshot serve`'s folder, and takes a `flock` on it. When the snapshot is deleted it gets `SIGKILL`, where other readers get errors. [The manual](../../docs/backup.md#the-schedule) says so.

## The cause

A snapshot is mounted by an ordinary node, which kills a lock's holder when it stops. That keeps two nodes from having one lock, but a snapshot's mount shares none.

[The fix for files](pruning-kills-readers-with-locks.md) leaves their locks to the kernel. It misses directories, whose `flock` [never reaches the daemon](../locks-on-directories.md). The daemon records a stake in each open directory (`mount::handles::directories`), and the killer asks the kernel who has its lock.

## What was tried

Nothing. By reading, a snapshot's mount needs no such stakes.

## The test

[`pruning-kills-directory-lockers`](../../tests/bugs/answers/pruning-kills-directory-lockers.py) showed it in ten runs of ten, with `snapshot delete` on the block store. Each time the holder of a file's lock lived. It does not try the schedule's own pruning, or Ceph.
