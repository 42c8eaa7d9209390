+++
status = "fixed"
+++

# A repair that had stood still destroyed files that were synced since

## How it showed

An independent tester of the operator's tools found it. A repair was paused after its first writes. Everything then said to run `fsck --repair`, and a second
repair succeeded. The farm mounted, synced 20 files and unmounted. Then the first repair went on, wrote its old bitmaps, root and superblock, and said "Repaired."
None of the files was left. A format that stood still did the same.

## The cause

Both wrote without a key, so nobody could fence them. The disk refused their writes only while a node was mounted.

## The fix

A repair or a format now [writes under a key](../../crates/format/src/tool_key.rs), whose highest byte tells it from a member's, and withdraws it at the end.
Whoever comes next to write preempts such a key: a repair, a format, `grow`, or a node before it reads the superblock. So a key that a killed repair leaves needs no flag.

A repair that follows an unfinished one may have made its plan while the other was still writing. So once it has fenced the other, it works the plan out again, and carries out that one, if its losses are those that were shown.

A device with `fencing = "agent"` has no keys. There a repair that follows an unfinished one is refused without `--fence-crashed`, by which the operator
says that the other has ended or its machine is off, as for crashed nodes. Nothing on such a device can stop a tool that the operator has wrongly given up for dead.
That includes a format, and a repair that stood still just before its first write, since neither has left a mark. Such a repair stops if a node has been in since, but has by then written its old superblock. [A claim has since cured that](stalled-tool-cannot-be-fenced.md).

## The test

`stalled-repair-writes-late`, `stalled-format-writes-late` and `unfenced-repair-is-overtaken` in `tests/bugs/lost`. In `crates/format/tests/format/repairing.rs`, a repair stands still after each of its
requests in turn, and `a_plan_that_an_earlier_repair_has_outrun_is_not_carried_out`. The keys have not been tried on a device with real reservations.

## The cost

A node asks for the list of keys once each time it joins. A repair that follows an unfinished one reads the metadata twice as often, and holds two plans in memory.
A second repair that is confirmed interrupts a first one that is merely slow. On a device, `format --force` takes a second or two longer, and a repair waits while something else on its machine has the device open.
The key of a killed repair [keeps NBD tools from writing](killed-repair-blocks-restore.md). The format and the protocols are unchanged.
