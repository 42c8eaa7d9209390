+++
status = "fixed"
+++

# Masters kept inodes from before a repair

## How it showed

The nodes' machines lost power, and `fsck --repair --fence-crashed` mended the volume, as the runbook says. The next node to mount saw the root
from before the repair, and its first change wrote that back. `/lost+found` and the rescued files were gone, and the volume was damaged again.

## The cause

While an inode's lock is shared, its master keeps [a copy of the inode's sector](../a-value-with-the-lock.md), and sends it with each grant. The copy lasts
until the last holder is removed, and dead holders are removed only after a new node has joined and fenced them. A repair takes no locks, so
nothing told the masters that the disk had changed.

## The fix

Each repair puts a random stamp in the superblock. That stamp and the volume's id make its *edition*, which a node reads when it starts, and no node outlives a repair.
Each copy begins with the edition of the node that offered it. A node that is sent a copy of another edition reads the disk, and offers what it finds.
So a volume that has been formatted again is covered too.

Dropping a copy when one of its holders is marked dead would not have done: a farm without power is not even marked dead. Deleting the copies altogether was
tried. It adds a read of the disk for each inode that another node hands on, so a rename under 300 new directories on a slow disk took 12.9 s in the simulator, where 10 s are allowed.

## The test

`tests/bugs/lost/repair-undone-by-master.py`, and `a_repair_makes_a_new_edition_of_the_volume` in `crates/format/tests/format/repairing.rs`.

## The cost

A copy is 8 bytes longer. The stamp is part of format 4.

## Attempts to break it

At first the stamp was a count of repairs. But the remedy for a damaged superblock is to put back a copy, which may be from before the last repair. The next repair
then gave the volume the edition that it had had already, so the masters' copies would have been believed again. Two stamps now agree once in 2^32 times.
`no_edition_comes_again_after_an_old_copy_of_the_superblock_is_put_back` failed with the count. The loss itself was not run on real mounts.

By reading, an interrupted repair is safe, since its first write changes the stamp and keeps nodes out. So is a whole disk from a backup, which is refused until the masters have been stopped.

A second reading of the random stamp found nothing, beyond a chance of one in 2^32 that two repairs draw the same.
