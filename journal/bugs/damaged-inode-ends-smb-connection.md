+++
status = "open"
class = "false-errors"
issue = "**By SMB, opening a file whose inode is damaged, or listing its folder, ends the connection**, with its open files and locks. Open the folder's other files by name, and repair the volume."
scripts = ["damaged-inode-ends-smb-connection"]
+++

# A damaged inode ends an SMB connection

## How it shows

A model, as a tester, found it. With one inode rotten, each listing of its folder and each open of its name closes the connection, until the volume is repaired. Other files open by name, and other connections are not touched.
On release 0.7.0 that open gave an error, and the listing left the name out in silence.

## The cause

[The fix for short listings](smb-listing-leaves-names-out-in-a-fault.md) ends the Samba process whose lookup gives `EIO`. A lookup for an open looks the same as one for a listing.

## What was tried

Only reasoning. To spare damage would bring the short listing back, and a copy of the folder would then lack a file with no error. That is the worse bug, so the fix stays.

## The test

[`damaged-inode-ends-smb-connection`](../../tests/bugs/answers/damaged-inode-ends-smb-connection.py) is expected to fail.
