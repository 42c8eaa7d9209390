+++
topic = "speed"
about = "every event of a tile and of a task's texture reads, and six changes that gained little"
+++

# What a tile and the textures cost

**Conclusion.** Together they are about 7 ms of an unguided task, and no change that was tried saves 0.4. The aim of no job and no request of our own for a tile was missed again.

## How it was measured

The main job ran with only one of its steps. Variants ran at the same time, each on a cluster of its own, on the same four cores of a busy machine. Two copies of one variant then differ by up to 3%.
Clusters that run the same file share its code's pages, which is worth 4%, so each binary must have equally many. My first comparison overlooked that, and showed a loss.

## The events

| For a task | Tile | Textures, first 20 s | Textures, first 10 tasks of each of 96 nodes |
|---|---|---|---|
| FUSE requests | 14.8, of which 3 are our own | 22 | 29 |
| Calls to a host | 3.2: describe, locate, write | 0 | 0 |
| Lock requests | 3.2, in one packet, and one packet to give them back | 9, of which 6.5 are guesses | 15 |
| Disk reads; KB | 1.8; 87 | 5; 360 | 11; 550 |
| Jobs on threads | 2 | 0 | 0 |

A tile's 4.5 ms were 2.6 in the nodes' loops, 0.3 in their other threads, 0.5 in the store, 0.2 in the masters and 0.65 in the program. 1.5 of the loops' was our own code, whose largest function had 0.04.
All copying and zeroing there came to 0.11 ms, and `/proc` to about 0.05.

At the very start, the node that wrote the textures spends 0.4 ms a task on sharing their locks. At the peak that is four fifths of a core.

## What was tried

Processor time for a task, in ms. The first three rows are unsafe imitations, and so give the most that could be gained. They and the last are in 14b24712.

| Change | Without | With | |
|---|---|---|---|
| Retain nothing | 3.80, 4.11 | 3.47, 3.72 | |
| Retain, but compare nothing | 3.80, 4.11, 3.94, 4.19 | 3.61, 3.98, 3.77, 4.05 | |
| Drop a closed frame's pages from the loop, with no job | 3.80, 4.11 | 3.80, 4.16 | |
| **Compare 16 pages with one read** | 4.39, 4.28, 4.67, 4.77 | 4.36, 4.29, 4.78, 4.68 | Kept. It has 12 calls in place of 57, and is no longer |
| Read 64 KiB around a fault | 3.79; textures 4.13 | 3.63; textures 4.60 | 96 KiB gave 3.75 and 48 KiB 3.85 |
| Guess inodes after 4 misses and not 10; also leave them unread; never guess | 4.41, 4.55 | 4.45, 4.57; 4.42, 4.57; 4.48, 4.60 | |

One run of five clusters stood still for 9 s, with the machine's load near 400, and is left out. So are three of the guesses, whose counting began late.

**My wrong guesses.** I took the comparisons' cost for their system calls. It must be the memory that they touch, since removing four fifths of the calls shows no gain.
I also reckoned that a guessed inode costs a fifteenth of a missed one. Over 20 s the guesses only just pay.

## What was only reasoned

- **Retaining with no job.** A RETRIEVE notification's answer, read with `splice`, brings the frames. That fails a 1 MiB write which is ahead of it in the queue. The connection's count of waiting requests could rule one out,
  but only some of the time, so the job would stay too. The first two rows put its gain at 0.2 ms.
- **Sending a tile straight to the disk.** It saves the host one pass of 68 KB, but needs a call for its blocks and a write of its own before the call that commits them. Each trip costs about as much as that pass.
- **Letting spans go with a later packet.** A node talks to each master every 25 ms or so. That would add about 4% to the tiles that meet a neighbour, at the peak.
- **No call to locate the pages.** An `fstat`'s answer could bring the file's map, and a grant could say that its span has been free since before that. It would save one trip, for programs that `fstat` just before they fault.
  Ranges at the host save a trip and a packet for all, and are the next thing to build.
