# A very large repair of a full volume is unsafe to interrupt, or is refused

**This bug is open.**

## How it shows

A volume is full, and a repair's new trees fit neither in its reserve, a five-hundredth of its blocks, nor in half of its journals. The plan then says not to interrupt it, and an interruption damages those trees.
If the names for `/lost+found` need more blocks than the reserve and the lost directories have, the repair is refused with nothing written.

## The cause

A repair is safe to interrupt because new trees go to free blocks, or through the journals.

## What was tried

[It now uses the blocks that have no owner, and all the journals](repair-of-full-volume.md), which leaves only these cases.
A fix is left to try for the first: to replace the trees in several passes, each of which frees room for the next. For the second there is no room to find.

## The test

[`repair-outgrows-reserve`](../tests/bugs/wrong/repair-outgrows-reserve.py) is expected to fail, and shows the warning.
