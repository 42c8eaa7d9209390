+++
status = "fixed"
+++

# Rewriting an unreadable sector gave a good sum to a changed byte beside it

A model found it, as a tester of 0.7.0.

## How it showed

A disk could not read one sector, and had changed a byte in the next. A program wrote the first anew. The changed byte was then served, and `scrub` called the file sound.

## The cause

The sum covers 4 KiB, so it was skipped if any sector was unreadable. The write then gave the block a new one.

## The fix

**The old sum must vouch for every byte that a change keeps** (`fs::volume::contents::patched_page`, which writes, punches and truncates all use). It does if it fits the block either before the change or after it.

So one sector can still be mended with the bytes that it had. Other bytes need the whole block: nothing can tell them from a changed neighbour. To keep such a block with no sum was no way out, since it would be believed.

A second model read the change and its test, and found no way past the rule.

## The cost

No event. A write of new bytes over just a rotten sector, or a truncate just before one, now gives `EIO`, as P448 says.

## The test

[`mended-sector-blesses-its-neighbour`](../../tests/bugs/wrong/mended-sector-blesses-its-neighbour.py) fails without the fix. `rotten-sector-cannot-be-rewritten` [had to change](../changes-to-tests.md).
