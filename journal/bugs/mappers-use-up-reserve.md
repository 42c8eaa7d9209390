+++
status = "fixed"
+++

# Writable mappings used up the room that is kept for deletions

## How it showed

An independent tester of the core found it in trying to break [the fix for writes](loss-records-use-up-reserve.md). It breaks P52, with no fault.

On a full volume of 1 GiB, node 1 had 3,000 files open, each of 256 bytes and with an attribute of 50. Node 0 mapped each writable and read it, and the fault failed after 2,344 of them.
Then 34 of 61 deletions gave `ENOSPC`, among them that of the file which filled the volume. With nothing mapped, every deletion succeeded.

## The cause

A node's entry for stores in a [record of losses](../a-record-of-losses.md) could use all of the reserve. It takes a block if the inode's sector has no room for it, and stays while the node has a writable page.

## The fix

An entry first tries without the reserve. If there is no room, it takes one of its node's 1,024 shares of that, until it is withdrawn. Beyond those the fault fails.

## The cost

On a full volume, a node's 1,025th such file [cannot be read](full-volume-fails-small-read.md). The limit was 64 at first, which a tester reached with plain reads. It takes a file that another node has open, and whose tree has no room for 40 bytes or so.

## The test

[`mappers-use-up-reserve`](../../tests/bugs/wrong/mappers-use-up-reserve.py), unchanged.
