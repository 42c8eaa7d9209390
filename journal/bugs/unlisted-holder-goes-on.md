+++
status = "fixed"
+++

# A lock that could not be listed was granted, and a list that could not be read was taken for empty

## How it showed

It is the locks' half of [`full-run-hides-loss`](full-run-hides-loss.md), which an independent tester of suspected losses found. An independent review found the unreadable list by reading. In both cases a holder outlived its lock.

## The cause

`LockedFiles` only logged a failed write, and turned any failed read into an empty list.

## The fix

Room for 1,024 locks is set aside at the mount. A lock that still cannot be listed is undone, and gives `ENOLCK`. A node that cannot read its predecessor's list does not mount.

## The cost

48 KiB of `/run` for each mount.

## The test

[`unlisted-holder-goes-on`](../../tests/bugs/lost/unlisted-holder-goes-on.py) fails without the fix.
