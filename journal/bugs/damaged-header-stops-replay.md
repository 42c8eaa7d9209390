+++
status = "fixed"
+++

# A damaged journal header kept a dead member from being recovered

## How it showed

A lock client was given a free slot whose journal header had one bad bit, and was killed. Replay refused the header, so the member and its locks stayed until the volume was repaired.

## The cause

Replay could not tell such a header from one that had rotted in use. A node [writes a new one as it mounts](bad-free-slot-blocks-mounts.md), but a lock client never does.

## The fix

[The header has a copy](rot-in-last-record.md). Replay logs the damage and goes by the copy, whether the journal was in use or not. `fsck` reports the damage, and a repair mends it with no loss.

## The test

`tests/bugs/stuck/damaged-header-stops-replay.py`, and `a_journal_is_in_use_unless_its_header_or_the_copy_says_otherwise` in `crates/format/tests/format/journals.rs`.

## The cost

A repair writes the headers of all journals anew, and not only of those that held something.

## What is left

If the header and its copy are both damaged, the journal needs a repair, and the log names it.
