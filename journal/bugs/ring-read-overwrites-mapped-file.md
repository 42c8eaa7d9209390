+++
status = "fixed"
+++

# A ring's read overwrote a mapped file

## How it showed

An independent tester of the core found it, on release 0.5.0. A program loaded a plate into a mapped frame through a ring, painted the frame and synced it. It then read the plate again, into private memory, and 3 MiB of the frame had the plate's bytes.

## The cause

The daemon itself writes the part of a direct read that falls into a mapping. It believed the only entry of a submission queue that fitted the request, though that read was long over.

## The fix

Only an intent that is certain makes the daemon write to a file. An entry that points into a mapping leaves the destination unknown. If every entry that fits points elsewhere, the read is left to the retained pages, like one from another file system.

## The cost

[A ring's read into a mapping can be refused](ring-read-into-mapping-is-refused.md).

## The test

[`ring-read-overwrites-mapped-file`](../../tests/bugs/lost/ring-read-overwrites-mapped-file.py). `a_read_into_a_mapping_is_kept`, among the real tests of transfers, allowed a refusal or a short read only for a ring that forgets its entries. It now allows it for every ring, and the old demand is that open bug's script.

The script's ten turns were on one file. While any other program of the machine had a pin, the node retained them all, and `msync` met [an open bug](suspect-flood-fails-sync.md), in 3 runs of 3 on a crowded machine.
They are now spread over five files. Release 0.5.0 shows this bug on each.
