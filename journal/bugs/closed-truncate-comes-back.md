+++
status = "fixed"
+++

# A crash undid a truncate, a punch or a create that had been closed

A model found it, as a tester of 0.7.0.

## How it showed

A job emptied a file, cut one, punched one or made an empty one, and its `close` gave 0. Its node crashed. Another node read the old bytes or found no file, and `fsync` there gave 0.

## The cause

`close` committed only after a write or a writeback.

## The fix

**A `close` of a handle that can write, or whose open made the file, commits whatever that file has uncommitted on the node.** It does not ask what kind of change that is, so times, modes and lists are covered too. It also waits for a punch's second half.
A truncate or an allocation by another thread than the opener's ends [the sparing of children](../closing-commits.md#a-childs-close), as a write does.

An open with `O_RDONLY | O_TRUNC`, whose effect POSIX leaves undefined, is not covered. The kernel sends its truncate without the handle.

## The cost

| | 0.7.0 | Now |
|---|---|---|
| Commits for a task, in one run of `task-counts-rise` | 5.6 | 5.7 |
| Commits that an empty file's open and close wait for | 0 | 1, or 2 from a shell or `touch`, which close a copy first |
| `hotdir` on four nodes, creates a second | 4,648 and 5,656 | 3,266 and 2,349 |

The last row is from a crowded machine, and sets a release build against one that is not fit for timing. A task's other counts did not rise.
`bench populate` took twice as long, and now makes its empty files with `mknod`, which has no handle.

## A child's close

At first a child that had only inherited a new file committed it, so starting a program waited for the disk. `down_does_not_hang_on_mounts_that_are_stuck` failed for that, and is unchanged.
Now a close by another process leaves the commit to the opener, if that lives, has yet to close, and nobody has written. Only such a close, of a file with something to commit, reads `/proc`.

## Tests that changed

Two tests lost a change that had been closed. Their verdicts are the same. `lost-files-handle-gives-eio` makes its closed file with `mknod`, and `a_strangers_syncfs_does_not_use_up_the_error_of_a_program_whose_child_lost_a_change` truncates by path.

## The test

[`closed-truncate-comes-back`](../../tests/bugs/lost/closed-truncate-comes-back.py). The tester's script had all cases on one node, where the last `close` commits for all. Each now has its own crash.

A second model attacked it with creates and attributes in a hot folder while one to four nodes were killed, and with a fencing before the `close` of nine kinds of change. It found nothing.

It also set the tests that make many files beside 0.7.0, on four crowded cores. Each was run once. The times are within noise, and the counts at least 16% under their limits.

| | 0.7.0 | Now |
|---|---|---|
| `task-counts-rise`: commits, lock requests and disk requests, whose limits are 7.0, 10.9 and 23 | 5.3, 8.1, 16.7 | 5.6, 9.1, 19.1 |
| `rename-beside-truncate-stalls`: the longest rename, of 30 s | 3.1 s | 3.3 s |
| `open-files-outgrow-memory-budget` | 143 s | 128 s |
| The load of `shedding-after-a-masters-death-fences-node`, with 24,000 files: making and reading them | 13.8 s, 5.0 s | 13.5 s, 5.8 s |
| The load of `fsx_with_mappings…`, with 3,000 calls | 36.1 s | 37.7 s |
