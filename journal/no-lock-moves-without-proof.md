+++
topic = "fencing"
about = "what a farm with no fence agent waits for, and why a lapse hides no ends"
+++

# No lock moves without proof

Under `fence_agent = "none"`, a failed node's locks moved when its lease had ended. That had two faults.
[Its machine could go on showing old data](bugs/no-fence-agent.md). And every node had to act as if it were fenced as soon as its lease lapsed, by hiding the ends of its files behind a size of 2^62.
Testers turned a pause of 3 s into [a file of 4 EiB](bugs/lapse-throws-position-to-far-end.md), [a padded copy](bugs/lapse-pads-copy-within-file.md) and [failed appends](bugs/lapse-fails-ring-append.md).

## What is built

Unless an agent cuts the power, a fencing has one more step, after the lease. It ends with any of these.

| Proof | How it comes |
|---|---|
| The daemon is dead, and the kernel has nothing left | The sentry says so |
| A later member there has cleaned up, or has a new boot | The view records that as it admits the member, so it counts even if that leaves again |
| The member was stopped before it had served anything | It tells the masters |
| The fencer is on the same machine, as under `up` | It asks through the proof file in `/run`. The supervisor then hides the ends, kills the holders of locks, and answers. One that a signal has stopped is woken |
| The same, but all three processes are dead | The connection is gone, or no program has a file of the mount mapped or open for reading, or open at all if a lock is listed |
| An operator says that the machine has been off | `glockworks fence NODE --is-off` |

A new era waits likewise, if any slot was in use. On one machine it asks every mount of the cluster. Otherwise it needs an agent with a list of the machines, or an operator.

Once the view has level 15, a member knows that all this holds for it. Its supervisor then still empties the cache at a lapse, but hides no end until it is fenced.

## Options

A model that had not written them tried the first three on 166 scripts that make faults.

| Source of proof under `up` | Result |
|---|---|
| An agent that kills the daemon | 24 scripts failed. No node joins again |
| The sentry alone | 9 failed. One that is cut off or frozen is silent, and a dead node's leaves after 750 ms |
| An agent that asks the supervisor | 5 failed. By reading, an agent also runs before the lease is over, when a late renewal can still undo the answer |
| **A step that asks the supervisor after the lease** | Of 243 such scripts, 5 had a writer that must now wait, and were rewritten. It needs no setting, and no grace of 3.5 s |

One more script failed at first, since it mounts over `/run` after its nodes have started. The fencer now keeps the folder open.

For a new era on a farm with an agent, refusing every unlisted machine would have stopped farms whose agent finds machines by name. So only a list that leaves one out is refused, and with no list the era waits for an operator.

## The cost

- Under `"none"` on several machines, a machine that is off, frozen or cut off keeps its locks until it is back, or an operator speaks. Calls that need them give `EIO`, and so do those on any shard that moves meanwhile. P12, P17, P72 and P87 give way there.
- Under `up`, the same goes for a node whose three processes were killed, or whose mount was aborted, for as long as a program can read it.
- A page that cannot be dropped withholds the proof. So a user who keeps one locked on a node that fails holds up its locks, which touches P98.
- A fenced node whose purge has stood still for 1.5 s fails its calls at once, since one of them may have that page.

## What is left

With no agent, a failed machine still answers [`FIONREAD`](bugs/dead-mount-gives-old-fionread.md) and [`getcwd`](bugs/getcwd-on-fenced-node.md) from memory, and a fenced node [still hides its ends](hiding-ends-exactly.md).
The search for readers missed some, and [the end of the superblock has replaced it](a-machine-in-use-loses-power.md).
