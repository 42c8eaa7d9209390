+++
status = "fixed"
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

## The fix

`admit_link` compares the file's tree during a walk too. It admits only a file with the tag that the walk gives, or the one that it replaces.
A file from the tree just around still looks like one that the walker has yet to visit, and may be linked. It then counts towards both trees, so no limit loses it.
A link during a walk looks at its directory's ancestors once more. Other links cost the same.

## The test

[`link-into-counted-tree-leaves-its-quota`](../../tests/bugs/wrong/link-into-counted-tree-leaves-its-quota.py) showed it.

A second model attacked it with links of unnamed and of mapped files on three nodes, through eight changes of quotas over 24,000 files, and with the walker killed in the last. The final counts were exact, and `fsck` was clean.
