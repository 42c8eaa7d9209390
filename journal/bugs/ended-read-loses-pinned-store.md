+++
status = "fixed"
+++

# A direct read that ended and closed its file during a pause lost its store in silence

## How it showed

The daemon was paused during a direct read into a mapping. The read ended and its descriptor was closed before the daemon was back. `msync` returned 0, and the file had its old bytes.

## The cause

The supervisor dropped the page and retained nothing. [The looks that follow a pause](paused-daemon-loses-pinned-store.md) find only a pin or a descriptor that is still there.

## The fix

[The supervisor retains the pages](../splicing-write-backs.md#the-supervisors-write-backs), and hands back what has been stored to them. It needs Linux 6.16.

## The test

[`ended-read-loses-pinned-store`](../../tests/bugs/lost/ended-read-loses-pinned-store.py).
