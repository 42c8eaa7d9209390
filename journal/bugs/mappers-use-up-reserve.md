+++
status = "open"
class = "false-errors"
issue = "**Files cannot be deleted on a full volume, and a fault gives `SIGBUS`,** while thousands of small files are mapped through handles for reading and writing, and another node has them open. End those programs, and delete again."
races = ["mappers-use-up-reserve"]
+++

# Writable mappings use up the room that is kept for deletions

## How it shows

An independent tester of the core found it in trying to break [the fix for writes](loss-records-use-up-reserve.md). It breaks P52, with no fault.

On a full volume of 1 GiB, node 1 had 3,000 files open, each of 256 bytes and with an attribute of 50. Node 0 mapped each writable and read it, and the fault failed after 2,344 of them.
Then 34 of 61 deletions gave `ENOSPC`, among them that of the file which filled the volume. With nothing mapped, every deletion succeeded.

## The cause

A node's entry for stores in a [record of losses](../a-record-of-losses.md) may use the reserve. It takes a block if the inode's sector has no room for it, and stays while the node has a writable page.

## What is left to try

Nothing has been tried. Such entries could be held to half of the reserve, which would fail the faults sooner, but no deletion. By reading, they can use up a full store's reserve too. That was not run.

## The test

[`mappers-use-up-reserve`](../../tests/bugs/wrong/mappers-use-up-reserve.py) is expected to fail. How much reserve is left depends on the groups that each node has had, so it is listed as a race.
