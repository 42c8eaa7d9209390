# A file is run and open for writing at once if a master has no room for its user's claims

**This bug is open.**

## How it shows

One user's open files and running programs, on all nodes together, have taken a sixth of a master's memory: by default, 130,000 files. A file that the user then creates can be run elsewhere while it is still open.
So can one that gets its first execute bit while it is open, and a program that the user starts can be opened for writing by another.

By reading, a fenced node's programs [can be written to as well](running-program-can-be-written.md#what-is-left), until it has rejoined. No test shows that.

## The cause

[A claim keeps writers and runners apart](running-program-opened-for-writing.md). Nobody waits for that of a new file, or of one that has never been executable, so a refusal comes too late to fail the open.

## What was tried

[The claims that are waited for now fail the open](running-program-can-be-written.md), and a node's own allowance no longer refuses any.
A fix is left to try: the first write after a refusal could ask again, and fail. That, and failing an `exec`, would let whoever fills a master stop other users' work.

## The test

[`full-master-loses-etxtbsy`](../tests/bugs/wrong/full-master-loses-etxtbsy.py) is expected to fail.
