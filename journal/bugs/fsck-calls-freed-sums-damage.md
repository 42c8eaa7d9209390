+++
status = "fixed"
+++

# `fsck` called a volume damaged while a deleted file's checksums waited to be freed

A truncate or a delete cuts whole branches out of a file's tree, and the reaper frees them later. Since files have [checksums](../checksums-of-data.md), some of those branches hold sums.
The reaper knew that, and `fsck` did not: it reported "one of its offcuts has more than extents in it". Nothing was wrong with the volume. No release has it.

It showed only if a node stopped before its reaper had finished. That failed `a_quota_gives_enospc_until_something_is_deleted` once, in a whole run.

[`fsck-calls-freed-sums-damage`](../../tests/bugs/answers/fsck-calls-freed-sums-damage.py) showed it in four runs of four, and then in none of ten.
