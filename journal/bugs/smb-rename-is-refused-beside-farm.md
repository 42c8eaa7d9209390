+++
status = "fixed"
+++

# A rename by SMB is refused if the farm has just taken its new name

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](smb-rename-replaces-new-file.md). The client is told that the name exists, and nothing is changed.

## The cause

Samba does not pass on whether replacing is allowed, so the node lets it replace only a file that it has seen.

## What was considered

A Samba that passes `RENAME_NOREPLACE` on.

## The fix

[Each file has one writing side](../one-writing-side.md), so the farm cannot take the name, and the guard that refused the rename is deleted.

## The test

[`workstations-change-farms-files`](../../tests/bugs/lost/workstations-change-farms-files.py) and [`farm-changes-published-files`](../../tests/bugs/lost/farm-changes-published-files.py) check those refusals, and fail without the rule. The script that had both sides write one file is deleted, since that can no longer be set up.
