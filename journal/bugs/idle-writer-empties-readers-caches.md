+++
status = "open"
class = "false-errors"
issue = "**An unused `O_RDWR` handle keeps a file from being cached on two nodes**."
scripts = ["idle-writer-empties-readers-caches"]
+++

# An unused `O_RDWR` handle keeps a file from being cached on two nodes

## How it shows

An independent tester of file contents found it, on release 0.5.0.

Two nodes read an unchanged file again and again through `O_RDONLY`, and each pass takes all of its pages from the other's cache.
It is enough that some program on one of them has the file open with `O_RDWR`, and does nothing with it. A pass is up to 90 times as slow.

Right: from the second pass on, the reads come from the page cache. P36 excepts only reads through the writable handle itself.

## The cause

By reading: `SizeGate::fills_writable` (mount/src/pages/sizes/gate.rs) makes every fill exclusive while such a handle is open, whichever
handle it is for. That makes the file hot, and takes each page from every other node. Their next reads take it back in turn.

With CONTROL=1 the idle handle has `O_WRONLY`.

## What was tried

Nothing was built, since by reasoning none of these is safe. All handles share one page cache, and the kernel reports neither an `mmap` nor the first store to a page that it has.
So a page that was filled shared could be stored to while other nodes show the old bytes.

| Option | Against it |
|---|---|
| Fill shared for a handle that is read-only | A mapping of the other handle uses the same page, with no request |
| Rely on each `mmap` dropping the file's pages, as it does from Linux 6.6 | A reader can fill a page after the drop, and the daemon does not know that there was one |
| Look in `/proc` for a writable mapping at each fill | The drop comes before the mapping is listed, so a fill between the two sees nothing. A handle can also be passed to any process, so each fill would search them all |

It is left to try to give a writable handle an inode of its own in the kernel, and so a cache of its own. Locks, sizes and notifications would then have to span both.

## The test

[`idle-writer-empties-readers-caches`](../../tests/bugs/answers/idle-writer-empties-readers-caches.py) is expected to fail.
