+++
status = "fixed"
+++

# A rename published a file whose truncate or punch was lost

## How it showed

An independent tester of the promises found it, after [the fix for a lost write](rename-publishes-lost-write.md). A job cut, grew, punched or zeroed a synced draft, and closed it.
Its node was fenced, or its daemon crashed. The job's rename over the last good frame then returned 0, and the frame was the draft without that change (P201).

## The cause

Only a write made the file's next rename answer for its loss.

## The fix

A truncate and a `fallocate` do so too (`list_before_reply`).

## The cost

After a crash, one rename of such a file can fail though the change survived, as it can for a write. No tester has tried to break this fix.

## The test

[`rename-publishes-lost-truncate`](../../tests/bugs/lost/rename-publishes-lost-truncate.py) showed both of its cases without the fix, and passed 12 of 12 runs with it.
