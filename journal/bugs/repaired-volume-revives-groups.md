+++
status = "open"
class = "false-errors"
issue = "**`grow` leaves a volume damaged** if both superblocks had gone back to before a growth, and a repair has since given the later groups up. Run `grow` before any repair then."
races = ["repaired-volume-revives-groups"]
+++

# `grow` brings back groups that a repair gave up after both superblocks had gone back

## How it shows

`grow` leaves a volume damaged if both superblocks had gone back to before a growth, and a repair has since given the later groups up. Run `grow` before any repair then, which brings the files back.

An independent tester of [the fix that spares listed groups](grow-wipes-live-groups.md) found it, in three of three runs. It is a case of [the older bug](regrown-volume-revives-groups.md) that this fix let in again. No new file was seen to be harmed.

## The cause

The repair makes only the small volume's sectors of the group map anew. The later sectors still list the groups that it gave up, so `grow` does not wipe them, and nodes adopt them.

## What was tried

Wiping such groups regardless of the map cures this, but destroyed live files, which is worse. One fix is left to try, and has not been built: the repair could zero the map's later sectors.

## The test

[`repaired-volume-revives-groups`](../../tests/bugs/wrong/repaired-volume-revives-groups.py) is expected to fail.
