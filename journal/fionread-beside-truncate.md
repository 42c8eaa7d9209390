# `FIONREAD` counts from an old size during another node's truncate

**This bug is open.**

## How it shows

A third node can see a file's smaller size before the truncate has returned, while `FIONREAD` on a watcher still counts from the old one.
By reading, the old size also outlasts the truncate for a moment if the watcher is truncating or appending to the file itself, or if a thread of its gets no processor for 3.2 s.
The same holds between the recovery of [a crashed host](crashed-host-leaves-old-end.md) and the watchers' reviews, when `sendfile` and mappings can miss its last, unconfirmed appends.

## The cause

`file_ioctl` answers from the kernel's size, and only a reply lowers that. A watcher can give that reply safely only under the inode's lock, which other nodes may get first.

## What was tried

[Having the watchers review the size](fionread-gives-old-size.md) before a truncate returns ended the lasting case. Keeping other nodes out until then has not been tried.

## The test

[`fionread-beside-truncate`](../tests/bugs/wrong/fionread-beside-truncate.py) is expected to fail.
