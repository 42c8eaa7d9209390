+++
status = "fixed"
+++

# Overlapping `syncfs` calls shared an error on a detached mount

## How it showed

A node had lost changes, or was frozen, and its mount had left its mount point or was read-only there. Each lone `syncfs` failed, but some of those that overlapped gave 0. Linux 6.1 did not show it, since there a failed ring marks the superblock too.

## The cause

[The alarm](../a-bell-for-sync.md#failing) is opened through the mount point. Mounting again would wait for the very `syncfs`, and a handle that we kept would stop every unmount.

## The fix

If the alarm cannot be sounded, the ring's callers are counted, by the search that rings already had. A lone one gets the ring's own error. One that comes after the count waits for a later ring, which is counted again.
With several, the node writes everything back and ends its mount before it answers. The tripwire then fails every handle, and no new one can be opened.

A frozen daemon's supervisor makes no search. It ends such a mount at the first ring that it must fail, which is after 25 s.

## What else was tried

- ab14e078 opened the alarm through a copy of some program's descriptor, and every caller was told. It was taken out, and [has since come back](old-kernels-end-detached-mount.md).
- A spare tripwire, only reasoned about, can be failed with no handle, and would keep the mount alive. But the next can be laid only while no `syncfs` is under way, so ending the mount would have stayed as its fallback.

## The tests

[`detached.sh`](../../tests/guest/detached.sh), which [had to change](../changes-to-tests.md#a-detached-mount-may-end), and [`detached-frozen.sh`](../../tests/guest/detached-frozen.sh). A read-only mount point takes the same path, and has no test.
