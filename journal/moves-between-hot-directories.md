+++
topic = "speed"
+++

# Moves between directories: one host for both

**The problem.** Varying the mix of calls, with 24 nodes and 48 processes on 8 cores of a busy machine, showed one cliff.
Writing a file in a directory of one's own and renaming it into a shared one is a usual way to publish. It ran at a
twelfth of the rate of a rename within the shared one, because each caller became the host for one transaction.

The other mixes fell off smoothly. Calls a second, by the share that write; one run of 3 s each:

| | 0% | 0.1% | 1% | 10% | 100% |
|---|---|---|---|---|---|
| `stat` in one directory, against create and unlink | 675,393 | 105,443 | 67,650 | 16,982 | 2,502 |
| Listing its 200 names, against the same | 23,766 | | 6,409 | 5,401 | |
| 64 KiB reads of one file, against writes | 24,186 | 6,796 | 6,033 | 3,954 | 1,849 |
| Reading a log's end, against appends | 113,489 | 7,166 | 6,882 | 5,144 | 6,212 |
| Reading a file, against replacing it by a rename | | 19,008 | 5,461 | 935 | |

The steepest step is the log's: one append in a thousand keeps it hot, and then every reader asks the host. Nothing was
done about that.

**Options.** The last was built. The others were reasoned about only.

1. *Link, then unlink*, each with its unsure link. A crash between the two leaves both names.
2. *The same, with a note in the source directory* that the old name is void if the new one exists. Exact, and creates in
   a node's own directory would stay local. But it is a new doubt on the disk, that every reader of a directory must heed,
   and it does nothing when both directories are hot.
3. *Send the move to one directory's host, which becomes the other's too.* One transaction, and nothing new on the disk.
   The hosts soon converge, [if the right one is asked](bugs/hot-moves-give-eio.md), and then no lock moves. A directory that is not hot is made so: at a node's second move in
   2 s, the host takes its lock for a moment, and the master sees a fight. The price is that one node then does the work
   of all those directories.

A hard link into a hot directory now goes to the host as a create does.

| Files a second, the same machine | Before | After |
|---|---|---|
| A rename within the shared directory, which did not change | 2,700 | 1,092 |
| From one's own into the shared one | 221 | 1,387, 1,362 |
| Between two shared ones | 141 | 1,363, 1,442 |
| From the shared one into one's own | 250 | 1,235 |
| A link into the shared one | 268 | 2,587 |

The first row shows how much the machine's load moved between the two. Moves of directories, and exchanges, still bounce.

**A bug on the way.** A host knows that a move was done before if the new name stands for the file. With a hard link there
already, it said so wrongly, and a rename that should have failed did not. The simulator found it in 4 of 600 seeds.
The sender now looks first, if the file has more than one link.
