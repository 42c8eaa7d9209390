# A store to a pinned page of a mapping is lost, though `msync` returns 0

**This bug is open.**

## How it shows

A store to a pinned page of a mapping is lost, though `msync` returns 0, if a pin that the daemon cannot see, such as an `ioctl`'s, meets a flood of stores, or the page could not be retained, as when the node's lease lapses. Read into a private buffer.

## The cause

The daemon retains written-back pages until a search finds no call that may have them pinned.

- The search misses some calls. While the kernel counts any pin, their pages are kept all the same, but only until half of the room is taken, or one page has been dropped 128 times.
  The kernel does not count an asynchronous read from NFS, whose page goes after five seconds, or after it has been dropped six times.
- Some pages cannot be retained: those that the supervisor acknowledges, those under a program's write lease, and those that a `syncfs` writes once the mount point has gone. A pin on one is reported only if it lasts until the next search,
  or, after a lapse, [if its descriptor is still open](paused-daemon-loses-pinned-store.md).
- Nothing is kept of a file that has been unmapped and closed, or of a page's part past the file's end.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

Retaining pages, [heeding the kernel's total of pins](counted-pin-loses-store.md) and [searching after a lapse](pin-outlasts-paused-daemon.md) each cured some cases. No interface shows a page's own count of pins.
Failing every sync after such a page would fail programs that pin nothing. The supervisor could retain pages too, which has not been tried.

## The test

`unseen-pin-loses-store` has an unseen pin beside a flood. The other cases are by reading.
