+++
status = "open"
class = "false-errors"
issue = "**On a full volume, reading a small file can give `ENOSPC` or `SIGBUS`,** if its node has over 1,024 such files open with `O_RDWR`, and other nodes have them open too. Free some room, or read it on another node."
races = ["full-volume-fails-small-read"]
+++

# On a full volume, a small shared file cannot be read

## How it shows

An independent tester of fixes found it in trying to break [the limit on entries in the reserve](mappers-use-up-reserve.md). It breaks P19 and P52, with no fault.

Each file had 256 bytes and an attribute of 50. Node 1 opened it for reading and node 0 with `O_RDWR`, and nothing was mapped or written. On node 0, a `read` of the 65th through a read-only handle gave `ENOSPC`.
With no handles on node 1, or with the build from before every writable page was entered, all 100 were read.

## The cause

While a file can be mapped writable, any page that its node reads is handed out writable. That needs an entry in the [record of losses](../a-record-of-losses.md), which here needs a block.

## What was tried

A node's shares of the reserve were raised from 64 to 1,024, which is under half of that volume's. The script now has 1,100 files, and demands that the first 100 are read.

## What is left to try

A read-only handle could get the page for an instant, as it does [a hole with no block](spent-reserve-fails-holes.md).

## The test

[`full-volume-fails-small-read`](../../tests/bugs/wrong/full-volume-fails-small-read.py) is expected to fail. An entry ends if its lock leaves, so it is listed as a race.
