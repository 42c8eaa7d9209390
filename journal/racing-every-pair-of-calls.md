+++
topic = "proof"
+++

# Racing every pair of calls

`audit races` makes two calls meet on real mounts, and asks whether one local Linux file system could have given the same answers.
At 49bafaa it fails 950 of its 4,560 pairs in three minutes, and shows 13 of the 16 known bugs that need no fault.
[docs/promises.md](../crates/audit/README.md#every-pair-of-calls) says what it does. It was written without sight of the file system's code.

## The problem

The audit passed some twenty wrong answers that were found from outside within days. Each of its objects had one writer, so that a
read could be judged by a number, and so no two changes of one name or one size ever met. It ran as root. It never put a mapped, dirty
page beside a `stat`, which is where the kernel and the file system each hold a size of their own.

## How a history is judged

**One step for each call is too strict.** Linux resolves a path and then acts, reads the fields of a `stat` with no lock, shows a
written byte before the size that covers it, and drops a link count before the name. A judge that refuses those would need excuses,
and then could not be checked against a local disk. So the model takes each call in the steps that Linux does, with the kernel's
inode locks between them. A file system that does a whole call at once is always within it.

Writing some forty calls as state machines would have buried what they do. Each is plain code instead, and is run again from the top for
each step, with the earlier steps' results replayed from a log.

**Data moves one byte at a time**, since ext4 makes nothing larger atomic. Each writer has its own values, so a byte says who wrote it.

**The search** is depth first, and remembers states. Two things keep it small. A step that only looks, and agrees with its reply, is taken
at once. And an append must land where its byte was later found, or each order of a burst would be a state of its own until the final read.

## Checking the judge

| Check | Outcome |
|---|---|
| ext4, the first model | 2 of 1,519 failed: a rename that was refused had already changed a link count in the model |
| ext4, after that | 0 of 5,742; and 0 of 5,209 with the final moves |
| tmpfs, which cannot zero a range | 0 of 2,208 |
| Histories written by hand | Each known kind of bug is refused, and its nearest legal twin accepted |

**A clean local run proved less than I thought.** The search took any step at once if it left the world unchanged. A `chmod` to the mode that a file
already has is such a step, and yet may have to come after another `chmod`. Local calls are too quick to overlap that way, so only the cluster showed
it, as a false alarm. Local runs now judge each history a second time by a coarse clock, which makes its calls overlap.

Twice in 6,250 races the search ran out of room, which counts as a failure. Both were three or four long bursts of appends, in which a writer's 31
values came round again, so that an append could not be tied to an offset. It is now tied to any of its value's offsets.

## What it finds at 49bafaa

Times are to the first failure, with 12 races side by side on a busy machine. "Every pair" is one pass from seed 1. Symptoms were matched to
bugs by reading their stories, not by taking fixes out.

| The bug | In every pair | With `--pair` |
|---|---|---|
| A time that was set after a store is overwritten | 1 s | |
| `..` and `getcwd` keep the old parent | 3 s | |
| Other nodes' appends turn to zeros | 5 s | `append,store`: 3 s |
| `ESTALE` on a path through a moved directory | 7 s | `rename-directory-across,stat-in-directory`: 2 s |
| Two nodes win one rename | 8 s | `create-exclusive,rename-other`: 3 s |
| A write lock vanishes | 10 s | |
| A rename gets past the sticky bit | 48 s | `create-exclusive,rename-other`: 11 s |
| A store is lost after another node grows the file | 50 s | `fgrow,store`: 2 s |
| A stale size after `O_TRUNC` | Not told apart | `open-truncate,append`: 2 s |
| A live directory is empty on one node | Missed | `rename-directory-over,rename-empty-directory`: 1 s |
| A wrong link count after racing renames | Missed | `rename-over,rename-onto`: 15 s, once |
| A user opens a file after `chmod 600` | Missed | `chmod-then-append,reopen`: 3 s |
| A former owner's `chmod` from a user namespace | Missed | `chown,fchmod`: 12 s |
| **A store lost beside a lookup, or beside a starved `stat`** (two bugs) | Not seen | Not seen. Their cause showed, as zeroed appends beside a `stat` |
| **A fault inside a file that its own node is growing** | Not seen | Not seen |

It also showed `copy_file_range` stopping at a stale size, `fstat` failing on a deleted file, a new owner's `EPERM`, a truncate's `EBUSY`, and a hot
directory's time staying the same after a change.

The first moves missed both ways past permissions, even when aimed at them. One needs the user to be the owner, to be in a namespace and to race root,
which is now drawn more often. The other needs changes to go on *after* the `chmod`, which is now a move of its own. One pass meets each pair in only
one setting, so it takes many passes to say that a rare bug is gone.

## What it found in the fixes

- **A deadlock of 25 s** between `chown`, `fallocate` and a truncate on one node, which the new handling of sizes had brought in. Every call then
  succeeded, so no answer was wrong, and I noticed only the run's longest call. A call of over 10 s is now a failure. Its seed hung 211 of 300 races.
- A rename that gave `ESTALE` although no other node had changed any name.
- `mknod` giving `ESTALE` after one lost race, `link` giving `ENOENT` for a live file, and `getcwd` giving `ENOENT` after two renames on one node.
- `getcwd` giving the path of a directory that another node had removed 2 s before.

## At c03de01

In ten minutes on four cores, **1 of 5,078 races failed**. With the seed 897316070, `getcwd` gave the old path while its own node's rename was still running, though another node had seen that rename.
That is [an open bug](bugs/getcwd-lags-behind-rename.md). The races made 1.4 million calls, and the longest took 3.0 s. The sections below are about earlier commits.

## Where it stood at 6de2d30

**No pass has been clean, so the races are not part of `make test`, and the clean hour has not been run.** But since the fixes for
sizes, names and permissions, no race has shown lost data or let a user change what they may not. The first 27,000 showed no second winner either,
but [a longer run](#a-long-run-at-5e50f21) did.

| Commit | Races | Failed | How |
|---|---|---|---|
| e93d259 | 6,250 | 22 | 16 renames and a `mknod` gave `ESTALE`; 3 wrong answers from `getcwd`; the search ran out of room twice |
| e93d259, under `bounce` | 4,245 | 10 | 9 renames gave `ESTALE`, and a `link` gave `ENOENT` |
| f33d8e4 | 6,280 | 5 | 3 renames gave `ESTALE`; `getcwd` twice outlived another node's `rmdir` by 2 s |
| 2e6a541 | 3,203 | 2 | One of each of those |
| 2e6a541, ten pairs picked as likely to fail | 2,663 | 5 | 4 of 219 races of `exchange,exchange` gave `ESTALE`; `O_TRUNC` gave `EBUSY` after 1.3 s in 1 of 288 of `open-truncate,store-last` |
| 6de2d30 | 4,274 | 5 | 2 renames gave `ESTALE`; `getcwd` twice gave `ENOENT` in a live directory, and once `/b/.glockworks-moving` |

Those counts leave out the wrong answers that are counted apart. In the last run, 35 races met the old end of a grown file, 28 a `getcwd` just after
another node's `rmdir`, and 25 a `getcwd` just after another node's `rename`. The longest call in each pass took 2.5 s; at 49bafaa it took under 1.

## After the second set of fixes

| Commit | Races | Failed | How |
|---|---|---|---|
| 616f029 | 44,073 | 117 | And 724 more showed known bugs that were then counted apart |
| 594b9fa | 19,937 | 1 | A rename gave `EISDIR` |
| ace0811 | 21,751 | 0 | |
| 18e4d50, for 21 minutes on each of four machines | 91,580 | 6 | `getcwd` gave a wrong path four times (3030721085, 3030726509, 2700594088, 1838904247), a `link` gave `ENOENT` (631342167), and an exchange of directories gave `ESTALE` (631339714) |

None of the six is traced. The excuse for `getcwd` was narrowed between the last two rows, so those four may have been excused before. None showed lost data or two winners.
The next section is about the code before these fixes.

## A long run at 5e50f21

Each policy ran for 22 minutes on a machine of its own. Under `defer` 85 of 23,876 races failed, and under `bounce` 73 of 35,343.
The old end of a grown file showed in 583 more, and `getcwd` after another node's `rmdir` in 361.

| Wrong answer | `defer` | `bounce` | A seed |
|---|---|---|---|
| From `getcwd` | 63 | 61 | 3626351469 |
| `ESTALE` from a rename | 8 | 8 | 3626359045 |
| Another wrong error from a rename, `link` or `mknod` | 7 | 1 | 3626359193 |
| **A rename succeeded that had to fail** | 2 | 0 | 3626357985, 3626353994 |
| An old mode or group from `fstat` | 1 | 2 | 3626354478 |
| A wrong listing | 2 | 0 | 3626360728 |
| `EBUSY` from `open` | 2 | 0 | 3626355798 |
| **A `fallocate` took 25 s** | 0 | 1 | 3358514272 |

Both renames raced another node that was moving one file between the same two names. By their stories they changed nothing, which is what
the kernel does when its two lookups find one inode. So `session::pairs` still missed some such pairs. The one `fstat` whose story was read was of a
directory that another node had removed, and the one listing was beside such a removal. None of these had been traced then. The renames [have been since](a-second-pass-that-cannot-lose.md).
