+++
topic = "kernel"
+++

# Exact times in a hot directory

**Conclusion.** A `stat` of a hot directory always asks its host. A mere check of its permissions never does. The two are the same request, and are told
apart by the caller's system call. Glimpses have gone.

## The problem

Nodes kept a *glimpse* of a hot directory's attributes for 10 ms, or 500 in a crowd. Python lists a directory again only if its time has changed, and so
missed 31 of 200 modules that other nodes had just made.

## Options

| Option | Verdict |
|---|---|
| Ask the host at every step through the directory | About ten more round trips for each task of the main job, several under the kernel's lock on the directory. Reasoned |
| Have each change wait until the glimpses run out | That is the directory's whole capacity. Reasoned |
| Show the present time while a glimpse lasts | Times would change with no change, and then go back |
| Let the kernel cache the mode but not the times | The notification that does so must follow the reply, and a `stat` can come between |
| Read the system call from `/proc`, on another thread | **Chosen.** No host changes a directory's mode, owners or parent, so one description serves every check. A call that cannot be told is taken for a `stat` |

The kernel may no longer cache a hot directory's attributes at all, since `stat` would be served from them.

**The cost** was measured only roughly: the main job on 8 nodes at 120 tasks a second, once each, development builds, on a machine at a load of 100. The nodes used
9.1 s of processor time before and 10.5 s after, with other changes to the mount between the two. The p50 was 18 and 19 ms, and the p99 69 and 52. It has not been measured on 96 nodes.
