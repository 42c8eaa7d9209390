# Young files in a hot directory: no commit before asking the host

**The problem.** The kernel lets one of a node's programs at a time change a directory. For the output directory that
lock is held through about twelve round trips for each task, and 21 tasks a second need it. On separate machines
(1.5 ms a round trip) it capped a node at 15 or 16. On one machine it is where overload shows first: whenever the
machine was short of time, publishing took 300 to 1,200 ms while every other step took 40.

Two of those round trips were the node's own commits. Before a create and before an unlink, the file's
[unsure link](names-in-a-hot-directory.md) had to be durable.

**Options.** The last was built. The others were reasoned about only.

1. *Answer before the host has committed*, and send the change again if the host dies. It would save three commits more.
   But until it had been sent again, a name that a program had been told of would be missing for everyone.
2. *A lock for each name*, taken with the lookup that comes first, so that the change itself is local. Every listing
   would then have to call back every node.
3. *Commit beside the host's work*, not before it. A name could then outlive its inode, and listings would show it.
4. *The host lists the unlinked inode among its own orphans.* It does nothing for creates, and the file's count would
   be wrong from the crash until the host's reaper came.
5. *Commit during the lookup that found the name missing.* Half of those lookups precede a rename, and would waste it.
6. *A wider doubt, made once.* A **loose** inode says: "I have one link if my parent has any name for me". That stays
   true through a create, any renames within the directory and an unlink. So a few are made ahead, as spares, and ride
   on whatever commit comes next. The maker *fastens* one before its lock leaves, before it gets a second name, after 30
   s, or when it has more than 512.

**The price** is paid after a crash. The doubt names no name, so the directory must be searched. The reaper does that
once for all of a dead node's inodes, and a call that meets one first searches for that one. Directories of over about a
million names get no spares, to bound that wait. A spare is used without a commit only if its durable owner and mode are
the ones asked for. A file whose maker dies within 2 s of creating it may show times up to 2 s too early.

**Measured** with 96 nodes on one 32-core machine, alternately, one build with a switch. `render` ran at the peak for
16 s, and its waits were not checked. "600th" is the 600th slowest task, which would be the p99 of a 30 s run.

| | Without | With |
|---|---|---|
| 600th, ms | 205, 207, 229 | 182, 184, 195 |
| p99 of publishing after the first 4 s, ms | 144, 78, 85 | 51, 48, 79 |
| Processor time for a task, ms | 12.3, 11.7, 11.7 | 11.7, 11.5, 11.5 |
| `hotdir`, creates/s, 3 s | 25,012, 21,888, 23,717 | 26,498, 26,150, 23,362 |

I had expected `hotdir` to gain 30%. It gained 10% at the median, within the noise: I take its limit to be the host.

**A bug on the way.** The search first ran in a task of its own that an unmount did not stop, so it could commit after
the journal had been emptied. The simulator found that with seed 265.

**Planted bugs.** A second reader found no fault in this part, and then planted eight bugs, one at a time. The scripts for
loose inodes and 60 seeds of the model caught one. Each of the others now has a script that fails with it.

| Planted | Caught before |
|---|---|
| A second link does not fasten the file | yes |
| A rename out of the directory does not, whether done here or by a host (two bugs) | no, and not tried |
| A demote does not. It is harmless unless work is in flight, but the next user then waits for the directory's host | no |
| The search reads the durable view | no |
| The search stops after its first stretch | no |
| A spare is used before it is durable | no |
| A spare is used with another durable mode | no |

The first script for the search passed with its bug in. It now gives each node each part in turn, and fails as it should.
