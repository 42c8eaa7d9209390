+++
status = "fixed"
+++

# `cp` and `sendfile` fail while a broken handle has the file mapped

## How it showed

A program has mapped a file through a handle that is open for reading and writing, and a fencing has broken that. Until it unmaps the file, `sendfile` from it, and `cp` within the volume, give `EIO` on that node, even through a new handle.
`read` works. An independent tester of [the fix for stale mappings](lost-lock-keeps-mapping.md) found it, and that fix causes it.

## The cause

The kernel splices through the page cache even for a handle that bypasses it. A page that it was given would serve the stale mapping too, which could then store over the new holder's data. So the fill is refused.

## What was tried

Nothing has been built, since the page cannot be given, and the error is the lesser harm. To serve `copy_file_range` in the daemon would mend `cp`, but not `sendfile`.

## The fix

[The holder is killed](../a-lost-lock-ends-its-holder.md), and its mapping goes with it. So no fill is refused any more, and `stale_mappings` is deleted.

## The test

`tests/bugs/wrong/stale-mapping-fails-copies.py`.
