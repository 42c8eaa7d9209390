+++
status = "limit"
class = "wrong-data"
issue = "**`FIONREAD` counts from an old size** while another node's truncate is under way, and `sendfile` can stop at one just as a crashed host's recovery ends. Call `fstat` first."
races = ["fionread-beside-truncate"]
+++

# `FIONREAD` counts from an old size during another node's truncate

## How it shows

A third node can see a file's smaller size before the truncate has returned, while `FIONREAD` on a watcher still counts from the old one.
By reading, the old size also outlasts the truncate for a moment if the watcher is truncating or appending to the file itself, or if a thread of its gets no processor for 3.2 s.
The same holds between the recovery of [a crashed host](crashed-host-leaves-old-end.md) and the watchers' reviews, when `sendfile` and mappings can miss its last, unconfirmed appends.

## The cause

`file_ioctl` answers from the kernel's size, and only a reply lowers that. A watcher can give that reply safely only under the inode's lock, which other nodes may get first.

## What was tried

[Having the watchers review the size](fionread-gives-old-size.md) before a truncate returns ended the lasting case.

Keeping other nodes out until then was built too. The truncater committed, kept the lock, and sent each watcher the new attributes, which it gave its kernel without a lock of its own. The script then passed.
But the kernel's cut waits for any page that is being filled, and that fill waits for the truncater's lock. So the lock must go first, and the file can grow under the cut.
Of 500 `sizes` seeds, 4 then gave a reader `EIO` or a mapping `SIGBUS`, against none before. On real mounts, with four readers and an appender for 12 s, truncates fell from 218 to 8, one took 3.2 s, and two reads failed.
That is worse than the bug, so it was taken out.

No fix is left to try. Only a reply with attributes lowers the size, and `fuse_change_attributes` always cuts the pages with it.

## The proof

Checked against Linux 6.12.

1. For a regular file, `do_vfs_ioctl` answers `FIONREAD` with the inode's size less the position (`fs/ioctl.c:858-863`). It takes no lock, and calls only the security modules. So FUSE can neither delay nor fail it.
2. Each kernel has a size of its own, and no message changes two at one instant.
3. So between the first kernel's change and the last one's, a program can ask the first and then the last, and get the new size and then the old.

Keeping every other call out meanwhile would not help, since both questions can be `FIONREAD`. Nor can a kernel be told without waiting for it: no notification lowers a size,
and `fuse_change_attributes` cuts the pages with it (`fs/fuse/inode.c:362-369`), for which it waits on their locks.

The proof does not cover the moment after a truncate has returned, or after a recovery. The fix for those was built, as told above, and gave readers errors.

By reading, GFS2's answer stays old until some call takes the lock.

## The test

[`fionread-beside-truncate`](../../tests/bugs/wrong/fionread-beside-truncate.py) is expected to fail.
