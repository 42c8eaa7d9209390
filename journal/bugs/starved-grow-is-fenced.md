+++
status = "fixed"
+++

# On a crowded machine, `grow` was fenced

## How it showed

`grow-still-wipes-live-groups` failed once, in a whole run at a load of 580. Its `grow`, which takes well under a second, was marked as lagging, and after 18 s was fenced for a slow link, on loopback. The nodes beside it stayed prompt.

## The cause

`grow` joins the cluster, takes a lock and renews a lease. But it was the only member that did not raise its priority, so it waited its turn among the machine's other work.

The test kept nothing that `grow` printed, so which gauge called the link bad is inferred. Most likely it was the pace of renewals, which counts up to 0.6 s of each of the process's own pauses.

The first suspect was the new toll on laggards. It only set the mark, and the verdict came from the older rule for bad links.

To reproduce it, `grow` was put at niceness 19 on one core, beside busy loops:

| Loops | Seconds | What happened |
|---|---|---|
| 2 | 7 | It grew the volume |
| 5, 9 | 18, 27 | It was marked as lagging, and grew the volume |
| 16 | 36 | It was marked as lagging, and then fenced, though for silence and not for its link |

## The fix

`grow` takes the daemons' priority. [`starved-grow-is-fenced`](../../tests/bugs/stuck/starved-grow-is-fenced.py) compares the two, and failed without the fix.

The rules for fencing stay. A member whose renewals all come late [has no lease, and so keeps its locks](slow-disk-path-freezes-farm.md), whether its path or its processor is to blame.

## What is left

Priority counts only within a session or a control group, and needs the privilege. So `grow` can still be starved. It then fails, and can be run again.
