+++
topic = "store"
about = "a replicated disk that we do not write"
+++

# A disk on Ceph

## The problem

Without a SAN, the volume lay on one unreplicated process. [docs/ceph.md](../docs/ceph.md) describes the result.

| Option | Verdict |
|---|---|
| Ceph RBD | Chosen. It has many writers, a fence for each client, repair, checksums and snapshots |
| A mirror of our store | Much the cheapest: in a prototype, three copies of a durable 4 KiB write took 161 us of processor time, and RBD 2,832. But it needs epochs, resynchronisation and scrubbing, and a first version of those should not hold anybody's only copy |
| Bare RADOS objects | About the same cost as RBD, and without Ceph's tools to grow, snapshot and export |
| DRBD, Crucible, Mayastor | Only read about: two writers, one writer, and one link |

librbd is loaded at first use. The code began in `disk`, but its `serde_json` broke type inference in the store's tests, so it is a crate of its own.

## The fence

Each step was taken out in turn, and the tests in `crates/cli/tests/real/ceph/fence.rs` run on a real Ceph. They keep the OSDs from hearing the monitors for a while.

| Without | What happened |
|---|---|
| 1. Condemning the victim | The blocklisted victim was not refused when it set out to fence its fencer. In the prototype it succeeded |
| 2. The blocklist | All 16 of the victim's later writes landed. With an expiry of an hour, the check of the date fails: in the prototype, the same handle wrote again once its entry had expired |
| 3. The latest map | All 16 landed, in three runs of three |
| 4. A write to each placement group | Several landed |
| 5. Removing the entry | The key was still listed |

The design marked a fenced key as gone. Removing it is as safe, since a fencer must find its own entry live, and the table then holds only members.

## A full pool

Ceph holds up every write to a full pool, which would end all leases. Clients now ask it to try them, and it refuses only those that lengthen an object. Two things that we took for overwrites do lengthen one:

- **A new slot's record in the ledger.** A node that joined a full pool could not write it, was fenced, and its fencer could not either. `format` now writes a block at the end of each megabyte of the ledger.
- **A discard.** librbd zeroes an object's end by setting its length, even upwards. The handle now sends that part alone, and takes a refusal for success if the part reads as zeros.

Nodes ask for the headroom after every 4 MiB, but Ceph's figures lag by up to 10 s. Subtracting a node's own recent writes would give a false `ENOSPC` to one that only overwrites. So it waits, once it has written its share of half the room in that time.

## A deleted snapshot

RADOS answers a read of a deleted snapshot as it does a hole, by our reading, and a read-only handle is told nothing. Refusing the deletion while a reader answers leaves out the reader that is frozen.
So a deletion also leaves a notice, and each read of a snapshot is followed by a look at it. That doubles its round trips.

## Speed

The first timing was on a crowded machine. Eight mounts, 64 processes and the Ceph of `up --disk ceph`, with three OSDs and three copies, all shared four cores of a busy machine. Each run lasted 10 s, with a library of 64 MiB. The build was a release, without guidance.
CephFS had the same OSDs and settings, one metadata server, and its FUSE client. Its kernel client is faster, and could not be tried.

| | Glockworks on RBD | CephFS |
|---|---|---|
| Flat out: tasks/s, each run | 56, 77, 64 | 31, 36 |
| Flat out: p99, s | 4.7, 3.3, 4.0 | 3.4, 2.7 |
| At 30 tasks/s: median, ms | 99, 105 | 618 |
| At 30 tasks/s: p99, ms | 1,591, 460 | 1,688 |
| At 30 tasks/s: a task's writes and reads at the OSDs | 13 and 10 | 13 and 9 |
| At 30 tasks/s: a task's processor time, ms | OSDs 39, Glockworks 18 to 22 | OSDs 42, metadata server 9, clients 34 |
| Wrong answers | None | 141 to 346 in each run, before the check was cut short |

That is 1.9 times CephFS's rate by the medians, and the aim was twice. CephFS does not promise coherent mappings, and lost lines of the shared log too.

At 15 tasks/s the median was 102 ms, the p99 488, and a task cost the OSDs 57 ms. The machine's load was 70 to 230, so times are rough.
The two pairs that ran back to back gave 2.5 and 1.8 times CephFS's rate. The prototype's tasks made 27 to 38 writes, and today's make 10 to 16.

I expected a quiet machine to confirm that ratio. [It gave only 1.4](../docs/sizing.md), at 3afcd8d6: 255, 294 and 268 tasks a second against 171, 185 and 188.
On four cores the processors bound both, and we use fewer. On 32 most were idle. Flat out, our slowest step was the tile, with a p99 of 1.0 to 1.7 s against CephFS's 0.3 to 0.5. Presumably a neighbour waits for a span while its holder waits for the slow disk.

Nothing was tuned for Ceph. Each write costs the OSDs 2 to 3 ms, so the next gain is fewer of them. The journal's second half could go first, since Ceph has checksums and copies of its own.

## The audit

With 3 nodes and 3 OSDs on four cores, all 13 faults of `audit run ceph` passed at the first try, in four runs with seeds 1 to 4. [docs/ceph.md](../docs/ceph.md#failures) has the waits.
The rotten OSD had a bit flipped in 9,814 blocks, and logged 112 bad checksums.

`audit run ceph-fences --seed 6 --nodes 3` **failed**, on one read. A machine that had been frozen for 11 s showed an old mapped page, 2 ms before its supervisor woke. That is [the known limit](bugs/no-fence-agent.md) of any farm without a fence agent. Its other nine faults broke nothing.

With three OSDs, a frozen one stops every write. On a real Ceph it stops only some, which could make one node look at fault. So `up` was patched to start six, for two runs of three faults.
Nobody was fenced, and five faults cost 5.3 to 6.6 s. **The sixth cost 22 s, and failed the run**: see [the bug](bugs/slow-while-an-osd-catches-up.md).
