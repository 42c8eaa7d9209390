+++
status = "open"
class = "lost-data"
issue = "**Overlapping `syncfs` calls can share one error**, before Linux 6.18, on a mount that has left its mount point or is read-only there. Keep the mount point as it is while programs use a bind of it, or use `fsync`."
guests = ["detached/6.12"]
+++

# Overlapping `syncfs` calls share an error on a detached mount

## How it shows

A node has lost changes, and its mount is detached. From then on each lone `syncfs` fails, but some of those that overlap give 0. Linux 6.1 does not show it, since there a failed ring marks the superblock too.

## The cause

[The alarm](../a-bell-for-sync.md#failing) is opened through the mount point. Mounting again would wait for the very `syncfs`, and a handle that we kept would stop every unmount.

## What was tried

ab14e078 opened it through a copy of some program's descriptor, from `pidfd_getfd`, and every caller was told. It was taken out, since we add no new way of reaching into other processes.

A spare tripwire could be failed with no handle at all, but only once.
