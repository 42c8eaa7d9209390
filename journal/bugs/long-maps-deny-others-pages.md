+++
status = "fixed"
+++

# A user with no right to a file made others' mappings of it give `SIGBUS`

## How it showed

A file had a broken handle that was never mapped. A stranger made the list of its own mappings longer than 16 MiB, and root's new reader of the file died of `SIGBUS`.
An independent tester of [the fix for stale mappings](lost-lock-keeps-mapping.md) found it, and that fix had caused it.

## The cause

The mappings of every process that was no known bystander were read, and a list that could not be read counted as a stale mapping.

## The fix

Only the mappings of those who descend from the broken handle's users, or are of their accounts, are read. A list that cannot be read counts only for those accounts.
The last thread to fault through a handle counts among its users, so a daemon that has given up root is still found.

## The test

`tests/bugs/users/long-maps-deny-others-pages.py`, and `tests/bugs/lost/hidden-holder-goes-on.py` for the daemon.

## The cost

A mapping that [cannot be traced](daemon-escapes-lost-lock.md) to the broken handle now escapes. No format or protocol changed.

## Since then

That mechanism is deleted: [a lost lock ends its holder](../a-lost-lock-ends-its-holder.md). [`lost-lock-ends-its-holders`](../../tests/bugs/lost/lost-lock-ends-its-holders.py) replaces `hidden-holder-goes-on`.
