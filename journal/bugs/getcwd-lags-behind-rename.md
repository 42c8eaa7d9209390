+++
status = "limit"
class = "wrong-data"
issue = "**`getcwd` can give an old path just after another node's rename,** if its own node is renaming directories too or is slow, during an `rmdir`, and for a moment after one that overtakes a rename which has waited for over a second. Use relative paths."
races = ["getcwd-lags-behind-rename", "slow-rename-revives-path"]
+++

# `getcwd` can give an old path just after another node's rename

## How it shows

`getcwd` gives an old path after another node's rename has returned, if its own node was renaming or removing a directory too, or could not follow within 0.1 s. Two nodes can also differ while a rename or an `rmdir` is running. Use relative paths.

A removed directory's path can also [come back for a moment](late-rename-revives-path.md) behind a rename that has waited for a silent node.

## The cause

`getcwd` sends no request, and a kernel moves an entry only under its locks on the parents. The background is in [Directories that move](../directories-that-move.md).

## What was tried

The everyday case is cured. A rename used to return as soon as the other nodes had heard of it. It now gives up its cluster locks, and then waits until each node that knows the directory has moved its entry.
Since its reply then comes after its locks may have left, a cached name that it carries along is made to lapse. `a_rename_shows_on_another_node_as_soon_as_it_has_returned` in the simulator's scripts pins that.

The rest cannot be cured. `getcwd`, in `fs/d_path.c`, reads the tree under RCU and spin locks, and calls no operation of the file system, so it cannot be made to wait, and two kernels must differ for a moment.
And `vfs_rename` sends its request under the locks that `lock_rename` took, with no request after it has released them. Every way to move an entry, `d_move` in a rename or `__d_unalias` in a lookup, needs those locks.
So if two nodes rename directories in one parent at once, neither kernel can follow until its own rename has returned, and one rename must return first. A node that is waiting for others therefore answers at once.

A node first tried to follow for a second. With three nodes moving directories beside other work, 3 of 151 renames then waited for all of it, probably behind second passes. So the limit is 0.1 s. That limit is a choice, and not part of the proof: without it, any user could hold up other nodes' renames. No fix is left to try for the lag.
One is for the path that comes back: a node could answer a remover only after its own rename's reply, however late. Every such removal would then wait for the silent node too.

With one mover, 50 of 50 paths had been old, and now none was. The cost was measured once, on a busy machine with four nodes that all held the directories: in eight workloads, directories were renamed at 0.5 to 0.8 of the earlier rate.
The longest rename took 0.15 s. By reading, walks through the two parents on the mover's node wait meanwhile. If a node fails between its two answers, the rename waits until it is marked dead.

## The proof

Checked against Linux 6.12.

1. `getcwd` reads the kernel's tree under RCU, and calls no file system (`fs/d_path.c:412-448`). So it cannot be delayed or failed, and two kernels differ while a rename or an `rmdir` is under way.
2. No notification moves an entry. A rename does, after its reply (`fs/namei.c:5079, 5094`), and it holds both parents from before its lookups until then (5171 to 5242). A lookup does, under the new parent's lock (`fs/dcache.c:2901`).
3. Let two nodes each rename a directory in one parent. Each kernel holds that parent until its own rename is answered, so neither can follow the other's until then. One must be answered first, and its caller can then see the old path on the other node.

Two bounds are choices, and not part of the proof. A slow kernel is given 0.1 s, since any user can keep a parent locked, and could otherwise stop other nodes' renames.
And a removal does not wait for a late rename's reply, which would make it wait for a third, silent node.

By reading, GFS2 tells other nodes nothing until their next lookup.

## The test

[`getcwd-lags-behind-rename`](../../tests/bugs/wrong/getcwd-lags-behind-rename.py) is expected to fail, though it may pass by chance. With the argument `alone`, only one node renames.
So is [`slow-rename-revives-path`](../../tests/bugs/wrong/slow-rename-revives-path.py), for the path that comes back.

## Attempts to break it

A second reader read `getcwd`, `do_renameat2`, `vfs_rename` and `__d_unalias` in the kernel's source, and agrees with the proof.

A user kept the parent locked on a third node, and each rename then took 0.1 s. Another node renamed, removed or replaced the directory in that time, in 28 rounds. No name was stale, no rename failed, and no path stayed wrong.
But [a removed path came back for a moment](late-rename-revives-path.md).
