+++
status = "fixed"
+++

# `find -atime` picked files that had just been read

## How it showed

In a trial of release 0.6.0 as a studio would use it, `find -atime +90` chose a texture that had just been read. A purge would have deleted textures in use. `relatime` was accepted in `fstab`, and did nothing.

## The fix

[A file's first open of each day is recorded](../times-of-access.md).

## The test

[`find-picks-files-just-read`](../../tests/bugs/wrong/find-picks-files-just-read.py), and `opens` among the simulator's scripts.
