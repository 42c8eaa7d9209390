+++
status = "limit"
class = "wrong-data"
issue = "**`getcwd` gives `ENOENT`, and mounts beneath a directory are detached** in some races with another node's move of it. Do not mount on directories that move."
races = ["getcwd-fails-beside-moves", "getcwd-fails-in-a-ring-of-renames"]
+++

# `getcwd` gives `ENOENT`, and mounts beneath a directory are detached

## How it shows

`getcwd` gives `ENOENT`, and mounts beneath a directory are detached in some races with another node's move of it. Do not mount on directories that move.

## The cause

A moved directory's entry is normally renamed in the kernel. In five cases it is discarded and brought back, as when three directories take each other's names by exchanges. Four failures of the races are not traced.

The background is in [Directories that move](../directories-that-move.md).

## What was tried

A rename now [waits for the other kernels to follow it](getcwd-lags-behind-rename.md), so a node no longer falls behind by several moves unless it is slow, or is renaming directories itself.
One mover that passed three names round had given `ENOENT` in 4 of 6 runs of 10 s, and now did so in none of 6.

For a node that has fallen behind, FUSE gives only renames, exchanges and lookups to move an entry with. None of them turns a ring of three in one step, so one directory must be discarded or bear a false name meanwhile.

**A ring that was made by renames is now cured.** Replaying every announced move would not do: a move is announced before it is made, and may fail, so `getcwd` could show a name that never existed.
But each announcement also gives the name that the directory *has*. So one member of the ring now steps aside to a name that it has had since the one in the kernel, if that is free and in the same parent. The others then follow one by one.
`getcwd` can show that name for a moment, which is true and newer than the one that it showed before.

The first build still gave `ENOENT` in 5 of 5 runs. Each member has an errand, all three found the ring, and the two that could not step aside discarded an entry. A discard now needs every member to have lain still. The script then passed 6 of 6 runs.

A ring of exchanges, or one through another parent, has no such free name, and still discards an entry: 6 of 6 runs. Replaying an exchange would need proof that it was made, which no message gives.
For the other cases no fix is known, since `lookup_fast` calls `d_invalidate` whenever `fuse_dentry_revalidate` is told of another inode or of none.

## The proof

Checked against Linux 6.12.

1. `getcwd` gives `ENOENT` for an entry that has been discarded, and calls no file system (`fs/d_path.c:424`).
2. A walk checks a name that has lapsed with a lookup. If the answer is another inode or none, `fuse_dentry_revalidate` returns 0 (`fs/fuse/dir.c`), and `lookup_fast` discards the entry and detaches its mounts (`fs/namei.c:1708-1712`).
3. A node that is slow or paused [cannot have moved the entry first](getcwd-lags-behind-rename.md#the-proof). Such a walk must then be given a name that is no longer true, or an error, or the true answer, which discards the entry.
4. With no walk at all, one step moves at most two entries (`__d_move`, `fs/dcache.c:2752`). So a ring of three cannot turn unless one is discarded, or bears a name that it may never have had.

An error from `getcwd` is the least of those evils. The entry is brought back at once. The proof shows that such cases exist, and not that each untraced failure below is one.
[The tildes](getcwd-gives-tildes.md) were ours, and have gone.

## The test

[`getcwd-fails-beside-moves`](../../tests/bugs/wrong/getcwd-fails-beside-moves.py) is expected to fail, though it may pass by chance. It pauses its node during each round of exchanges.
Its earlier round, of four renames, is now `getcwd-fails-in-a-ring-of-renames`, which must pass.

`the_kernel_follows_what_other_nodes_do_to_directories` must pass, but can meet this bug on an overloaded machine. At b8222f7, with 8 or 12 copies and four spinning programs on four cores, 1 of 336 runs failed:
a directory that two nodes renamed in turn, beside a walker, showed as deleted. The logs did not say which case that was.

## Attempts to break it

A second reader read `lookup_fast` and `fuse_dentry_revalidate` in the kernel's source, and agrees. Only the errors `ENOMEM` and `EINTR` spare the entry, and those fail the caller's walk.

## Plain renames have it too

`getcwd-fails-in-a-ring-of-renames` was taken for cured, but gave `ENOENT` once in a whole run of the tests. With eight copies at once, it showed in 1 of 16 runs of release 0.5.0, and in none of 16 of c115f39e.
That case is not traced, and its script is now listed as a race of this bug.
