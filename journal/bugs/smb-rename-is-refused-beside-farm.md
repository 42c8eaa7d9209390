+++
status = "open"
class = "false-errors"
issue = "**A rename by SMB that may replace a file is refused if the farm makes or replaces that file at the same moment.** Try it again. The last close of a deleted file also reports that its name was not found, if the farm has replaced it. That can be ignored."
scripts = ["smb-rename-is-refused-beside-farm"]
+++

# A rename by SMB is refused if the farm has just taken its new name

Found while making the fix that is named below.

## How it shows

It is the known cost of [a fix](smb-rename-replaces-new-file.md). The client is told that the name exists, and nothing is changed.

## The cause

Samba does not pass on whether replacing is allowed, so the node lets it replace only a file that it has seen.

## What is left to try

A Samba that passes `RENAME_NOREPLACE` on.

## The test

[`smb-rename-is-refused-beside-farm`](../../tests/bugs/answers/smb-rename-is-refused-beside-farm.py) is expected to fail.
The close's error is [another cost](smb-close-deletes-new-frame.md#the-fix). `smb-close-deletes-new-frame` used to demand that it succeed, and now allows it.
