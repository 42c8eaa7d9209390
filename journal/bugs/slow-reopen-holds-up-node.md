+++
status = "open"
class = "hangs"
issue = "**A node that rejoins serves no call for 25 s or more** if a file that it has open is out of reach, as when its holder has stopped and cannot be fenced. Mend the second fault."
races = ["slow-reopen-holds-up-node"]
+++

# One file that is out of reach holds up a node that rejoins

## How it shows

A fenced node joins again while one of its open files is held by a node that has stopped and cannot be fenced. It serves no call for 25 s, on any file.
Handles are opened 256 at a time, and each such batch can take as long. An independent tester of the clients found it, together with [a worse bug](slow-reopen-breaks-handles.md) that is fixed.

## The cause

`reopen_files` tries every handle once before the node reads a request.

## What was tried

A build that served at once, and left all handles to the background and to their own calls, cut the script's wait from 25 s to under 0.1 s.
It was left out, since the wait also protects every ordinary rejoin. Until a handle is open again, nothing keeps its file from being freed, so a held `unlink` or
`rename` from the same node could destroy a file that its program has open. That follows from the code, and was not run. A shorter wait would only make it rarer.

What is left to try is to serve at once, but have a removal wait for the handles of the file that it removes.

## The test

[`slow-reopen-holds-up-node`](../../tests/bugs/stuck/slow-reopen-holds-up-node.py) is expected to fail.
