+++
topic = "speed"
about = "`du`, `cp -al`, `git` and streams on one or two nodes, beside bindfs and ext4; four changes, and what is left"
+++

# Everyday jobs

**Four changes make the worst jobs 1.1 to 4 times as fast. The aim, that none takes over twice as long as on bindfs, is missed:** most take 2 to 4 times as long, and a walk through another node's new files about 8.
The aims of three times one node's creates, stats and opens, and of streams of 3 GiB/s, were not worked on. None of the changes is on the main job's path, which was not timed.

## How it was measured

[`scripts/time-everyday-jobs`](../scripts/time-everyday-jobs) ran on two nodes, a store and three masters, all on four cores. The build was a release build with the committed counts, in which a temporary switch turned each change off.
The machine had a load of 70 to 180 on 32 cores, and others used its disk. **The same job varies twofold or more, so trust the counts.** Files have 4 kB on average, and lie 25 to a directory.

The first four rows include starting Python, about 50 ms. ext4 and bindfs have one mount, so for them "other node" is a warm cache, and they commit nothing at a `close`.

| 2,000 files and 128 MiB, ms in two runs | ext4 | bindfs | Before | After |
|---|---|---|---|---|
| create | 175; 100 | 233; 222 | 355; 294 | 323; 239 |
| stat | 91; 52 | 104; 87 | 184; 143 | 166; 127 |
| open | 71; 61 | 124; 125 | 147; 249 | 181; 175 |
| unlink | 95; 84 | 135; 133 | 208; 203 | 221; 154 |
| `tar x` | 115; 56 | 545; 386 | 1,707; 3,781 | 1,819; 1,681 |
| `du` | 9; 8 | 15; 15 | 257; 462 | 82; 66 |
| `du` again | 9; 7 | 18; 14 | 91; 61 | 66; 28 |
| `du` 3 s later | 8; 6 | 37; 38 | 74; 125 | 71; 62 |
| `chown -R` | 14; 12 | 82; 81 | 112; 183 | 145; 129 |
| `chown -R` again | 15; 11 | 73; 88 | 191; 211 | 203; 136 |
| `cp -al` | 39; 29 | 122; 123 | 663; 427 | 241; 288 |
| `rm -rf` | 506; 53 | 732; 745 | 952; 1,737 | 961; 754 |
| `du`, other node | 9; 7 | 21; 17 | 240; 714 | 172; 147 |
| `ls -lR`, other node | 16; 16 | 64; 80 | 143; 131 | 128; 123 |
| `tar c`, other node | 32; 24 | 124; 202 | 330; 400 | 370; 266 |
| `cp -al`, seen by both | 26; 20 | 129; 140 | 816; 1,160 | 440; 460 |
| `chown -R`, seen by both | 21; 12 | 75; 92 | 377; 358 | 349; 371 |
| `rm -rf`, seen by both | 394; 51 | 882; 1,053 | 904; 1,923 | 1,138; 883 |
| `git clone` | 140; 69 | 666; 607 | 1,694; 3,071 | 1,627; 1,854 |
| `git status` | 14; 12 | 43; 44 | 44; 64 | 62; 47 |
| `git status` 3 s later | 15; 14 | 45; 49 | 44; 80 | 64; 44 |
| `git status`, other node | 10; 15 | 24; 57 | 198; 496 | 188; 141 |
| write | 180; 190 | 722; 735 | 220; 413 | 288; 205 |
| read through `O_RDWR` | 104; 115 | 209; 353 | 622; 1,293 | 561; 579 |
| read, other node | 28; 28 | 173; 241 | 184; 316 | 207; 158 |

| 20,000 files and 1 GiB, ms in one run | ext4 | bindfs | Before | After | Thousands of FUSE requests, locks and disk operations: before | After |
|---|---|---|---|---|---|---|
| create | 478 | 1,435 | 2,624 | 2,088 | 120, 20, 0.1 | 120, 20, 0.1 |
| stat | 146 | 274 | 667 | 800 | 40, 0, 0.0 | 40, 0, 0.0 |
| open | 149 | 513 | 814 | 1,048 | 69, 0, 0.0 | 69, 0, 0.0 |
| unlink | 269 | 596 | 1,975 | 2,107 | 60, 0, 0.1 | 60, 0, 0.1 |
| `tar x` | 590 | 3,261 | 12,942 | 21,510 | 253, 21, 20.1 | 253, 21, 20.2 |
| `du` | 47 | 267 | 1,487 | 950 | 110, 0, 0.0 | 25, 0, 0.0 |
| `du` again | 47 | 145 | 656 | 398 | 25, 0, 0.0 | 12, 0, 0.0 |
| `du` 3 s later | 43 | 267 | 806 | 717 | 25, 0, 0.0 | 25, 0, 0.0 |
| `chown -R` | 81 | 568 | 1,418 | 1,574 | 77, 0, 0.0 | 78, 0, 0.0 |
| `chown -R` again | 59 | 797 | 1,641 | 1,935 | 91, 0, 0.0 | 87, 0, 0.0 |
| `cp -al` | 245 | 1,241 | 6,511 | 3,460 | 224, 1, 0.1 | 138, 1, 0.1 |
| `rm -rf` | 3,480 | 2,980 | 9,488 | 12,602 | 428, 0, 2.0 | 438, 0, 1.9 |
| `du`, other node | 39 | 185 | 1,383 | 1,582 | 26, 21, 1.1 | 26, 21, 0.9 |
| `ls -lR`, other node | 109 | 610 | 1,355 | 1,744 | 77, 0, 0.0 | 77, 0, 0.0 |
| `tar c`, other node | 220 | 1,254 | 2,540 | 3,084 | 115, 0, 19.1 | 113, 0, 19.1 |
| `cp -al`, seen by both | 192 | 1,205 | 7,524 | 5,681 | 202, 21, 0.1 | 106, 21, 0.1 |
| `chown -R`, seen by both | 77 | 662 | 3,533 | 5,087 | 74, 22, 0.0 | 73, 22, 0.1 |
| `rm -rf`, seen by both | 4,218 | 7,092 | 9,940 | 15,666 | 307, 29, 1.9 | 423, 41, 2.1 |
| `git clone` | 662 | 2,578 | 14,905 | 15,959 | 199, 34, 20.5 | 199, 22, 20.4 |
| `git status` | 56 | 256 | 475 | 452 | 26, 0, 0.0 | 26, 0, 0.0 |
| `git status` 3 s later | 46 | 242 | 457 | 481 | 27, 0, 0.0 | 27, 0, 0.0 |
| `git status`, other node | 49 | 124 | 1,192 | 1,279 | 28, 66, 0.9 | 28, 67, 0.9 |
| write | 1,151 | 4,393 | 1,650 | 2,062 | 2, 5, 1.4 | 2, 5, 1.4 |
| read through `O_RDWR` | 284 | 1,363 | 5,695 | 4,713 | 66, 0, 16.8 | 66, 0, 1.4 |
| read, other node | 183 | 988 | 1,627 | 1,422 | 1, 0, 1.7 | 1, 0, 1.7 |

"Before" and "After" of the large input ran 40 minutes apart, and the machine was slower for the second, as `tar x` shows. In the first, `create` made executable files, which cost four packets more each.

An outside script has three more kinds of job. With the changes, in ms, beside bindfs: an SQLite query through `O_RDWR` 536 and 185, commits in WAL mode from two nodes 2,652 and 310, and 32 MiB in writes of 8 KiB 226 and 171.

## Each change by itself

Three turns, each on a fresh cluster, with 3,000 files. The processor time is that of the nodes, the store and the masters.

| Change | Job | Without, ms | With | Processor without, ms | With | Events |
|---|---|---|---|---|---|---|
| A `chmod`'s reply is its install | `du` after `tar x` | 394, 336, 295 | 89, 131, 96 | 395, 267, 255 | 65, 85, 69 | FUSE requests: 16,275 to 3,653 |
| | `cp -al` after `chown -R` | 548, 718, 598 | 317, 332, 244 | 475, 562, 549 | 231, 244, 183 | 30,400 to 17,700 |
| Directories ahead of a walk | `du` on the other node | 882, 992, 352 | 380, 374, 207 | 349, 342, 288 | 243, 223, 223 | Commits: 368 to 145 |
| Longer fetches for reads in order | 256 MiB through `O_RDWR`, by 16 KiB | 5,733, 2,780, 2,029 | 2,475, 1,224, 1,855 | 1,969, 1,448, 1,228 | 962, 711, 893 | Reads of the disk: 4,185 to 342 |
| | 48 MiB | 710, 533, 304 | 449, 283, 287 | 245, 206, 149 | 167, 136, 139 | 790 to 70 |
| Locks ahead of links | `cp -al` of what both have seen | 509, 632, 825 | 426, 561, 551 | 421, 529, 663 | 401, 467, 477 | Packets: 12,800 to 8,550 |

The simulator's `everyday` stories count these events, and each failed with its change turned off.

### A `chmod`'s reply is its install

After any new mode or owner, the next check [installed it](late-replies-and-old-modes.md) through our own mount: a job on a thread, and four more requests. `tar` and `cp -a` leave every file so.

An install proves that the kernel has the protection, and that no older reply can undo it. The reply to a local change proves the same, since the kernel takes it in however late it is, and then drops every older `stat` and lookup.
So the record is certain again when that thread is next heard from, if it was certain before, the kernel accepted the reply, no other reply that describes the inode was on its way, and the inode has no list.
Any other doubt in between overwrites that state, and so does an install. Until then a check waits for an install as before. With that doubt taken out, a story lets a user in by the old mode.

**My mistake.** That story first passed with the doubt taken out, twice. Nothing made the kernel drop the check's reply, and then `chdir` checked a second time.

### Directories ahead of a walk

A walk waited once in each directory, for the writer to put 25 inodes in place, which took three commits. Now the batches of up to eight directories that lie ahead are sent too (`fs::calls::names::route`).
They only take shared locks, as the walk would, so a wrong guess costs time and no answer. The lead grows by one for each listing that was followed, so listing two folders fetches next to nothing.

### Longer fetches for reads in order

A miss in [the cache for short reads](a-cache-for-short-reads.md) fetched 64 KiB. Now it fetches as much again as lies cached just before it, up to 1 MiB. The lock and the rules for forgetting are the same.

**My wrong guess** was that this would halve the time in every run. Each read is still a request, and the node copies each byte three times. Fetching in the background could hide the rest of the disk's wait, but needs a record of what is on its way, and was not built.

### Locks ahead of links

`cp -al` goes through a directory in the order of its inodes, which [a sweep](locks-ahead-of-a-sweep.md) already follows. A link now counts as a change. Each directory starts its run afresh, so small ones gain little.

## A second look for wrong answers

The four changes were read again and tried at 76113bc69, on three real mounts under Linux 7.3 and in the simulator. **No wrong answer was found.**

| Trial | Judged by | Amount |
|---|---|---|
| Modes with set-id bits, owners, access lists and truncates, from two nodes in turn | A user's `stat`, `access` and list on both, against the local disk | 6,975 rounds |
| The same at once, with a caller stopped now and then | The same, against a third node | 5,579 rounds |
| A `chmod` whose caller is starved, and in some rounds killed or overtaken by another node's | `access` on its node, once another has shown the mode | 173 rounds |
| Short reads in order, with a write, punch, truncate or mapped store ahead of them, from either node | A copy in memory | 68,790 reads, 969 changes |
| The same through a rotten sector, on two nodes, and through a sparse file | Only that page gave `EIO`, and the file gained no block | Once each |
| `cp -al`, `chmod -R`, `chown -R` and removals beside another node's `du` | `find` on both, against the local disk | 168 rounds |
| A walk whose later directories have been removed since it listed them | Its listings, and the bytes of files made since | 41 rounds |
| The simulator's `verdicts`, `permissions` and `lists` | Their own checks | Seeds 7000..7300 each |
| `old-mounts` | The same | Seeds 7000..7020 |

Linux's `fuse_do_setattr` takes in a reply whatever has happened meanwhile. Its later check for a race, which stable kernels have too, only sets the timeout to zero, as we do already.

**What this does not show.** No real Linux 6.1 or 6.12 ran. The trials on real mounts were throwaway scripts, and were not tried against a build with a rule taken out.
No inode's number was seen to be used again during a walk. By reading, a guess at a freed inode or at a file gets an error, which is dropped.

**One proof now carries more.** An install reads back what the kernel has kept. A `chmod`'s reply relies only on its thread's next request or [a look at it](late-replies-and-old-modes.md#knowing-that-a-reply-has-been-taken-in).
If that look were wrong, a check whose own reply is dropped could go by the old mode until the thread runs, which is before the `chmod` returns.

## What is left

| Job | Cause | Why it stays |
|---|---|---|
| `tar x`, `git clone` | A commit at each `close` | It is [a promise](closing-commits.md) |
| `rm -rf` of hard links | Each removal of a name that is not the last has three calls through our own mount, and about four reads of `/proc` | They keep the kernel's count of links above zero. In some large runs, before and after, the `stat`s nearly trebled, which is not traced |
| `chown -R` of what others have seen | Two round trips to masters for each file, to find who knows it | Their order matters, and a sweep does not ask ahead |
| `git status` on another node | It lists last, so its guesses only try, and a writer is not asked to share fewer than 32 | That rule is tuned for a cold farm |
| Any walk | Each `opendir` has four packets, and each name a lookup | Neither [a directory's turn](locks-on-directories.md) nor `READDIRPLUS` was looked into |
| A create | Two `GETATTR`s, for the directory and the new file | No [late reply](attributes-with-each-lookup.md) to a create can be taken back |
