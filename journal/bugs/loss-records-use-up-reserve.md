+++
status = "open"
class = "hangs"
issue = "**Files cannot be deleted or truncated on a full volume** once thousands of small files have been overwritten there while another node had them open. If it is the block store's own disk that is full, the writer's calls then give `EIO` until that has room. Heed the warnings of `status`."
races = ["loss-records-use-up-reserve", "loss-records-fill-the-store"]
+++

# Records of losses use up the room that is kept for deletions

## How it shows

An independent tester of the core found it by reading, and then showed it on real mounts with no fault. It breaks P52 and P53.

On a full volume of 1 GiB, node 1 had 3,000 files open, each of 256 bytes and with an attribute of 50. Node 0 overwrote one byte of each, and got `ENOSPC` after 2,344 of them.
A truncate to zero then gave `ENOSPC`. So did each deletion after the first 27 of files that were still open, even that of the file which filled the volume.
With the overwrites left out, every deletion succeeded. With no file open on node 1, so did every overwrite.

On a store whose own disk of 800 MiB was full, 22,932 such overwrites used up its reserve of 64 MiB. The next gave `EIO` after 25 s, and so did a deletion on that node. With 19,000 files nothing failed.

## The cause

Before a write to a file that another node has open, the writer enters itself in the file's [record of losses](../a-record-of-losses.md). That transaction may use the volume's reserve, and is not counted against the store's headroom (`volume::losses::enter`).
If the inode's sector has no room for the record, its tree takes a block. The record goes within 2 s, but the block stays with the file. So plain writes drain the reserve for good.
A deletion needs it once the list of deleted files has outgrown its slot's inode.

## What is left to try

Nothing has been tried. An entry for a write could be kept from the reserve, since that write can still be refused. A tree could give its block back when its items fit in the inode again.

## The tests

[`loss-records-use-up-reserve`](../../tests/bugs/wrong/loss-records-use-up-reserve.py) and [`loss-records-fill-the-store`](../../tests/bugs/stuck/loss-records-fill-the-store.py) are expected to fail.
How much reserve is left depends on timing, so they are listed as races. The second showed it in 7 of 12 runs.
