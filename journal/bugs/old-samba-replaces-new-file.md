+++
status = "fixed"
+++

# With Debian 12's own Samba, a rename replaces a file that the farm has just made

Found while making the fix that is named below.

## How it shows

It is what is left of [a wider bug](smb-rename-replaces-new-file.md), for a gateway that does not have the manual's version.

## The cause

That version keeps no descriptor of what it has found under the new name. Treating it like 4.22 [refused every rename over a file](old-samba-cannot-replace.md).

## What was considered

Noting that its thread has just found the name free. The kernel may answer that from its cache, so the node would have to stop it caching.

## The fix

[Each file has one writing side](../one-writing-side.md), so no folder takes names from both. `gateway` also refuses that version.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
