+++
topic = "files"
+++

# Times of access

**A reader writes a file's first open of each day to the inode's witness, under its shared lock.** No lock moves, and no page is dropped.

## Options

| Option | Verdict |
|---|---|
| Change the inode, in the background | It needs the exclusive lock, so each texture would leave 96 page caches once a day. Used only by a node that has that lock already |
| A second lock for the time | Exact, but a `stat` of an old file would take two locks |
| Tell every node | 95 messages for each file in a day, and the masters' copies of the inode stay old |
| **The witness** | Chosen. It is outside the journal, nobody places the inode while its lock is shared, and a load reads it anyway |

The others were not built.

## The rules

- The open only starts the work. The recorder first reads the witness again, so only the nodes that open a file within one round trip of each other all write it.
- A time that is under a day old cannot have been replaced, so files in daily use cost nothing more.
- An older one is doubted. A `stat` reads the witness if this node has not done so for a minute. That includes the first look at an inode that came with its lock, so the lookup of a texture that nobody had changed for a day can wait for one sector.
- A change to such an inode first reads the witness, unless that was done under the exclusive lock. Otherwise its placement would wipe out another node's record.
- A mount's options do not count. Until 0.8.0 they did, and [the purge deleted files in use](bugs/purge-takes-files-read-quietly.md).

## What does not count

A hot file's host may be writing its inode, so its opens are not recorded while its other times show that it is being written ([they may not](bugs/purge-takes-file-that-was-hot.md)). A file that stays open for days counts once.

A failed or lost write of the witness is left for the next open. A change that a crash undoes leaves the witness as it was.

## The cost

The main job on 4 nodes at 49 tasks a second, for 10 s, counted by `scripts/count-events`. Each figure is one run on a busy machine, for each task.

| | Disk reads | Disk writes | Places written | Lock requests | FUSE requests |
|---|---|---|---|---|---|
| Whole run, before this change | 12.5 | 9.3 | 29.0 | 15.2 | 91 |
| Whole run, after it | 13.3 | 9.1 | 29.5 | 15.2 | 90 |
| Nine of its seconds, release 0.6.0 | 9.3 | 8.2 | 23.4 | 14.2 | 77 |
| The same, with this, witnesses and checksums | 11.1 | 8.7 | 28.3 | 13.6 | 77 |
| The same, with every texture's time years old | 17.6 | 10.9 | 39.6 | 14.9 | 80 |

The last row is a day's first seconds, in which most opens are a file's first. It was not run on 96 nodes.
