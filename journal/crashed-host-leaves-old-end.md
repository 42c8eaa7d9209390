# `sendfile` and mappings miss a log's last, unconfirmed appends

**This bug is open.**

## How it shows

`sendfile` and mappings miss a log's last, unconfirmed appends after its host crashes, until the next `stat` or append. Call `fstat` first.

## The cause

A host commits first, and then tells the readers. If it dies in between, that is left to the next host, and there is none if the deferral ends first. This is by reading.

The background is in [Telling readers of growth](telling-readers-of-growth.md).

## What was tried

No cure has been tried. A script that cut the host off from a reader, and killed it during an append, did not show it.

## The test

None has been written yet. The deferral must end before a new host is chosen. One attempt did not bring that about.
