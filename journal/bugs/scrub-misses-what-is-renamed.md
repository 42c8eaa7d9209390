+++
status = "fixed"
+++

# `scrub` missed what was renamed meanwhile

A model found it, as it read release 0.7.0.

## How it showed

After a rename of a folder above it, `scrub` skipped the rest of that folder. It also missed a file that moved into a folder that it had finished. It could exit with 0.

## The cause

It named a file by its path for each MiB, took `ENOENT` for a deletion, and listed each folder once.

## The fix

The walk goes by descriptors (`cli::scrub::walk`). Those of files are `O_PATH`, so a scrub still counts as no use of them.
It remembers each inode, and lists everything again until no folder has changed between two passes. That proves that it has missed nothing.

A farm at work never gives that proof, so five passes end it too. Whatever two passes have listed but not found is then reported as not checked.
To be missed, a file must slip past all five listings, by a move during each. A second model [showed that](scrub-passes-though-a-file-eludes-it.md), and such a scrub now exits with 3. A walk by inode numbers would close the gap for whole volumes, and needs a new request.

## The cost

Nothing in a task. A scrub lists each folder two to five times, and keeps up to 40 bytes for each file. It reads a file with several names only once.

## The test

[`scrub-misses-what-is-renamed`](../../tests/bugs/wrong/scrub-misses-what-is-renamed.py) fails without the fix.
