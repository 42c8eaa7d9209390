+++
topic = "working"
about = "three crates out of `mount`, named fields in place of `Deref`, and one record each of replies and of risk"
+++

# The shape of the mount

**The problem.** A review of 0.6.0 counted what made `mount` hard to change. About 900 uses of `self.x` went through `Deref` there, and 695 in `fs`. `Session` had 60 methods and reached 324, and `self.cache` had three types.
`Handles` had 18 fields on five subjects, and was the most changed file since 0.5.0. Nine files each watched a thread to learn that it had taken in a reply.

| Move | Commit | Result |
|---|---|---|
| `fuse`, `machine` and `supervisor` are crates | d700abe7 | Beyond each other they needed one module of arithmetic, and one variant of an error |
| Named fields in `mount`, `fs` and `cluster` | 561225c7, 5dd4634e, d329c092 | No use goes through `Deref`, and both macros are gone |
| Level 14 is deleted | 1f07f159, de6f9167 | See [below](#level-14) |
| `Handles`, `Holders` and `Durability` | fcb4a7b8 | `Handles` has 7 fields. Four tables by inode are one |
| `Replies` | 0b127342 | Eight files use one record |
| `census` | aafe649f | One module lists the machine's processes. The walks are not merged |

## Named fields

| Option | Verdict |
|---|---|
| One `Context` with every table and every method | Reasoned. No call would change, and the count of uses through `Deref` would be zero with nothing gained |
| Free functions that take a `Context` | Reasoned. It is the review's aim, but `Context` would name the top layer and be named by the bottom one, so the test of layers could check nothing |
| **A field for each part that a type uses, under one name throughout** | Chosen. `self.pages.has_pages()` says where to look, and the compiler still refuses a call upwards. It costs longer lines, and up to ten `Rc`s in a type |

A script made the change. It first went by the text of each `impl`, and then by the compiler's errors for other receivers: about 130 in `mount`, 280 in `fs` and 110 in `cluster`.
[The storeys were chosen](storeys.md) over this very option because other changes were under way. That was no obstacle: a branch merges the renaming with its own lines preferred, and runs the script again.

`Context` is the former `Serving`. It still has three methods, which start calls, outwait them, and run one with its caller's credentials.

## Level 14

**The wrong guess** was that `up` could replace a view of level 14 as it does one from before 0.5.0. A master waits for that, but ends at a level that it does not speak, and `up` starts masters first. Two tests of upgrades failed. `up` now starts the masters again after it has replaced a view.

| Kept, though the review listed it | Why |
|---|---|
| Hiding the ends of files at a mere lapse | It is also what a node does whose proof file could not be made, since no neighbour can then ask for it. The simulator has no proof file either. So four scripts still clear that word |
| Reading the lists of locks that 0.5.0 leaves | It is three lines, a stopped farm may skip a release, and 0.6.0 needs the bit that marks the newer form |

The kill of lock holders after 25 s did go. A failed node's locks on files now always wait for proof, or for its machine to lose its power.

## One record of risk

`Risks` has, for each inode, its changes under way, its stores, whether it was only touched, and its authors. Each field ends exactly when its table's entry did. So authors still go only at the sweep, which runs within the lease, and not at each review.

The list in `/run` (`AtRisk`) stays a table of its own. It is gone through after every sync that commits, and holds only what is not durable, whereas `Risks` holds all that has changed in the last second. Merging them would make a burst of syncs quadratic. That was reasoned, and not measured.

## One record of replies

There are two proofs that a thread has taken in a reply: its next request, and a look in `/proc` that finds it asleep or having run. The first is as strong as the second, since a thread that has sent a request is asleep. But only three of the watchers knew of it, each through a table of its own.

`Replies::track` now gives a `Reply`, which accepts either. Its entry leaves the table with the next request or the last `Reply`, so nothing sweeps it.
This is the one move that changes timing: a wait can end sooner, and a change of names whose thread has spoken since no longer holds up the next walk.

**It gains no speed.** The guess was that it would spare reads of `/proc`. The main job ran on 8 nodes at 30 tasks a second, with quick builds on three cores of a crowded machine, with and without the commit in turn. Each figure is the least of a run's three windows.

| For each task | Without | With |
|---|---|---|
| Reads of `/proc` | 24.6, 24.6, 25.3 | 24.6, 24.6, 28.9 |
| Requests of the kernel | 50.2, 50.7, 50.7 | 50.5, 50.9, 53.7 |

The last pair's high windows, up to 28.6 reads without it and 29.6 with it, were not traced. Most reads ask what a caller is doing, and not whether it has run. It was not measured at the peak.

`metadata::receipts` still has a table of what each awaited answer carried, since recalls search that by inode. Two watches are not of replies, and still use `Watch`: that of a reader before a growth, and that of a silent second pass.

## The census

The review asked for one walk of `/proc`, with one budget. That was not built. The main job no longer walks at all: in 6 s of the run above, `strace` saw one node list no process or thread.

| Walk | Why it cannot share |
|---|---|
| For lock holders, mappers, pins and readers | An answer depends on it, so it must begin after the event that it is about, and cannot wait for a budget |
| For pins | It reads a thread's place and then its state. With all places read first, a thread that falls asleep with a pin in between would be missed |
| For blocked callers, starved threads and futex waiters | They read different files, in different threads. One budget would let one delay the others, which changes when calls run out |

So `census` has the lists, the choice of suspects in a crowd, and the pacing, and each search still reads what it needs.

`procfs-core` 0.18 was to do the parsing. It does that only for `stat`.

| File | Why not |
|---|---|
| `maps` | It panics on a mapped file called `/SYSV1`, which would end the daemon. Tried |
| `status` | It refuses the file if the thread's name is not UTF-8, so a holder could hide from the killer. It also took 19 µs for a file of which we need one line, on a crowded machine. Both tried |
| `locks` | It drops the arrow that marks a waiter, which is all that we look for. Read in its source |
| `mountinfo` | It takes text, and a mount point is bytes. Read in its source |

## A newcomer's walk

A model that had written none of this followed three requests through the source at 1673dd32, with ARCHITECTURE.md as its guide. It only read.

**It could follow each, but none without going back and forth.** The named fields work: `self.hosts` or `self.gate` always said which folder to open, and every module that the guide names exists. But a type's methods are spread over many files, so the last step is a search.

| Request | How it went |
|---|---|
| A lookup | The guide had no walk for it. `fs`'s half reads from top to bottom in one file. `mount`'s does not |
| An append | The guide's steps were right, but left out the groups, and the files of `Site::append` and of the telling. It took three searches |
| A fault | The hardest. The guide began in `fs`, and did not say where the call to the host is made or served |

The guide now has those. The worst places remain:

| Place | Why |
|---|---|
| `Hosts::host`, in `fs::hot::server` | 80 lines decide when each answer may leave. The work's results come back through `Cell`s of `Site`, `may_be_early` is set in three places, and a commit of 0 means "early" |
| `look_up`, in `mount::names::requests` | A loop of 150 lines with six variables of state. The usual case is its start and its end, with the races between them. Its handler is in `file_handles`, two wrappers away |
| `lock_and_fill`, in `fs::calls::data::fill` | `expose_stores` is called in four places on the way, and `prepare_to_change` in two. `wanted` is a count, a range and then bytes. A fault's one call is in `fs::hot::losses`, where nobody would look |
| `Site` | Its methods are in about a dozen files. An append's telling is in `Site::transact`, and shows only as a retry |
| `place_write`, in `mount::pages::appends` | A plain append is one arm, deep in 90 lines about rings and long writes. The table at the file's top does help |
| `Session::dispatch` | About 100 lines of guards come before the `match` that a reader wants |

`Call` and `Names` each mean one thing in `mount` and another in `fs`, and `hot::appends` and `pages::appends` do different jobs.

## Not done

`kernel::Thread`, requests as free functions that need a permit to reply, the folders `serve`, `recall` and `guards`, the split of `fs::hot` and of `Operations`, and one guard for an instruction that needs several pages.
