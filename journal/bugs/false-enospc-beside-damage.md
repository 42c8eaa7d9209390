+++
status = "open"
class = "false-errors"
issue = "**A damaged group map, or an outage of reads, can give a false `ENOSPC`.**"
scripts = ["false-enospc-beside-damage"]
+++

# A damaged group map, or an outage of reads, can give a false `ENOSPC`

## How it shows

`ENOSPC` with a damaged map on a used device, or in an outage of reads on a nearly full volume.

An independent reader of the journal and the documents found that it had no entry. It is told in [`damaged-map-on-used-disk`](damaged-map-on-used-disk.md), [`read-outage-leaves-enospc`](read-outage-leaves-enospc.md).
It takes several faults. The promises: P52, P54.

## What is left to try

Give `EIO`.

## The test

[`false-enospc-beside-damage`](../../tests/bugs/answers/false-enospc-beside-damage.py) shows the first case: 49 of 50 files gave `ENOSPC`. The outage of reads has no test.
