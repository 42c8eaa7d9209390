+++
status = "fixed"
+++

# `msync` gives `EIO` in races with no fault

## How it showed

Four of 6,489 races gave `EIO` from `msync` at f5e8b610, and four of 4,424 at ed48f36f. [The soak runs](../soak-runs.md) tell of both.
Each had a punch or a zeroing, and stores to its page on the same node. The node logged `a punch has wiped stores that raced with it`.

    scripts/isolated target/release/audit races --seed SEED --repeat --races 100

| Seed | Beside the stores | Failed at ed48f36f | With the fix |
|---|---|---|---|
| 4061240567 | A punch, and another node's append and `fsync` | 248 of 300 | 0 of 100 |
| 4061241797 | A zeroing | 74 of 100 | 0 of 100 |
| 4061242495 | A zeroing of a hot file | 92 of 100 | 0 of 100 |
| 4061244033 | A punch of a hot file, and another node's store | 8 of 100 | 0 of 100 |
| 2600418224, 2600418236 | Found later, in the same way | Not counted | 0 of 100 each |

The machine was overloaded in both columns.

## The cause

The audit stores by a `pread` into its mapping, so as to get `EFAULT` in place of `SIGBUS`. [A detention](../detaining-a-late-fault.md) stops a thread only as it leaves the kernel.
So that call went on, stored to the page that had been handed out, and the wipe dropped it. An earlier script missed this because it stored with an instruction.

**The store was really wiped, and as a rule rightly.** Its call overlapped the punch, so it may count as the earlier of the two, as it already did on an edge. The `EIO` was the bug.

## The fix

[Stores that come before a punch](../stores-before-a-punch.md) has the rule, the designs that lost, and the cases in which a sync still reports a wiped store.

## The test

[`races-fail-msync`](../../tests/bugs/wrong/races-fail-msync.py) aims such a read at punches and at zeroings that extend. Release 0.6.0 gave 14 wrong answers in 768 punches and 29 in 585 zeroings, in 4 s each.
