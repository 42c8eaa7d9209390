+++
status = "fixed"
+++

# A `syncfs` failed once the mount point had gone

## How it showed

After `umount -l`, a `syncfs` of 1,024 scattered pages of a mapping failed after 26 s, and the next `msync` gave `EIO`.

## The cause

[Retaining pages](pinned-page-loses-store.md) brought this bug. Each write-back mounted the file system again, which waits for the `syncfs`. So all 64 threads blocked, and the other write-backs waited for those until their deadline.

## The fix

Only one thread at a time mounts again (`own_calls::Detours`). Once it has waited for a second, the other write-backs go on without retaining their pages. One search then looks for pins on all of them.

## The test

`syncfs-after-lazy-umount-fails` failed before the fix.

## The cost

Such a `syncfs` takes a second longer. The search follows the write-backs, so it misses [a pin that ends first](unseen-pin-loses-store.md).

## Attempts to break it

It was only read. While one detour is stuck, the others fail at once, and take no threads.
