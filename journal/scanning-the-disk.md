+++
topic = "running"
about = "adding up a volume without its locks and in bounded memory, and `top` by folder"
+++

# Scanning the disk

`du` of 300,000 files took 27 to 35 s, which is 45 minutes for the studio's volume, and it emptied the node's caches. Each file costs it a lock, a lookup and a `stat`.

| Design | Memory for 30 million files | Requests |
|---|---|---|
| All inode tables in order, then all directories, joined in memory | Every inode and name: about 3 GB, by arithmetic | The fewest. A trial took 0.9 s for 300,000 files |
| The same, with a sort on a local disk | Little | The same, but it needs gigabytes of scratch room, and reads all of the volume to add up one folder |
| **Depth first, 4,096 names at a time, whose inodes are read in the order of their addresses** | Independent of the volume | Two for each run of neighbouring inodes: one for them, and one for their witnesses, which have the time of the last open |

In the quick build, on four busy cores, the third took 0.3 to 0.4 s for 31,555 inodes and 0.9 to 1.1 s for 157,756, in folders of 20 files. Its peak memory was 51 and 41 MB. `du` of a third of the larger tree took 8.3 s.
At that rate 30 million files take about three minutes, against an aim of two. No larger volume was tried.

The second was not built. The third is slowest for a huge directory, whose names come in the order of their hashes, and for one that many nodes have filled. It then makes up to two requests for each file.

A file with several names must count once. A set of their ids would be the one thing that grows, by 16 bytes for each, and a studio that publishes by `cp -al` has millions. It is a bitmap by sector instead.

The journals are replayed in memory at the start. A tree that a node writes in place later can then mix old and new nodes. At first each such tree counted as left out, and one run of the test in ten met one on a volume that only its nodes' own tidying was changing.
Now what cannot be read whole is put off, and tried again with the journals read afresh, up to three times. A slot that cannot be read counts only against the directories that it has claims on.

`--unused-for 6m` means six minutes to the parser, and a purge would take everything. So anything under a day is refused. Listed paths begin with `./`, so that `xargs rm` from the wrong folder cannot reach the machine's own files.

## `top` by folder

Under `rsync`, each file has a dozen calls, and the 200 busiest inodes of a node are a small part of its load. A file does not know its directory, and to remember that would cost every lookup something.
So a node picks 500 inodes in proportion to their calls, raises each one's figures to the share that it stands for, and asks its kernel for their paths. That costs nothing while nobody watches. A file that has been forgotten by then is left out.
