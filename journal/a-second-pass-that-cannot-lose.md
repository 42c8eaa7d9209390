+++
topic = "kernel"
+++

# A second pass that cannot lose

**Conclusion.** A rename that has lost a race starts over, and its second pass *freezes* each directory that it looks into. Every change of a name holds its
directory's *gate*, a shared lock that stays cached, and a freeze takes that gate exclusively. Only the node that has the lock on the tree may freeze, so freezes
cannot deadlock. The two winners that were left had another cause: Linux 7.3 puts a thread's number on requests that the thread is not waiting for.

This follows [names that change during a call](names-that-change-during-a-call.md), which has the background.

## The two winners

`audit races --seed 312530904 --repeat --pair exchange,exchange` failed 41 of 150 races, with `ESTALE` or with success from a forbidden exchange. By reading I had
three theories, all about names in the kernel's cache, and there was a fourth: that our barrier takes no lock on this kernel. A small FUSE server showed that it does.

Then I logged every lookup's answer with its thread's trail, and each racer's result. Seventeen exchanges had succeeded with no RENAME request. In all four that I read, both names
were looked up, nothing came from the cache, and **the trail had vanished between the two lookups**. `strace` on the daemon showed the means. Write-backs and
releases came with a thread's number, where the model has zero. A thread that takes in a new modification time writes back the file's dirty pages there and then. We took
that for its next call, and forgot its first lookup. That fits the failures' always being on the node that had the file mapped.

The simulator could not see this, and no test on real mounts had a dirty page beside a rename. `Request::parse` now gives those requests the number zero, so that the rest of the
mount sees what the model shows it. And no request that may come from the background counts as a thread's next step.

The three theories were wrong about this failure, but I could not show them to be impossible, so they are closed too.

- A rename's second name could come from the cache, if another thread's lookup had just renewed it. Both could, if one had lapsed. Now **no name is cached for an inode while
  any rename may be relying on another name for it**. So a rename that finds one inode twice has sent a lookup for the later name, and that lookup is checked.
- A thread that had started over was trusted not to use older cached names, though its pass might have ended unheard. Now nothing is taken on trust. A second pass waits,
  before it takes the kernel's locks, until those names have really gone.

## Why the second pass lost

It took the inode locks of its two names, in the usual order, and so had to know both names at its first lookup. It often knew one and guessed the other.

| Option | Verdict, by reasoning |
|---|---|
| Keep each inode's lock as the pass finds it | Another node's rename holds the file and waits for the directory, or the other way round. It would have to be told to let go, which is a new message in the lock protocol |
| Read the two paths from the caller's memory | It gives names and not directories, and nothing for some callers |
| Answer the second lookup with a made-up inode, to force a request | Nothing positive gets past `RENAME_NOREPLACE`, and it would discard the real entry |
| One lock that every change of names in the cluster shares | Simple, but one lost race or one dead node would stop all 96 nodes' output |
| A gate for each directory | One more lock request for every new directory |
| 256 gates, shared by hash | A node soon has all that it needs. A freeze delays one directory in 256 for nothing. **Chosen** |

A change takes its gates before any inode's lock, and never waits for one gate while it holds another. So whoever waits for a frozen directory holds nothing that the pass needs,
and the pass needs no names in advance. It also keeps no inode's lock, so a full lock cache cannot hurt it, and a hot directory stays hot.

All of a node's second passes share one *turn* with the tree's lock, since one may be queued in the kernel behind another. A turn ends when they have all left, or after 3 s, which
is short of the 5 s after which a master blames a node. The main job's cost is one cached shared lock for each create, rename and unlink, and one request when a node first uses a gate.

## Wrong errors

| Answer | Cause | Cure |
|---|---|---|
| `EEXIST`, `ENOENT` | Most likely the vanished trail: every such story that I read was on the mapper's node or beside a rename of the mapped file | Above |
| `EISDIR`, `ENOTDIR` in place of `EPERM` | `fs` judged types before the sticky bit. The simulator accepts any error that applies, so only the audit saw it | Linux's order |
| `EISDIR`, `ENOTDIR` from the kernel | A lookup that finds a directory where the kernel has it was never refused, since that detaches mounts | The kernel checks the parent's permissions after both lookups and before these verdicts. That request is refused instead |
| `EACCES` or `EPERM` from renaming a name to itself | It was checked only in sticky directories, since starting over was dear | The same refusal, everywhere |
| `ESTALE` with a directory that had moved | The kernel started over by itself, and we guessed wrongly that it had not | We refuse that lookup ourselves, and so know |
| `ESTALE` with a lock cache of 4 | Each eviction recorded an old answer's name again, until its thread was next reviewed | An answer is forgotten once a recall has seen it taken in |
| **A `mkdir` made two directories** (`moves`, 1 seed in 1,500) | Its caller was starved, and meanwhile the new directory was moved and looked up. The late reply could not move it back, so the kernel ran the call again | No lookup shows a directory under a new parent until earlier replies about it are in |

## Figures

On a machine with a load of about 70. The "name races" are `audit races` with only the 23 moves that change names.

| | Before | After |
|---|---|---|
| The forbidden exchange above | 41 of 150 races failed | 0 of 150 |
| Name races, fresh seeds, `defer` | | 0 of 1,562 |
| Name races, fresh seeds, `bounce` | | 0 of 2,682 |
| Eight seeds that had failed in long runs, 60 times each | Not repeated | 0 of 480 |
| `names`, `moves`, `permissions` | 1 of 600 seeds each | 0 of 3,000 each. On the way, `moves` failed 4 of 1,500 and then 10 of 3,000 |
| `mounts`, with a lock cache of 4 among its draws | 7 of 120, when it was eased | 7 of 100 at first, then 0 of 210 |

The races were run at several commits on the way. What the gates cost the main job has not been measured.

## A hostile user

A reviewer made second passes through another user's directory, and then parked the thread in a later rename. We took that for the same call, and kept the freeze for the whole turn. The victim's creates fell from
90 a second to 1.3, and with 14 nodes calls got `EIO`. A freeze now ends when its thread sleeps, unless a rename is blocked as it would be on a kernel lock, and a directory that the path only leads through
is not frozen. With 4 nodes the victim then made 78 creates a second, and waited 0.11 s at worst. The run with 14 was not repeated, and no test of ours has this attack.

## What is left

- A caller that gets no processor for 3 s in its second pass loses the freeze, and can then get `ESTALE`.
- By reasoning, a user who starves their own second passes, again and again, can hold up changes in a directory that they name, for up to 3 s each time. It was 1 s before. Nothing limits one user's share of turns.
- [A name that leaves and comes back](bugs/returning-name-gives-eexist.md) between our reads can still let the kernel judge two different inodes that were never there together. That gives a wrong error at worst.
