+++
topic = "store"
+++

# A store that fills

**Nodes ask the store how much room it has, and refuse new data before it runs out. The store keeps a reserve for what is already on its way,
and freed blocks are discarded while they are still nobody's to use.**

## The problem

The volume is sparse, so the store's own disk can fill first. A node answers a write long before it commits it, and took a failed commit
as the end: it gave up. Fencing it had to write a small file on the same full disk, so its locks never moved. Nothing was ever discarded, so deleting
did not help, and `status` said 0% used. Every test had filled the volume, and none the disk under it.

## Refusing in time

| Option | |
|---|---|
| Fail the commit, and report at `fsync` | A commit holds other files' changes, and later ones build on it. It cannot be taken back |
| Have the store allocate each range before a node uses it | Exact, but a round trip on the way of creates and streams, for a disk that is nearly never full |
| **A share of the reported headroom, and a reserve** | No call waits while there is room. It is exact only as far as the reserve goes |

Only the last was built. A node's share is a quarter of the headroom, divided among the members, less what it has yet to write. It asks again in the
background after each 4 MiB, or at the first write after a second. Only bytes that go where there were none count: new data, inodes and tree nodes.

The reserve is a file that holds nothing. The store shortens it whenever the host refuses a write, and grows it back before it reports headroom.
Long writes leave its last quarter for leases, journal records and fencing. If another program fills the host while many nodes stream,
even that can run out. A commit then waits for room, and its node has an excuse for a minute.

## Discarding

A discard that lands late, or is sent again after the store restarts, would zero the blocks' next owner. So it is sent while the blocks are
pending frees, and flushed before their bits are cleared. The slot's lock does not leave while one is on its way. It also waits for
reads that began before the release, which could otherwise come back as zeros.

The main job deletes a small file for each task, and a punched hole costs the host a journal entry and a later allocation. So stretches under
256 KiB are discarded only once the headroom is low. A device is never sent discards: ours writes zeros there, and it reports no headroom.

## Wrong guesses

- We thought that small pieces would be used again before they mattered. Then two logs that had grown side by side were deleted in turn. Every extent was one
  block, and the store went on holding 3.1 GiB for an empty volume. So when the headroom becomes low, the caretaker now sweeps every used group
  and discards its 256 longest free runs, with the group locked and out of use.
- "Low" was first a fifth of the host's disk. A shared disk is often that full with the store nearly empty, which would have
  kept `status` warning and the small discards on for good. It is now a fifth of what the store can get, or the last 4 GiB.
- The first simulated test shrank the disk at a stroke under nodes that had just heard of plenty, with a reserve of 2 MiB. They took more than that, and waited. This is
  what the real reserve's 64 MiB are for.

## Evidence

The audit's `full-store`, with seed 1 on 3 nodes, had 17,987 violations and 6 fences at 49bafaa. It passes now, with no wait over 2.2 s and only the
killed node fenced.

## Limits

- `fallocate` sets aside space in the volume, and not on the store's own disk.
- `statfs` describes the volume, so `df` can show room while writes fail. `status` says why.
