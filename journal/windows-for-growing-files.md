+++
topic = "speed"
about = "why checksums cost a texture's readers a leaf, and why the cure is in the allocator"
+++

# Windows for files that grow side by side

**A file whose way is blocked gets a stretch of blocks to itself, and the next file goes on in it.** The code is `fs::volume::windows`. The format did not change, nor any check.

## The problem

With [checksums](checksums-of-data.md), a task of the main job read the disk 8.7 times, where it had read it 7.1 times. Most textures had a leaf, which each node read before the texture's first data.

An inode of 512 bytes has room for 64 sums and three extents. The job's textures are written by 16 processes on one node, in four pieces each, and a node gave out blocks in the order of its writes. So each had four extents.
The pieces had cost reads before there were sums, too: the kernel's window of 128 KiB covered two of them.

## Options

| Option | Verdict |
|---|---|
| Shorter extents, or sums in their extent's item | Four pieces would fit, and five would not. The reads of data would stay as many. Not built |
| Shorter sums, or one for several blocks | A weaker check, or a larger read for each fault |
| Allocate at the commit | A write that was accepted could then run out of room |
| Leave a gap after each piece that was blocked | What a file does not use stays a hole, and cuts up the files that later fill it. Reasoned |
| **Windows that pass from file to file** | Chosen. At most 32 gaps exist at a time, and none is left behind |

A window is a 64th of a group, and is only a hint in memory. So no crash, full volume or other node needs to know of it. A lone writer never opens one, and its files lie as before.

A file that grows by one block at a time gets none. The first form gave it one. But a commit of many logs' lines would then be a write for each log, and two tests rely on such logs for their hundreds of thousands of extents. Such files are as fragmented as before.

## Figures

The load is the main job's reads alone: open a texture, read 64 KiB, close. Five nodes made 400 a second for 40 s, which is as many for each node as in 20 s of the peak.
It was one `quick` build with switches, on three cores of a crowded machine. Clusters that are compared ran at the same time, with the same seed, once. Every answer was right.

| For each read | Without | With |
|---|---|---|
| Reads of the disk | 1.02 | 0.70 |
| The same, in the first 2 s | 1.90 | 1.31 |
| Packets | 3.91 | 3.41 |
| Processor time, ms | 0.984 | 0.951 |

Of 4,096 textures, 177 still had a leaf in another run. Before, 439 of 512 had. Why those 177 do was not traced.

## What is left

A file of over 300 KiB still has a leaf, which is read before its data. Keeping its extents in the inode would let the two reads overlap.
