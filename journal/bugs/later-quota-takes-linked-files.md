+++
status = "fixed"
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

## The fix

`Table::tree_of_file` says which tree a file belongs to: it leaves a tree that has a quota only for one within that. The walker asks it for all but named directories. It costs no event.

The rule does not look at the count of links. A name can go between the listing and the visit, and the file would then be taken from the tree that has its only name.
A file has one tag, so a second tree that has a name of it does not count it, as the manual says.

## The test

[`later-quota-takes-linked-files`](../../tests/bugs/wrong/later-quota-takes-linked-files.py) showed it. The story `a_file_with_names_in_two_trees_stays_under_the_limits_that_it_has` makes six changes of quotas.

A second model attacked it by ending each of two quotas that share a file, and found [a case that stays open](ended-quota-frees-linked-files.md).
