+++
topic = "disk"
+++

# Journal byte ranges, and cancel them with Forget records

## The problem

A survivor replays a dead node's journal while the rest of the farm works on. The journal may mention blocks
that the dead node has since handed to someone else, or freed and reused for file data. Replay must not put old
bytes over those. It must also be quick, because every lock that the dead node held waits for it.

## Options

**Whole blocks, replayed if their version is newer than the one in place.** The usual answer, and the reason
that block headers have a version. Reasoned about, not built. Replay would read a block that a live node owns
and may be writing. A 4 KiB block is eight sectors, so that read can be torn; a torn block has no version to
trust, and looks exactly like one that the dead node tore, which replay has to overwrite. A block reused for
file data has no version at all.

**Whole blocks, with a record that cancels them.** Safe, but large: see the table.

**Byte ranges, with a record that cancels them.** Chosen. A node logs `Forget` for a block when it frees it, or
has written it in place and is about to let its lock go. So replay touches only blocks whose locks the dead node
still held, and nobody else can be writing those. Tearing needs no care either: every byte that differs between
any two versions since the tail is in some record, so laying the records over any mixture gives the newest.

## Figures

At b17f6ac, about 58,000 creates in one directory, each its own transaction, until a 32 MiB journal was full. A
create changes a new inode, a leaf, the directory's inode and a group header. Three runs, on a shared machine.

| | |
|---|---|
| Whole blocks (added up, not written) | 9,330 bytes a create |
| Byte ranges, compared by 8-byte words | 463 bytes a create |
| Comparing a 4 KiB block | 0.19 to 0.31 µs |
| Replaying the full journal through the block store, no TLS | 208, 232, 260 ms |
| Replaying an empty journal, likewise | 0.4 to 4.4 ms |

That replay is a kind case for the disk: the new inodes are adjacent, so 58,800 blocks merge into under 160
requests. Scattered blocks cost a read and a write each, 256 at a time; that has not been measured.

## What it costs

- Handing a lock on needs a durable `Forget`, after the write in place.
- A change is only as good as the block under it. Rot in a part that no record covers stays, and is found by
  the checksum, which is logged like any other bytes rather than worked out again by replay.

## Telling records from leftovers

A sequence number deals with earlier laps. It does not deal with a new occupant that starts counting where a dead
one left a half-written record, nor with a file's inline bytes that are made to look like a future record. So
the header has a random salt, which each replay draws anew, even when the journal is empty.

The plan was for an empty journal to cost two reads. It costs eight requests: the superblock, the header, both
places where the first record could be in [each half](bugs/rot-in-last-record.md), and the new header and its copy.

A bad record followed by a good one is rot, not a torn write. Stopping there could lose a `Forget` and overwrite
another file, so unless the record's copy is whole, replay refuses the journal, and the dead node's locks stay where they are
until a repair.

## How it is tested

A model writer keeps the rules, loses power with a record in flight, and is replayed by survivors who lose power
too. Six bugs were planted by hand (no flush, a constant salt, `Forget` ignored, no wrap, a fresh change that keeps
older ranges, no checksum), and that test caught each. The test written specially for the salt missed the constant
one, because formatting had supplied a different first salt; it now goes through four occupants.
