+++
status = "open"
class = "lost-data"
issue = "**With Samba 4.17, a rename by SMB that must replace nothing can replace a file that the farm makes at that moment.** Install 4.22 from the backports."
races = ["old-samba-replaces-new-file"]
+++

# With Debian 12's own Samba, a rename replaces a file that the farm has just made

Found while making the fix that is named below.

## How it shows

It is what is left of [a wider bug](smb-rename-replaces-new-file.md), for a gateway that does not have the manual's version.

## The cause

That version keeps no descriptor of what it has found under the new name. Treating it like 4.22 [refused every rename over a file](old-samba-cannot-replace.md).

## What is left to try

Noting that its thread has just found the name free. The kernel may answer that from its cache, so the node would have to stop it caching.

## The test

[`old-samba-replaces-new-file`](../../tests/bugs/lost/old-samba-replaces-new-file.py) is expected to fail.
