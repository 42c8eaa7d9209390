+++
status = "fixed"
+++

# A very large repair of a full volume went ahead though it was unsafe to interrupt

Its finder was not noted when it was listed.

## How it showed

A volume is full, and a repair's new trees fit neither in its reserve, a five-hundredth of its blocks, nor in half of its journals. An interruption would damage those trees.
The plan only warned of that, and with `--yes` the repair went ahead before anybody had read the warning.

## The cause

A repair is safe to interrupt because new trees go to free blocks, or through the journals. [It uses the blocks that have no owner, and all the journals](repair-of-full-volume.md), which leaves only this case.

## The fix

It is refused with nothing written, and says to copy the disk and add `--risk-interruption`. So nobody takes the risk unawares, at the cost that a script which repairs such a volume fails.
The refusal comes before `--json` prints its plan, so that needs `--risk-interruption` too, which changes nothing without `--yes`.
If the names for `/lost+found` need more blocks than the reserve and the lost directories have, the repair is refused too, and says to delete some files first.

The trees [now go in several passes](repair-unsafe-to-interrupt.md), so the refusal is nearly always for one very large tree.

## The test

[`repair-outgrows-reserve`](../../tests/bugs/wrong/repair-outgrows-reserve.py) used to count the warning as the bug. It now requires the warning, the refusal, an unchanged volume, and a clean one after insisting.
