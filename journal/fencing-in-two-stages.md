+++
topic = "fencing"
about = "which of a dead node's locks need no proof, and how the masters know"
+++

# Fencing in two stages

## The problem

A machine and its power controller were both switched off under the main job, on a farm with an agent. After 10 s next to no task ended on any node, until the agent worked.
The machine hosted nothing. But it had the frames' directory and the log, as every node has, and [no lock moved without proof](no-lock-moves-without-proof.md).

Proof is needed only for what a kernel shows without asking: pages and sizes of open files, a working directory's path, and the locks that programs think they hold. Names and attributes end with the lease, or [15 s later](long-timeouts.md).

## What is built

**Only a member with [a watchdog](proof-by-a-watchdog.md) has two stages.** At first every member had, as in the middle column of the figures below. But [a paused guest then woke to show old names](bugs/paused-guest-shows-old-names.md).

The lease and the replay now run beside the agent. The view then marks the member *replayed*, and the masters sort its locks.

| Lock | Goes | How the master knows |
|---|---|---|
| Host, group, slot, gate, rename | At once | By its kind |
| An inode that is no regular file | When somebody wants it. Unless it was deferred or the sentry has said farewell, only 15 s after the replay | It asks the fencer, which reads the inode's sector |
| All those of a hot file that the node only appended to, and of a directory that it kept losing | At once | The node had said so, by holding its *waiver* |
| Any other of a file, and record locks | With the proof | |

The slot stays taken until the proof, so that a new era still waits for the machine. A host that was telling the dead node a size goes on if it knew it for no reader, or else finds its waiver with a try.
A directory's rename used to wait for the dead by way of their locks. It now waits for them as a removal does, after the change and with no lock held.

A crashed daemon's sentry also says whether files were open. If so the agent starts at once, since no restart could spare the machine.

## Options

The hard part is that a master knows nothing of inodes. The rejected options were only reasoned, but for the last.

| Option | Verdict |
|---|---|
| A bit in each request, "I will show nothing" | A lookup does not know whether an open will follow, so cold reads would pay a round trip to raise it |
| The holder says so after its grant | A frozen node is granted the locks that it had asked for, and never speaks again. The busiest directory is the likeliest to be caught so |
| A lock for every reader | One more request and release for each frame of each task |
| A waiver for every directory | It doubles the locks of a walk. And a directory that nobody had fought over, such as the root, would stop the farm at its first change |
| The fencer sorts all the dead node's locks | Half a million reads, for the few that are wanted |
| **The fencer reads those that are wanted** | Chosen for directories. It costs nothing until a node dies, and an inode's id never comes to mean another type |
| The log's host says who reads | Not enough: the dead node may be the host |
| **Waivers** | Chosen for logs and contended directories. It is one request for each node and deferral, which nothing waits for |
| Take any farewell for proof under an agent | It would bring back [the old `FIONREAD`](bugs/spared-machine-gives-old-fionread.md) |
| The same, only if no file is open | Built in 74f79775, and taken out. `power-cut-leaves-nothing-stale` failed: the dead mount stays in place, and a program whose working directory had been removed still got its path. The first stage gives most of the gain anyway |

**A wrong assumption.** The first version freed every directory at the replay. Long timeouts had been built at the same time, on the ground that no lock moves without proof, and together the two would have given stale names.
Waiting 15 s for every directory would have stopped the main job for 20 s. So a directory that a node loses twice in 10 s gets short timeouts and a waiver, until it has been quiet for 10 s.

## Measured

The main job ran on 8 nodes with 160 processes at 25 tasks a second, with a mock agent that acts at once. These are quick builds on three cores of a crowded machine.
Each figure is one fault's longest task on a healthy node, in seconds. The controller stayed dead for 35 s. No answer was wrong, and no healthy node was fenced.

| Fault | Before | Two stages | With [a watchdog](proof-by-a-watchdog.md) too |
|---|---|---|---|
| A daemon is killed | 3.9 | 0.30 | |
| The same, on the log's host | 4.0 | | 0.27 |
| A machine and its controller are off | 35, with errors | 20; 31, with errors | 18.1; 17.8 |
| The longest time in which no task ended then | 25 | 4.2; 1.0 | 0.7; 0.9 |
| The same fault, on the log's host | 36, with errors | 36; 36, with errors | 18.4 |

The gain for a killed daemon comes from starting the agent at once. A real controller's time is added to it, with a watchdog for the files only.

**Two stages alone do not save the main job.** I had expected them to. One task in ten reads the log, so every node soon retracts its waiver, and a new host must take the dead one for a reader.
And tasks delete the outputs of others. A removal that waits for the dead node's lock on its file has the directory locked in its own kernel, so that node's creates wait too. With 96 nodes, by reasoning, that would reach them all within seconds.
It is the watchdog that ends the errors.

## The simulator

`stages` runs the whole file system under faults with a slow agent, and checks that no member leaves the view while its machine may have old pages.
The scripts in `dead_controllers` freeze a daemon and its supervisor over a kernel that goes on. The others must work on, and no change to what that kernel can show may be done, while fencers and masters die.
Five faults were planted in one build: no retraction of a waiver, no wait for long timeouts, none for a rename, a file taken for pageless, and a quarter of the watchdog's time. The five scripts that guard those all failed.

## What is left

- A master that fails between the stages has lost its record of the dead node's locks, so its shards wait for the proof. No standby takes shards meanwhile either.
- A writer that waits for a dead node's file has its other holders called back, and later readers queue behind it.
- Every removal or rename of a shared directory waits, since nobody knows the dead machine's working directories.
- A waiver is taken once in each deferral. To take it again after each reader would cost the main job two requests for each review, and a round trip in its `open`.
- A removal or a `chmod` needs nothing of the dead machine's pages. Its lock on a file could become a watch, for which only changes of the contents wait. But long timeouts would keep that for 15 s, by when a watchdog has freed everything.
- A log that had cooled waits if the dead node had it open, or had its lock.
