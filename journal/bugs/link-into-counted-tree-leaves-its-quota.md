+++
status = "open"
class = "wrong-data"
issue = "**A file leaves its quota if it is linked into a tree that is being counted**. Make no links into a tree during its first count."
scripts = ["link-into-counted-tree-leaves-its-quota"]
+++

# A file leaves its quota if it is linked into a tree that is being counted

## How it shows

A model, as a tester of 0.7.0, found it.

A show has a quota of 1 MiB. While root gives another tree its first quota, a user links one of the show's files into that tree, as `cp -l` does.
The link succeeds, though it gives `EXDEV` before and after the count. The count then takes the file out of the show's quota, for good.
The user removes the new name again, and writes 16 MiB to the file inside the show. `quota get` says that the show has nothing.

Right (P374, P370, P372): a link between directories under different quotas gives `EXDEV`, and no tree goes past its quota.
The manual allows a loose limit during the first count only for the tree that is counted.

It takes plain use while a count runs, which lasts long in a large tree. The recorder met it as a quota was set around the show.

## The cause

`Borders::admit_link` (crates/fs/src/calls/names/borders.rs) returns as soon as the new name's tree is being walked,
before it compares the file's own tree. `Walker::take_in` (crates/fs/src/calls/quotas/walk.rs) then moves any file that it is told of.

## What was tried

Nothing yet.

## The test

[`link-into-counted-tree-leaves-its-quota`](../../tests/bugs/wrong/link-into-counted-tree-leaves-its-quota.py) is expected to fail.
