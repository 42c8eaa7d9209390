+++
status = "fixed"
+++

# A freed inode was written over the new file that had its sector

## How it showed

It was a lead from reading, and a tester's script then showed it in four of four runs. Four of four fsynced files gave `EIO`, and `fsck` called the volume damaged. Two of the runs had no crash at all.

A node deletes files that are open elsewhere, and unmounts. The caretaker frees them for the vacant slot. Its recall of their pages is slow, and it waits for their group until its turn is over.
The first node mounts again, and gives the sectors to new files. The caretaker's write in place, or the replay of its journal, then puts the freed inodes over them.

## The cause

A freed inode waits in a slot's list until its sector has left the journal. The caretaker listed it in the vacant slot, while its own journal had the change. The slot's next holder looked only in its own journal.

## The fix

The caretaker lists the inode in its own slot. The slot's demote could have waited for every listed inode instead, but a joining node would then wait for all that.

## Why the simulator had not seen it

It checked only what a program sees, which takes a second coincidence: the write or the crash must come after the sector's next use. So it now checks [the rule itself](../../crates/sim/src/files/custody.rs):
no block changes while another member has it dirty, or in its journal.

A first probe asked every other node's cache at every change, through a list of all nodes inside `fs`. The one that was kept remembers who changed each block last, and asks only when that is somebody else.
It reads that member's journal from the disk, as a replay would. So it covers dead members and the journal's copies of file data, and does not trust the writer's own bookkeeping. It throws no dice, so seeds are as they were.
In production it costs a test for an empty cell in each transaction.

## The test

[`vacant-slot-replays-freed-inode`](../../tests/bugs/lost/vacant-slot-replays-freed-inode.py), and the story `reaping::an_inode_that_the_caretaker_freed_is_not_used_again_while_its_journal_has_it`.
With the fix reverted, the story fails at the new check, with no crash: "node-2 changed block 0x11224000, which is in node-1's journal".
The script replaces a first one that gave a verdict without checking that the sectors were used again.
