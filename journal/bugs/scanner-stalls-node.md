+++
status = "fixed"
+++

# An on-access virus scanner got healthy nodes fenced

## How it showed

Two nodes stored to one mapping, with a scanner on each. Each was fenced in turn because `it would not give up Inode/…`, and its jobs got `EIO`.
Real ClamAV with `OnAccessPrevention` did that in 3 runs of 3, even when it was told to let root's opens pass. Appends, rewrites and renames were right.

## The cause

To retain a page that was written back, the daemon opened the file through its own mount. fanotify held that open until the scanner had read the file, and that read needed the lock that was being recalled.

## The fix

[A write-back brings its own pages](../splicing-write-backs.md), so a recall opens nothing.

## The test

[`scanner-stalls-node`](../../tests/bugs/stuck/scanner-stalls-node.py) has a stand-in for the scanner. ClamAV has not been run since the fix.

## Older kernels

There the daemon still opens files, but [no watcher hears of it](daemon-opens-mapped-file.md).
