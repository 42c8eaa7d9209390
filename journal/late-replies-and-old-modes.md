+++
topic = "kernel"
+++

# Late replies and old modes

**Conclusion.** A thread that got no processor could put an old mode back into the kernel, and another user was then let in by it.
Three rules end that, and none of them has a timer.

1. Attributes get a timeout only in the reply to a request about their inode, and only if the kernel has that very mode and those owners.
2. A new mode or owner counts as installed only after every earlier reply about the inode has been taken in (`mount/src/cache/installs.rs`).
3. A `chown` waits until each node has answered or is out. A node that was out catches up on what its programs have open.

## The problem

`access`, `chdir`, a walk through a cached name and the opening of a FIFO send no request, so they cannot be [checked again](checking-permissions-again.md).
There were two ways to have them judged by an old mode.

- **The inode is new to the kernel.** A notification cannot reach it until the thread that looked it up or made it has run. A recall waited
  a second for that, and then went on. The thread later brought in the old attributes with their whole timeout.
- **The reply cannot be dropped.** The kernel installs the reply to a `utimes`, a link or a create however late it is. We installed the new
  mode afresh for 30 s after such a reply, and I took the remaining gap to be microseconds. But the user who is being judged can be starved
  too. The late reply then both restores the old mode and makes the kernel drop ours.

No test saw this. The simulator's `permissions` scenes never enter a directory or set its times, their inodes are seldom new, and their threads
are seldom late for over a second. The new `verdicts` scenes do just those things.

| `glockworks-sim run verdicts` | Before | After |
|---|---|---|
| Seeds that fail | 10 of the first 150 | 0 of 1,000 |
| A user walks through a directory that is shut to them | 2 | |
| `stat` shows an old mode or owner | 6 | |
| A new owner gets `EPERM` | 2 | |

The scripts in `sim/tests/scripts/late_replies.rs` each fail when their rule is taken out. All of this was shown on the model of the kernel, and not on a real mount.
Only the fenced node's catching up has a test on real mounts.

## Options for new inodes

| Option | Why not |
|---|---|
| Let the recall wait for the thread, however late | It costs no request. But wherever we cannot lend a processor, any user could then get their node fenced with a lookup. |
| Give a lookup a timeout if the kernel has asked about the inode since it last forgot it | This was built first. But the notice that it has forgotten one [can arrive after the next lookup](bugs/slow-lookup-sees-old-attributes.md). |
| Evict some other inode, which makes Linux 6.13 and later distrust all lookups in flight | It does nothing for creates or for older kernels, and needs a directory's kernel lock in the middle of a recall. |
| Put a mode of 000 into replies that nobody is shown | A late one could then only refuse. But it would also refuse in ordinary races, with nobody starved. |

So no lookup gives attributes a timeout. That costs one more request for each inode that is made or looked up: about ten for each task of the main job, which
[made 64](fewer-requests-for-each-task.md). It needs no cluster lock that the node does not have.
The third option [has since been built](attributes-with-each-lookup.md), since Linux 6.18 can evict an inode with no directory's lock.

## Knowing that a reply has been taken in

The proofs are those that names already use: the thread's next request, or a look at it in `/proc`. A thread outside our process namespace has neither, and is [refused](bugs/outsiders-are-refused.md).

The same wait serves an announcement of new owners. It used to give a lookup 100 ms to bring the inode in.

## A daemon that freezes

A timeout starts only when its thread runs, so a reply that is taken in after the lease would outlast it. No recall comes for a node that is frozen.
The daemon now lists such replies in the memory that it shares with its supervisor, and the supervisor has the kernel drop them when the lease ends.

## What is left

- **A `chown` is not one step for the owners on other nodes.** Each kernel has one owner and refuses the other without asking, and no two kernels can be changed at once.
  So until the call returns, the old owner can be refused on one node and then the new one on another. Seed 2372 of `verdicts` showed the same within one node. There a refusal
  now waits, for up to 3 s, until the kernel has the new owner. For two nodes I know no way.
- A node that has been fenced catches up just after it serves again, and not before. It does not catch up on `O_PATH` descriptors until they are used for a `stat`.
  Either can only refuse a new owner, and never lets an old one through.
- A node that hung, but kept its lease and held up no lock, made a `chown` take effect and give `EIO`. Such a node [now gives up](bugs/hung-node-holds-up-chown.md).
- If a whole machine is frozen past its lease, supervisor included, a reply that was on its way is still believed when the machine wakes.
