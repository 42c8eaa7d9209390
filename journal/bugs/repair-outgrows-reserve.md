+++
status = "open"
class = "false-errors"
issue = "**A very large repair of a full volume is unsafe to interrupt, or is refused.** An unsafe one is made only with `--risk-interruption`; copy the disk first."
races = ["repair-outgrows-reserve"]
+++

# A very large repair of a full volume is unsafe to interrupt, or is refused

## How it shows

A volume is full, and a repair's new trees fit neither in its reserve, a five-hundredth of its blocks, nor in half of its journals. An interruption would damage those trees, so the repair is refused unless the operator adds `--risk-interruption`.
If the names for `/lost+found` need more blocks than the reserve and the lost directories have, the repair is refused with nothing written.

## The cause

A repair is safe to interrupt because new trees go to free blocks, or through the journals.

## What was tried

[It now uses the blocks that have no owner, and all the journals](repair-of-full-volume.md), which leaves only these cases.

The plan used only to warn of the first, and with `--yes` the repair went ahead before anybody had read that. It now stops with nothing written, and says to copy the disk and insist.
So nobody takes the risk unawares, at the cost that a script which repairs such a volume fails. The repair itself is no safer.
The refusal comes before `--json` prints its plan, so that needs `--risk-interruption` too, which changes nothing without `--yes`.

A fix is left to try for the first: to replace the trees in several passes, each of which frees room for the next. For the second there is no room to find.

## The test

[`repair-outgrows-reserve`](../../tests/bugs/wrong/repair-outgrows-reserve.py) is expected to fail, and shows the warning. It also asserts that the repair is refused until it insists.
