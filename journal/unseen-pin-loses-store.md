# A store to a pinned page of a mapping is lost, though `msync` returns 0

**This bug is open.**

## How it shows

A store to a pinned page of a mapping is lost, though `msync` returns 0, if a pin that the daemon cannot see, such as an `ioctl`'s, lasts over 5 s, or the lease lapses meanwhile. Read into a private buffer.

## The cause

The daemon retains written-back pages until a search finds no call that may have them pinned. The search misses some calls, and some pages are not retained at all. This is by reading.

The background is in [A store to a pinned page was lost](pinned-page-loses-store.md).

## What was tried

Retaining pages cured the cases that were seen. No interface shows a page's own count of pins.

## The test

None has been written yet. It needs a pin that the search misses, such as a `process_vm_writev` that sleeps, held for over 5 s.
