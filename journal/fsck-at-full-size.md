+++
topic = "disk"
+++

# fsck at full size

The aim is 30 million files on 40 TB, made in 50 GB of the host's disk, and checked in 10 minutes and 4 GiB.
At first there was room for 2 million files, so the last section is an extrapolation. [The real volume](thirty-million-files.md)
later bore out its first row: 23 GB, 51 to 66 s, and 756 MiB.

## Measured

At commit 5979479, without link-time optimisation: a 40 TiB volume, four nodes, the block store over TLS on the
same machine. Other work kept the load average between 20 and 330 on 18 cores, which is most of the spread.

| Volume | The store's folder | fsck | Its processor time | Its peak memory |
|---|---|---|---|---|
| Empty | 261 MiB, nearly all the log | 0.2 s | 0.3 s | 14 MiB |
| `populate`, 500,000 files | 810 MiB | 0.9 and 1.1 s | 0.9 to 1.1 s | 51 MiB |
| `populate`, 1,000,000 | 1,192 MiB | 2.1 and 2.2 s | 2.0 to 2.2 s | 66 MiB |
| `populate`, 2,000,000, half in one directory | 1,740 MiB | 5.2 to 7.9 s; 10 and 14 s at a load of 330 | 5.1 to 6.5 s | 82 to 94 MiB |
| 400,000 files of 1.4 MB, allocated and not written, in 5,760 groups | 1,365 MiB | 1.5 to 5.6 s | 1.2 to 1.4 s | 47 to 49 MiB |

Dropping the store's files from the page cache added up to 2.7 s. A repair of the 2 million files, for one
wiped slot, took 23 s and 203 MiB.

From 500,000 to 1,000,000 files, each cost the store 802 bytes: a 512-byte inode, and a share of its
directory and of the few files with data. `populate` made 6,800 to 8,100 files a second. The directory of a
million is made by one thread, since the kernel allows no more, and took 920 s. A profile half-way through
showed context switches and nothing that grows with the directory. No node passed 155 MiB of its 256.

I had expected to have to cut fsck's memory or its reads. Nothing grew faster than the files and the groups,
so nothing was changed.

## Extrapolated, in a straight line

| 30 million files | Host's disk | fsck | Its memory |
|---|---|---|---|
| As `populate` makes them | 24 GB | 65 to 120 s; 210 s at the worst load seen | 0.8 GiB |
| Of 1.4 MB each, filling the volume | | 110 to 420 s | 2 GiB: 24 bytes for each inode, 3 KiB for each group |

What would give out first is a slow disk under a full volume. fsck examines 16 groups at a time, with two
reads in a row for each, so 436,565 groups at 5 ms a read add about 5 minutes. A *repair* of that full volume
keeps two headers for each group, and would take about 4.5 GiB and four times as long as a check.
