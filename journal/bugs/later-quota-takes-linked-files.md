+++
status = "open"
class = "wrong-data"
issue = "**A later quota takes a tree's linked files out of its count**, and they can then grow without limit. Set the outer quotas and those of users first."
scripts = ["later-quota-takes-linked-files"]
+++

# A later quota takes a tree's linked files out of its count

## How it shows

A model, as a tester of 0.7.0, found it.

A tree passes its limit, and its count is wrong, once another quota has been set that also has a name of its files.

A show has published 8 MiB with `cp -al` into a library, and then gets a quota of 10 MiB. It counts the 8 MiB, as it should.
Then root gives an unrelated user a quota. The show's count falls to nothing, though no file has changed. It takes 10 MiB more,
and the published files can then grow in it without any limit. `ln show/a show/b` gives EXDEV within one folder.
The same follows from a quota on the library, or on a folder around both.

Right: docs/quotas.md says "A file that has names both inside and outside a tree when its quota is set counts in that tree".
Promises: P370, P372, P373. It takes plain use.

## The cause

`Walker::take_in` (crates/fs/src/calls/quotas/walk.rs) gives the new tree's tag to every file that it meets, even one
that has another living tree's tag. A first quota for a user walks the whole volume. `admit_link` then compares that tag with the folder's.

## What was tried

Nothing yet.

## The test

[`later-quota-takes-linked-files`](../../tests/bugs/wrong/later-quota-takes-linked-files.py) is expected to fail.
