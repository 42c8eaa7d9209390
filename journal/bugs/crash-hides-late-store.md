+++
status = "fixed"
+++

# After a crash, `fsync` succeeded for a file that had lost a store to a pinned page

## How it showed

A second reader of [the list of files at risk](fsync-hides-lost-store.md) found it. Another node took a mapped page during a direct read into it. The read returned, and the daemon died before it had merged the store.
On the next mount, `fsync` returned 0, and the file had the old bytes.

## The cause

The file was struck off the list, and the node's mark cleared, when its last writable page had gone. But [a pinned page](pinned-page-loses-store.md) is stored to after that, in a frame that dies with the daemon.

## The fix

A file stays listed while any of its frames is retained. A node that is stopping lets go of those that hold no late store, so a clean stop raises no alarm.

## The cost

[A false alarm](hot-file-fails-fsync.md) is back, for as long as frames are retained. That is at least 5 s, unless the file is closed. A file whose pages come and go is now struck off and listed again less often.

## The test

[`crash-hides-late-store`](../../tests/bugs/lost/crash-hides-late-store.py) failed without the fix.
