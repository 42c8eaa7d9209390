+++
status = "fixed"
+++

# An `O_TMPFILE` that is named as a quota's first count ends is never counted

## How it shows

A model, as a tester of 0.7.0, found it.

Files that are published by O_TMPFILE and `linkat` just as a quota's first count ends are never counted, and can grow without limit.

Jobs on three nodes have unnamed files open in a show, and give them names one after another. Meanwhile root sets the show's quota.
Afterwards `quota get` counts fewer files than `find` does, for good. Those files take any amount of data past the limit. `fsck` finds nothing wrong.

Right: once the count has ended, it is exact, and every file of the tree is bound by the limit.
Promises: P370, P372. It takes a rare call, during `quota set` or `quota remove`.

## The cause

While the table shows a walk, `Borders::admit_link` (crates/fs/src/calls/names/borders.rs) only tells the walker, and leaves the tag.
But `Walker::run` has called `Unwalked::end` some time before the table changes, and `Unwalked::add` then drops what it is told.
That is harmless for a file that had a name in the tree, which has been visited, but not for one that had none.

## The fix

A link gives its file the new tag itself, and tells the walker nothing. That saves a message.

A sibling, found by reading: `O_TMPFILE` gave up its directory's lock before it made the inode with that directory's tag. It now keeps the lock, as a create does.

## The test

[`link-at-end-of-count-escapes-quota`](../../tests/bugs/wrong/link-at-end-of-count-escapes-quota.py) showed it.

A second model attacked it with links of unnamed and of mapped files on three nodes, through eight changes of quotas over 24,000 files, and with the walker killed in the last. The final counts were exact, and `fsck` was clean.
