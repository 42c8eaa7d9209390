+++
topic = "speed"
about = "which node hosts a new hot inode, and the news of a tail's commit"
+++

# A few warm hosts

**Conclusion.** Whoever first needs a host becomes it. For a while the oldest node in each 24 was a *foster*, which was asked first to try for the host lock. [That lost at full size](#why-they-went), and was deleted. 04b9ae2b has it, in `fs::hot::adoption`.
The news that a tail is durable waits up to 100 ms for the next answer to its keeper, and shares that packet.

## The problem

Whoever first needed a host became it, so each of 96 nodes hosted about one frame. Its loop was cold for every call: a cached `open` takes 8 µs on a warm core and 24 on a cold one. No two frames shared a wake or a commit.
A trial on release 0.5.0 that sent everything to one node in 24 saved 2.3 and 2.9% of a task.

## Options

| Option | Verdict |
|---|---|
| The master grants the host lock to a foster | It would need that node to hold the deferred lock, and so a new rule in the lock machines. Not built |
| Move hosting once many nodes call | A handover is a commit, a round of tails and a refusal for each caller, and a frame lives for seconds. Not built |
| **Ask a foster to try** | It is the try that any node may make, so no rule changes. The asker waits 25 ms at most, and then tries itself |
| The trial's choice of the youngest nodes | Each join would move the fosters, and a machine that keeps restarting would always be one. The oldest are used |
| The trial's lack of a limit | Twelve pairs of nodes, each with a busy file of its own, would share one thread. So a foster that hosts over 8,000 calls a second declines for a second, and gives up the inode that it was last called for |
| For the news: a commit's number in every answer | It needs a new level, and a number in each tail. Not built |
| **The same notice, held back for the next answer** | No message changes. The commit comes after 400 ms in place of 500, so the keeper still knows within half a second |

## What each gave

These are one run each, of quick builds on four cores of a crowded machine. The load is [the main job's two appends alone](what-an-append-costs.md), on 48 nodes at 500 tasks a second.

| For a task | Packets | Commits |
|---|---|---|
| Neither | 18.8 | 1.06 |
| Fosters | 18.3 | 0.97 |
| And the news with answers | 17.9 | 0.99 |

**My wrong guess** was a limit of 16,000 calls a second. [At full size](where-the-time-goes.md) the busiest loop was 61 to 78% busy at 8,000 to 12,000, where it had been under half busy without fosters.
The lower limit has not been timed there. Nor has any run shown that fosters save processor time on this release.

## What a foster's death costs

`fosters::a_fosters_death_loses_no_line_and_costs_many_logs_little_more_than_one` kills the foster of 16 simulated nodes while its logs have tails, and then appends to every log at once.

| Logs | Until the last append returned | Messages | Writes to the disk |
|---|---|---|---|
| 1 | 2.13 s | 743 | 74 |
| 100 | 2.20 s | 3,226 | 424 |

So each more inode costs 25 messages and 3.5 writes, when it is next used. The time is the fencing's, since each user takes over its own inode and they recover side by side. An inode that loses its foster is hosted by a user from then on.
A foster's death stalls a quarter of the frames, and 92 of the other 96 deaths now stall none. But every task also uses the shared log and the output directory, whose hosts stall everybody as before.

## The tests

The other stories in `fosters` cover a paused foster, a busy one, and logs that keep turning hot under random faults.
The random scenarios have at most 10 nodes. They passed once with the least size of a farm taken out. So did all but two of the stories: `hostile_peers` looks for the host only among the file's two users, and `a_bad_link_to_a_live_host_costs_about_three_seconds` took 4.7 s, which I did not trace.

## The price

Two nodes that share a hot file now both call a third, where one of them used to be the host. Its first call waits for three more round trips.

## Why they went

These are guided builds on 96 nodes and 32 cores, three runs each, in turn. 851f0a51 has neither fosters nor [deputies](splitting-a-storm-of-creates.md), which the main job never uses.

| | With, 04b9ae2b | Without, 851f0a51 |
|---|---|---|
| The peak: p99, ms | 9,101 (it missed 4,263 tasks), 313, 1,372 | 1,500, 295, 549 |
| Median, ms | 2,202, 90, 201 | 93, 69, 102 |
| Processor, ms a task | 17.9, 12.2, 12.2 | 13.4, 12.0, 12.1 |
| Flat out, tasks/s | 2,120, 2,041, 1,782 | 2,039, 2,000, 2,231 |
| One directory: creates/s | 51,056, 56,348, 53,977 | 43,620, 35,986, 38,850 |
| Its p99, ms | 56, 56, 55 | 23, 33, 31 |
| Its longest, ms | 342, 488, 278 | 93, 122, 233 |

Fosters saved no processor time, and were slower in each pair at the peak. A likely reason is that four threads then carry all the hosting, so one that waits for a core holds up a quarter of the farm. That was not traced.
The last three rows cannot part fosters from deputies. They are put down to the deputies, which stay.

The stories of a foster's choice, pause, load and waiver went with it. The two about a host's death are now in `large_farms`, and kill whichever node hosts most.
