+++
status = "fixed"
+++

# `mv` of a quota's top across a border ends the quota

## How it shows

`shows/comet` has a limit, and `archive` has a quota of its own. `mv shows/comet archive/` succeeds, and `quota list` no longer has the show. The same goes for `mv shows archive/`. A rename within one tree always kept the quota.

## Cause

The rename gave `EXDEV`, so `mv` copied the tree and removed the original. A quota belongs to its top's inode.

## Fix

Such a rename gives `EPERM` if the directory is a top or has one beneath it, and `mv` stops. That is found out only after a refusal, by climbing from each top, so no other rename pays for it.

To let the rename through would be kinder, since a tree's inodes keep their tag. It was not built: the table says which tree is within which, and would have to change with the rename through any crash. The new surroundings' limit and allowances would have to take in the whole tree too.
A program that copies after any error, as Python's `shutil.move` does, still leaves the quota behind.

The tests are the story `no_folder_with_a_quota_in_it_is_left_for_mv_to_copy`, and a real `mv` in `df_and_status_show_a_quota_and_a_mapping_that_reads_takes_none_of_it`.
