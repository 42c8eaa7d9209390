+++
topic = "proof"
about = "the record of losses and the loans to holes: what broke, what held, and the leads"
+++

# A tester of the fixes for mappings

An independent tester attacked [the record of losses](a-record-of-losses.md) and [the loans to holes](lending-blocks-to-holes.md), at 306039e4 and, for full volumes and followed logs, a few commits later.
All four finds were caused by fixes, and the build of 64a21240 showed none of them.

| Bug | Fault |
|---|---|
| [A timer took pages during a direct read](bugs/locked-mapping-drops-direct-read.md) | None |
| [It killed a mapper in an outage](bugs/outage-kills-locked-mapper.md) | All masters are away |
| [Reading holes takes a writer's room](bugs/read-holes-fill-volume.md) | None |
| [A small file cannot be read on a full volume](bugs/full-volume-fails-small-read.md) | None |

## What held

- Six programs on three nodes made about 105,000 stores, writes, reads, punches, zeroings, allocations, truncates and seeks in sparse files, in four runs. Each checked its bytes against a model.
  In one run, a fourth node that read holes, a master or the store was killed at random. No byte was wrong, and `fsck` was clean.
- 450 mapped files had random histories before their node was killed. All 329 lost stores failed another node's `fsync`, and none of the 119 synced and closed files did.
- No sync failed after a clean stop with mappings, or after the death of idle nodes.
- Reading holes changed no times, `fallocate` kept its blocks, and loans went back after the last close or a clean stop. 100,000 scattered loans went back in 1.8 s.
- Scattered stores into lent pages were all kept on a full volume, and files could still be deleted.
- Appends to a followed log took at most 110 ms beside zombies, starved programs and 4,000 sleeping threads.

## Leads

Each was seen in one or two runs, and has no test.

- After a crash has lost a file's write, a rename of its **directory** succeeds, and publishes the empty file. P201 speaks only of the file's own rename.
- Once [the reserve is spent](bugs/spent-reserve-fails-holes.md), a read-only handle reads holes at about 28 ms a page. One copy of 1 MiB out of such a mapping had not ended after 40 s.
- Four nodes that read holes with 150 MiB free took 30 s for 61 to 108 MiB each, where the earlier build read 200 MiB in under 3 s.
- Scattered stores on a full volume left the untouched holes between them allocated.

Not tried: kernels before 6.6, mixed releases, a full store's disk, snapshots, Ceph, a detached mount, and a partial `msync` after a crash.
