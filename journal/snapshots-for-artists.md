+++
topic = "disk"
about = "a schedule with no state, and mounting a snapshot when a user goes into it"
+++

# Snapshots that artists can reach

**The problem.** In a trial as a studio's head of systems, a shot came back from [a snapshot](snapshots.md) exactly, but only for root on a server, and only if somebody had thought to take one.

## The schedule

A timer runs one command, whose only state is the snapshots' names. It runs every five minutes and mostly does nothing, which is also how a snapshot that a failing node has spoiled gets tried again.

| Question | Answer | Otherwise |
|---|---|---|
| Which are the schedule's? | Those with a name that `create` has never accepted | With a prefix such as `hourly-`, an operator's own could be pruned |
| Where are the rules? | In the command's words | Release 0.6.0 refuses a `cluster.toml` with a new key |
| Keep by age, or by count? | By count, of periods that have one | After a week's outage, the first run would delete them all |
| One series, or one for each rule? | One, which is thinned | The farm would be held twice at midnight |
| Who wins, a reader or the pruning? | The pruning | One forgotten shell would keep a snapshot until the disk was full |

A snapshot that is in use is first *withdrawn*, which is the existing state `unfinished`. Whoever serves it sees that in the list, and unmounts. So there is no new message, and no node takes part.

## Showing them

Only the last of these was built.

| Option | Verdict |
|---|---|
| `.snapshot` in every folder | The live node would serve a second volume, with the same inode numbers, and each lookup would pay for the check |
| Mount every kept snapshot on every node | 31 snapshots on 96 nodes are 2,976 daemons, and each hour 96 of them would replay every journal at once |
| autofs | The usual tool. The kernel that the tests run on lacks it, and something would still have to list the names and let go of withdrawn ones |
| A link for each snapshot, which mounts it when read | `ls -l`, and `ls` with colours, would mount them all |
| A folder for each, with such a link in it | Built. `ls`, `du` and `find` mount nothing |

The block store's snapshots are folders on its machine, each opened by a private store, so only that machine can show them. Other nodes would need a store for each snapshot on a known port, which heeds revocations. That was not built.

## What it costs

On Ceph, with two nodes, a `quick` build and three cores of a crowded machine. A farm of 96 has more journals to replay in each mount, and was not tried.

| | |
|---|---|
| Writes held, under `bench render` | 0.14, 0.20, 0.15 s |
| `snapshot serve` with nothing mounted | 16 MB, no connection, and no tick of processor time in 10 s |
| A user's first `cat` from a snapshot, and the second | 0.41, 0.43, 0.39 s; 0.003 s |
| Three mounted and idle | 80 MB in all. In 10 s they used 60 ms, and the server's lists 120 ms |
| Render tasks a second, with no snapshot | 23, 21, 19 |
| The same just after one, and served, in turns with those | 25, 17, 27 |

The last two are only noise: they could hide a cost of a quarter. Ceph copies each object at its first write after a snapshot, so there is one, and it needs a quiet machine to measure.

## Wrong guesses

- I thought that `snapshot mount` would work on any machine with Ceph's key. Its private master needed a server's certificate. It now makes an authority of its own, in memory.
- I thought that a mount was ready when it said so. [A user's first call was refused](bugs/new-mount-refuses-first-user.md), which root and slower scripts had never seen.
- A daemon leaves seven small files in `/run/glockworks` for the next at its mount point. With a new mount point each hour they would pile up, so they are now removed with it.

## An independent check

It found that [pruning killed readers with locks](bugs/pruning-kills-readers-with-locks.md), and [could take the newest](bugs/rotation-can-prune-the-newest.md). By reading, a signal to `snapshot serve` could also cut an unmounting short and leave its bare folder, so the tidying is now a task that the stop waits for.

| Tried | Result |
|---|---|
| A user, against modes, lists, a set-id program, a device, writes and quotas, on the store | Only what the modes and lists allow. The program runs as that user |
| A reader while the file is overwritten and the snapshot pruned, on the store and on Ceph | 62 right reads, and then only `ENOTCONN` |
| Three loops of `rotate 1x3s` at once, on both | A whole one is always left, and the operator's stays |
| The manual's backup and restore, with every byte in a name, paths of 3,800 bytes, huge limits, and renamed and removed trees | The same quotas and 178 flags |
| The time from a mount's appearance to its announcement: plain, read-only, and with the store paused at that moment | 8 to 24 ms in 12 mounts. Four that were stopped or unmounted at once ended cleanly |

A clock's jumps were judged only by reading and by the unit tests. These are left as they are:

- Of two runs in the same second, one fails because the name is taken, or the snapshot already gone. The other has done the work.
- Each mounted snapshot may fill a cache of `memory` under `[nodes]`, and nothing limits how many are mounted. A search through all 31 was not measured.
