+++
status = "fixed"
+++

# One `du` empties a node's page cache

## How it shows

A node has read 80 MiB of textures. A `du` there walks 50,000 other files, and the next reads fetch all 80 MiB from the disk again. That broke P36.

## The cause

Pages are cached under their file's lock. A node keeps 43,690 locks by default, and evicted the one that was used longest ago, whatever it covered.

## The fix

A lock is marked when the kernel is given a page under it. The mark goes with the lock, or when the kernel forgets the inode. Eviction passes over marked locks while they are at most three quarters of the budget, and a master that asks for locks back gets the unmarked first.

| Option | Against it |
|---|---|
| Count no lock that has pages, and let the machine's memory be the limit | Each costs the daemon 2 KiB. A million small files would take it to eight times its budget (P9) |
| Always evict locks without pages first | After one `grep -r`, pages would have every lock, and no directory's would stay |
| Keep pages without the lock, and compare a version at the next grant | A mapping shows its pages with no request, so only files that are not open could. Not built |

**What is left.** A node that reads the contents of more than 32,000 files, at the default `memory`, still loses the pages that it used longest ago. And while it has that many, a walk that is repeated finds only 11,000 other locks cached.

## The tests

[`du-empties-the-page-cache`](../../tests/bugs/wrong/du-empties-the-page-cache.py), and `a_scan_evicts_locks_with_pages_only_past_their_share` in `lock`.
