+++
status = "open"
class = "false-errors"
issue = "**A rename onto a directory gives `EINVAL`** if another node has just moved the target out from beneath the source, and this node's kernel is slow to follow. Try again."
races = ["cached-source-gives-einval"]
+++

# A rename onto a directory gives `EINVAL` just after another node's move

## How it shows

One node moves a directory out of another, and a second node's kernel cannot follow at once. A program there, which works beneath the moved directory, renames the old parent onto a directory in its working directory.
If the old parent's name was cached, it gets `EINVAL`, as for a directory that is moved into itself. By reading an exchange can too, but one that was tried succeeded.

## The cause

[A rename that spans a move is made to start over](rename-gives-einval.md) by failing its second lookup. A cached source sends no lookup, so we can only guess that it is the source.
`name_across_a_move` does not act on that guess if the target is a directory that the kernel has, since a failed lookup detaches the mounts beneath it, and the working directories in it.

## What was tried

The kernel gives `EINVAL` straight after that lookup, so there is no later request to refuse. Two cures were built that fail the lookup on the guess. With each the script's rename succeeded, and each was worse than the bug.

| The lookup is failed | An unrelated rename beneath the moved directory |
|---|---|
| For any directory | Detached a mount beneath the directory that it renamed |
| Only for an empty directory | Detached the mount on an empty mount point, and renamed that, where `EBUSY` is right |

Without either, the mounts stayed. One fix is left to try: read the source's path from the caller's memory, and act on the guess only if its last name is the cached one. It would not help a rename through an `io_uring`.

## The verdict

The kernel decides alone, for GFS2 too, and the call changes nothing. The only cure would be to read paths from the caller's memory.

## The test

[`cached-source-gives-einval`](../../tests/bugs/wrong/cached-source-gives-einval.py) is expected to fail.
