+++
status = "fixed"
+++

# Access lists take a tree past its quota

## How it shows

A model, as a tester of 0.7.0, found it.

`setfacl` is never refused by a quota, so a user takes a full tree as far past its limit as she has files.

A tree is at its limit of 1 MiB. A user makes small files, which are free, and gives each an access control list. Each list takes blocks, which are counted.
None is refused, and the tree ends at nearly five times its limit. A list of ten entries is enough to take a block, beside 200 bytes of data.
The same bytes as a `user.` attribute give EDQUOT.

Right: "a large `setxattr`" gives EDQUOT (docs/quotas.md). Lists are not among the things by which a quota may be exceeded.
Promises: P370, P371. It takes plain use, at a quota's limit.

## The cause

`change_list` (crates/fs/src/calls/access_lists.rs) does not call `answer_to_quotas`, as `change_extended_attribute` does.

## The fix

`lists::store`, through which every list is written, answers to the quotas. A list that needs no new block is never refused. It costs no event.

## The test

[`access-lists-pass-quota`](../../tests/bugs/wrong/access-lists-pass-quota.py) showed it.

A second model attacked it in a full tree, with lists of 1 to 500 entries. `chmod`, `chown`, a shorter list and a removal all worked, and `mkdir`, `mknod` and `O_TMPFILE` under default lists answered as in 0.7.0.
