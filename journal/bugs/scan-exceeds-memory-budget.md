+++
status = "open"
class = "hangs"
issue = "**A node can pass its memory budget** in a very fast scan, and a master when it takes over another's locks, or has some 200,000 running programs to keep track of. Leave some memory to spare."
races = ["scan-exceeds-memory-budget"]
+++

# A very fast scan can take a node past its memory budget, and a rebuild a master

## How it shows

A node that scanned millions of files passed its memory budget by 5%. Most of the cause has been removed, and it has not been seen since. A rebuilt master can pass its budget too. Leave some memory to spare.

## The cause

The budget counts the mount's record of an inode with the inode's lock. But a record stayed for 4 to 8 s after its last use, so their number followed the rate of the scan. In a heap profile of a node with 16 MiB, they were 5 MB of 17.

A master must take in every lock that the nodes report, or it could grant one twice. It then asks them to shed, but record locks cannot be shed.

By reading, the [room that a master keeps for running programs](full-master-loses-etxtbsy.md) can also take it past its budget, by about a quarter. That needs several users and some 200,000 running programs, and no test shows it.

The background is in [Thirty million files](../thirty-million-files.md).

## What was tried

**A record that is empty now goes when its lock does.** With 16 MiB, a scan of 100,000 files then reached 15 MiB, and five of 40,000 files from 13.6 to 14.5.

A second reading found nothing that needs an empty record to stay: whatever the kernel may still hold keeps it from being empty, or makes it anew.

The records of files that have been read, and of the names that the kernel has been given, still last for some seconds. So by reading, a faster machine could still pass the least budget.
The fix that is left to try is to count those, and to give out shorter timeouts while they are too many. For the master none is possible.

## The test

[`scan-exceeds-memory-budget`](../../tests/bugs/stuck/scan-exceeds-memory-budget.py) showed the bug before that change, and now passes. It is still listed, since its margin is under 2 MiB.
