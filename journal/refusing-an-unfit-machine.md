+++
topic = "kernel"
+++

# Refusing an unfit machine

**Conclusion.** Before a node joins, it checks its machine, and tries what it assumes of the kernel on a private FUSE mount. It refuses if anything is missing. The code is in `mount/src/requirements`.

## The problem

A review of the code found assumptions that nothing checked, and fallbacks that gave wrong answers.

| Assumption | If it is false |
|---|---|
| Pages have 4 KiB | A contended fault cannot be retried for a smaller range, and ends in `SIGBUS` |
| `/proc` shows stacks, and certain functions in them, which a compiler may inline | [False errors](bugs/no-stacks-give-false-errors.md), and a pinned page that is not found |
| A thread's `io` file counts its writes | The pieces of an append are not told from the next call, and a wiped store is not seen |
| A store from a null pointer raises the size, and then fails. That rests on the order of two statements | Sizes go stale with no error |
| From Linux 6.18, `syncfs` reaches a mount on a block device | It confirms what a crash can lose |
| From 7.3, a refused check of a name keeps its entry | An outsider detaches other programs' mounts |

Without a loop device or `CAP_SYS_NICE`, a new kernel got the slow and partial ways of an old one, with only a warning. Those ways stay for kernels before 6.18, which studios run.

## The options

| Option | Against it |
|---|---|
| Read the kernel's configuration | Many kernels do not show it, and it says nothing of behaviour |
| Look every function up in `kallsyms` | The whole list took 50 ms to read, for each of up to 1,000 nodes. And a function that exists may still be inlined where we look |
| Try calls on the real mount | It exists only after the node has joined. A refusal would then be a crash, and the fence agent would cut the power |
| **A private mount, and `kallsyms` for two names** | About 250 lines |

The trial opens, writes, checks a name, makes one, removes one and calls `syncfs`. The answering thread reads the caller's stack with the code that a node uses. No step has a time limit: it looks until the caller has slept through one whole look.
`load_elf_binary` and `task_work_run` would need a program and a ring, and are only looked up. Neither is called from its own source file alone, so neither can vanish by inlining, and the search stops at the second.

The refused check is now measured, and not inferred: one lookup means that the entry stayed, and two that it went. So 6.18 to 7.2 take whichever way is right for them. The release still decides whether to ask for `syncfs` at all,
since that also stands for writeback without copies, which came in 6.16 and is **not tried**. Nor are the parts of names by which a starved thread's work, or a wait for a page or a lock, is recognised.

## A hang that the design had to avoid

A thread that waits for an answer cannot be killed, and a process's descriptors close only when its last thread has gone. So a `SIGKILL` during the trial would have left the process waiting for itself for good.
The calling thread therefore gets descriptors of its own, without the device, before the first answer. The trial borrows the node's loop device, and ends only when the kernel has let go of that.

## The tests

`unfit-machine-is-mounted` takes each thing away with a filter of system calls, a hidden device or a preloaded `sysconf`, and requires the refusal's words. It also kills a node during the trial, and mounts on a seemingly old kernel with no loop device or capability.
A missing function is tested only by the unit test of the search. Debian's 6.1 and 6.12 pass the trial in `tests/guest`. Ninety-six nodes passed it at once on four cores, twice, and 64 did three times beside 24 spinning programs.
All the checks took 92 ms in one run of an unoptimised build under `strace`.

The refusals ended some scripts' ways of showing other bugs. Their loads and verdicts are unchanged.

| Scripts | Before | Now |
|---|---|---|
| `freed-cache-fences-node`, `event-loop-waits-for-starved-program`, `starved-caller-holds-up-other-nodes`, `locked-page-fences-node`, `long-locked-page-fences-node`, `starved-second-pass-holds-directory`, `rename-behind-fencing-gives-estale` | No `CAP_SYS_NICE` | A filter refuses every loan, and lets the daemon raise only itself |
| `syncfs-without-loop-device`, `old-kernels-refuse-mappings`, `moves-reach-every-kind-of-mount` | Loop devices hidden | The kernel gives an old release, which makes the same kind of mount |
| [`starved-reader-fails-appends`](bugs/starved-reader-fails-appends.md) | No `CAP_SYS_NICE` | With it. The way that it tested is deleted |

## What it costs

A user can no longer avoid [the side effects of loans](bugs/loan-refuses-scheduler-calls.md) by taking the capability away. A kernel with `CONFIG_RT_GROUP_SCHED` may refuse real time to the mount's unit, which then needs a change.

A second reader started 458 nodes, eight at a time, on four cores with twenty busy programs. Half were stopped and continued every 4 ms meanwhile. None was refused.
That reader also checked the scripts that now use `refuse_loans` and `seem_old`, and `no-stacks-give-false-errors`. Their verdicts and limits are the same, or demand the refusal and its words.
