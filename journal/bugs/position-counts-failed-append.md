+++
status = "fixed"
+++

# An append's position counted a failed append

It came with [telling readers first](../telling-readers-first.md), and was in no release.

## How it showed

Appends to a hot log failed in an outage. As it ended, one node appended alone, and its position was 68 or 70 in a file of 65 bytes. It was wrong in 17 of 19 runs. Often the failed bytes were the program's own last try.

## The cause

A host takes a failed size back only 100 ms after the telling has ended. An append that begins before that is placed by the kernel at the failed size, and no reply can mend the position.

## The fix

**An append lands away from a size that a failed change may have made false only if it overlaps another change of the file's size.** Otherwise it gives `EIO` and writes nothing, and its kernel has the true size by then. `fs::hot::false_ends` has the rule.

- The sender remembers the greatest size that it has been told, until the file shrinks or is closed. An append from such a size says so in its one call, and the host only compares two numbers.
- If the file is shorter, the sender looks for a second for a change that overlaps its append: the size moves, a shrink is announced, or a node is being recovered. It then appends, as in [any race](racing-append-position-is-wrong.md).
- After an append that the node has abandoned, the next is made only at the kernel's very offset. If the file ends elsewhere, it first waits until no host would take the abandoned one, which is 4 s.
- A size is taken back by a message of its own, so that this is not taken for a shrink.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| The host refuses while a failed proposal stands | The kernel's size outlasts the host, and the deferral, which the taking back itself ends |
| Refuse every append that would land short | A truncate would fail the appends that race it. So would a node's death on a busy log, whose groups it makes fail |
| [Move the position](racing-append-position-is-wrong.md#stopping-the-caller-again) after just those appends | It gives no error, but does nothing under a debugger or for a ring, and a paused daemon can leave the caller stopped |
| A truncate first tells its watchers the old size | It needs no wait to tell a shrink from a failure. But each truncate of an open file pays a round trip under its lock, and a busy log needs the wait anyway |
| **The sender refuses, unless it finds an overlap** | A refusal takes a second. A shrink's notice [can take longer](append-beside-late-truncate-fails.md) |

**My wrong guess** was that a failed append could only make the kernel's size too great. With just that half of the rule, the script still showed a wrong position in 2 of 10 runs: 1,026 for a line that ended at 4,848.
As the outage ended, thousands of tries had been failed just after they were sent, and hundreds of those landed during the one that succeeded.

## What stays a race

A node that dies while it appends never returns from that call, which is under way until its recovery. So an append that waits meanwhile can have a wrong position, as in 0.6.0 when a writer's last appends were lost.
To refuse it would make one node's death fail another's calls. A sender cannot tell whose append its size was for, so any node's recovery counts, [until this kernel has the size that it left](append-after-death-fails.md).
An independent check [agrees that this is a limit](racing-append-position-is-wrong.md#beside-a-nodes-death).

A node's first append after one that it has abandoned is held to the kernel's offset, [until the file's size is known again](first-append-after-outage-fails.md).

## The tests

[`position-counts-failed-append`](../../tests/bugs/wrong/position-counts-failed-append.py) is unchanged. In the simulator, `proposals::an_append_after_a_failed_one_has_the_right_position_or_writes_nothing` fails without the first half of the rule, and `an_append_after_a_failed_one_that_lands_has_the_right_position_or_writes_nothing` without the second.
`an_append_that_overlaps_a_dead_nodes_does_not_fail` and `an_append_that_races_a_truncate_does_not_fail` each fail without their exception.
