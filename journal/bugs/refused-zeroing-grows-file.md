+++
status = "fixed"
+++

# A zeroing that is refused has still extended the file

## How it shows

`audit races` found it for a second reader, with the seed 151634585. A zeroing raced a mapping's stores on its node, and gave [`EBUSY`](punch-beside-faults-gives-ebusy.md). The file had grown from 4,196 bytes to 8,192, and kept its old bytes.
The audit sets such a refusal aside as a call that did nothing, so it reports `fstat: wrong size`.

## The cause

The first half of a zeroing, `Operations::change_space`, sets the new size and times. [The refusal](../punching-before-the-reply.md) comes after that, since the pages can be watched only under the hold that the first half returns.

## Options

- Extend the file in the second half, where the blocks are already set aside. The hold must then let its owner change the size, and a fill may no longer assume that the file reaches into each page of the range.
- Not refusing a zeroing that has extended the file is smaller, but worse. The kernel's wipe would then drop the racing stores, and the next sync would fail.

## The fix

The first of those. A zeroing now sets its blocks aside in the first half, and extends the file at the end of the second, before any fill of the range is let through.

That was not all. With the size right, `audit races` found that a refused call had still set the file's times, so those moved to the second half too.
The seed 2988124190 with `--pair zero` failed 183 of 200 races before, 176 with the size alone, and none with both. A refused zeroing does keep the blocks that it has set aside.

## The test

[`refused-zeroing-grows-file`](../../tests/bugs/wrong/refused-zeroing-grows-file.py) guards the fix.
