+++
topic = "store"
+++

# A commit in one request

A render task made 23 to 27 write requests, and the store took 3.3 ms of its 17. A commit was a request for each run of data and each block put in place, and two for the mirrored record.
With over 32 KiB of data, as most tiles have, or with a block to forget, it took two round trips and two batches of the store's log. With less, the data was sent three times: once for its place, and once in each copy of the record.

The figures are from a 32-core VM that other work kept at a load average of 20 to 190, on four of its cores. Counts were steady. Times were not, so they are given only beside something that ran at the same moment.

## The options

| Option | Result |
|---|---|
| Apply short writes on the store's loop, and not on a worker | 18% of a task, in an unsafe trial at 77438c8. [Checksums](checksums-in-the-store.md) had since brought that safely, except for the first write to each 64 KiB |
| Write each record once | 4 ± 4% in a trial. It brings back [a silent loss](bugs/rot-in-last-record.md) |
| Send data and record together, in no order | No gain in a trial (6 ± 3% worse), and a crash could leave a file with another's bytes |
| Put a checksum of the data in the record, and let replay check it | Not built. It works on any disk, but changes the format, and rot in the data would silently drop a confirmed record |
| Lay both copies side by side, for one write | Not built. Damage takes neighbouring sectors together |
| **Let the store keep the order** | Chosen (8ae3be8) |

The store's log is already ordered, and a start replays it only up to its first torn record. So the store appends the first step, then the second, and commits once.
A long write that goes past the log is durable before the second step begins. The second copy of the record is an entry of 12 bytes on the wire. It is still a write of its own in the store's log and on the disk.

| For a task on 12 nodes, saturated, one run each | Before | With only this |
|---|---|---|
| Write requests | 27.4 | 10.5 |
| Bytes written, counting both copies | 163,000 | 128,000 |
| Round trips for a commit of up to 1 MiB | 1 or 2 | 1 |

**These are requests, and not places.** The places hardly changed: about 5 of data, 16 of records and 2 of blocks put in place. `glockworks_store_written_places_total` counts them.
Only fewer commits lower that. With [claims on names](claims-on-names.md), a task made 6.5 requests for 17 places. Of its commits, 3.9 had data and 0.9 were in the background, mostly the reaper's.
One more put a texture's inode in place for its first reader, which ends once the library has been read.

A SAN orders nothing, so there a commit works as before. The simulator's disk is a SAN in one seed of three.

### A mistake

Every forced write of up to 16 KiB may use the last quarter of the store's log, which is kept for leases. A commit of more than 16 writes used to be unforced, and so stayed out. In one request they were all forced.
Random writes could then have filled the log and stopped the leases. It was found by reading, and `commits_of_scattered_blocks_leave_room_in_the_log_for_leases` is its test.

## The store's own costs

`store_load` offered 9,000 tile reads and 8,000 commits a second. The table gives shares of four cores, from one profile each, in which the generator took 30.1% and 30.3%.

| | Before | After | Changed by |
|---|---|---|---|
| Workers | 3.8% | 0.9% | A run of writes takes the rest of its stripe at once, and at most half as much again as it has. Each 64 KiB used to wait for a worker |
| Event loops | 31.7% | 28.1% | Mostly the memory of short writes, which comes from reused huge pages. Held for a second and freed by another thread, it had left the heap in pieces: `_int_malloc` fell from 1.8% to 0.7% |
| The log's writer | 5.7% | 4.8% | Its batches are in huge pages too |
| Checkpoints | 6.2% | 5.1% | They free nothing |

That is 18% less. The first version took no room for the checksums of what lay ahead, so a checkpoint on a full host would have drawn on the reserve. The price is memory: up to 128 MiB is kept for reuse, and an idle store holds some tens of MiB.

What is left is flat. Sending replies has 20% of the store, reading the page cache 9%, the log 12%, checkpoints 13%, and the loops' own code 32%, of which the cipher is 6.
In 3 s of that load, with its checkpoints, some loop ran in every 4 ms. The generator's p99 of 20 to 70 ms went with its threads sharing one core while others idled.

On 96 nodes at the peak, the store took 2.2 ms a task with commits in one request, and 1.8 with the rest, though commits had become fewer too.
In one such run, beside compilers, the farm went half idle after 10 s. The log's writer nearly stopped for two seconds, and checkpoints then ran at a tenth of their rate.
We take that for a stall of the machine's disk, but its latency was not recorded. Each short write goes there twice, to the log and to its place, which came to about 450 MB/s.

## Wrong guesses, and what was left alone

- **BBR's pacing.** With Reno the store took 1.61 and 1.82 cores, and with BBR 1.82 and 1.60.
- **Transactions and allocation.** `fs::volume`, `format` and the disk's client together were 4.4% of a node's samples, and no function of them had 0.7%. In 8 s of the job a node read no group's header again, so those locks stay put.
- **A cache of checked data in the store** would save a copy and the checksums of each read, which is about a tenth of the store. It would hold the library twice. Not built.
- **Putting a block in place in the request that commits it** would save a demote one round trip. The main job has next to none of those. Not built.

## Tests that changed

| Test | Change |
|---|---|
| `lost-append-returns-in-hole`, `crashed-writer-changes-program` | Both kill a node between a commit's data and its record. That now needs a commit of over 1 MiB, so they write that much. The second also asserts that the record did not land |
| `an_inode_that_the_caretaker_freed_is_not_used_again_while_its_journal_has_it` | It closes its files from the last to the first. With quicker commits, a round of the caretaker seems to have fallen among the closes, so the last file was not yet freed and the story never reached its check |
| `the_nbd_server` | Its attachments lacked a field, so none had ever succeeded. They now do, and it sends steps too |
