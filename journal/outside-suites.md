+++
topic = "proof"
+++

# xfstests and pjdfstest

[semantics.md](../docs/internals/testing.md#outside-suites) has the latest counts. This is how they were first run, at 8073195 on Linux 6.18, and what came of it.
Then pjdfstest passed, and of xfstests' generic tests 275 passed and 22 failed. Six of those were our bugs: 015, 274, 478 and 683 to 685. All six passed at 5eb8357,
where fsstress found [a hang for programs outside the daemon's process namespace](bugs/outsiders-are-refused.md), and SQLite [lost sight of a transaction](bugs/sqlite-wal-hides-commit.md) in its WAL mode.
Five more failed for features that the volume lacks, and did not run to an end at 5eb8357: 192, 477, 530, 622 and 705.

**The rig.** Each test had two new clusters and namespaces of its own, in which `sync`, dropping caches and the kernel's settings
could not reach the machine. xfstests treats FUSE as a file system that cannot be made, checked or crashed, so a few of its shell
functions were replaced: `mkfs` makes a volume, the check is `fsck`, and both its shutdown and its device that drops writes became a
`kill -9` of the node and of a store that loses unflushed writes. That let 64 crash tests run and pass. In them the suite's `syncfs`
became an `fsync` of every file, since the mount did not yet [hear of `syncfs`](hearing-of-syncfs.md).

## At a2169451

The guided release build, in the rig below, with six tests at a time on eight shared cores. pjdfstest passed its 8,798 checks, and `fsck` was clean.

| xfstests | Count | Which |
|---|---|---|
| Passed | 272 | 62 are crash tests |
| Passed without dropping caches | 12 | |
| Failed | 13 | The 12 below, and 705, which had not been reached. It counts extents, and the volume has no `FIEMAP` |
| Ran out of 150 s | 18 | 027, 069, 074, 077, 089, 127, 204, 208, 311, 363, 371, 416, 438, 449, 521, 522, 551 and 616 |

The other 500 had been left out, or had skipped themselves, at 48a6c50f.

## At 48a6c50f

No regression was found. The rig was written again as at ed48f36f, and used the `quick` build. Three to five tests ran at a time on three cores, with the machine's load at 50 to 130.
`sync` became a `syncfs` of the test's two mounts, and a write to `drop_caches` went to a plain file. No volume was under 1 GiB, so the tests that fill a small one are slow.

pjdfstest passed its 8,798 checks through one of three nodes, four scripts at a time, and `fsck` was clean.

| xfstests | Count | At ed48f36f | Which |
|---|---|---|---|
| Passed | 265 | 264 | 61 are crash tests |
| Failed | 12 | 11 | The same 11, and 424 |
| Ran out of time | 10 | 12 | 027, 069, 074, 077, 089, 127, 208, 311 and 320 in 150 s, and 204 in 330 s |
| Passed without dropping caches | 12 | 5 | 086, 106, 391, 426, 467, 477, 552, 557, 640, 756, 777 and 795 |
| Skipped themselves | 31 | 54 | |
| Left out, by a search of their text | 469 | 452 | 407 for features, 49 for devices, and 13 for the machine's settings |
| Not run, for lack of time | 16 | 17 | 363, 371, 416, 438, 449, 476, 520, 521, 522, 551, 615, 616, 619, 705, 707 and 747. The long runs of fsx are among these |

**424 is the one new failure.** It skips itself unless `chattr` can set some flag. Now that `+i` works, it asks `statx` for that, which [does not show it](../docs/semantics.md#freezing-a-published-version).

040, 041, 100 and 273 ran out of their 150 s, and then passed in 33 to 148 s with fewer tests beside them. 204 had also run out of time at c03de01.
035 and 417 first failed by the rig's fault, and five skipped themselves because its users could not log in. They count by their second run.

**Again at 36bfd698**, after the fixes of failed appends, with the load at up to 320. pjdfstest passed. In 17 minutes of xfstests, quickest first, 266 passed, with those that could not drop caches, and the same 12 failed.
274 and 310 ran out of time, and 35 were not reached. Those two then passed, each by itself.

## At ed48f36f

An independent tester wrote the rig again as at f5e8b610, with one master and one node for each volume, and the stores in memory. The kernel's settings were read-only, and tests that drop its caches were left out.
Five to nine tests ran at a time on four cores, which others used too, with the machine's load at 130 to 680. Tests of the quick group had 90 s, and the others 120 or 150 s. No test failed for a reason that was not known.

pjdfstest ran through one of three mounted nodes, in two parts, since the rig stopped it after 600 s. All 238 scripts passed, and `fsck` was clean. It was not spread over three nodes.

| xfstests | Count | Which |
|---|---|---|
| Passed | 264 | 59 are crash tests. [269](#a-failed-umount-on-a-full-volume) now passes, in its one run, and so does 469 |
| Failed | 11 | 003, 093, 184, 192, 306, 394, 434, 504, 631, 633 and 688, all of which had failed before |
| Ran out of time | 12 | 027, 069, 074, 077, 127, 311, 416, 438, 520, 615, 616 and 705 |
| Could not drop caches | 5 | 426, 467, 477, 756 and 777. That complaint was their only difference, but they prove little without it |
| Skipped themselves | 54 | |
| Left out, by a search of their text | 452 | 363 for features, 56 for devices, 32 for the machine's settings or caches, and one that is marked dangerous |
| Not run, for lack of time | 17 | 089, 208, 320, 323, 363, 371, 449, 476, 521, 522, 551, 559, 560, 561, 619, 707 and 747 |

The ten crash tests that had failed on the warning of `umount` pass only because this rig sent that warning to its own log. Every `fsck` after a finished test was clean.

Four tests that ran out of time passed when given more, and count among the passes. They and 615 were also run on the code from before the latest fixes. 616 was not. The load varied too much for the times to say more than that neither build is stuck.

| Test | Before | At ed48f36f |
|---|---|---|
| 041 | 136 s | 137 s |
| 100 | 134 s | 81 s, after a try that had not ended in 150 s |
| 129 | 107 s | 113 s |
| 344 | 202 s | 218 s |
| 615 | Not ended in 200 s | Not ended in 200 s |

Two failures were the rig's. 062 needs GNU awk, and passed with it. 346 was started twice at once with one file for its output, so the first to end was judged by the other's; the second passed.

**One lead did not repeat.** In 224, a thousand programs make a file each in one directory, and fill the volume. It passed, but it throws their errors away, and the node logged that it had failed three creates
and 117 calls that others were queued behind, with no fault and the machine's load at some 500. It looks like [the 25 s limit](../docs/semantics.md#the-four-promises) in an overload. One more run on each build logged nothing of the kind.

## At f5e8b610

The rig was written again as above, except that `sync` became a `syncfs` of the test's two mounts, loop devices were left out, and no volume was under 1 GiB. pjdfstest was not run through three nodes.
Nine tests ran at a time beside the whole suite, the soak and the recorder, with the machine's load at up to 540. That was a mistake: 22 tests ran out of their 100 s, and tell nothing.
They are 027, 069, 074, 077, 089, 127, 204, 208, 311, 320, 323, 344, 346, 363, 371, 416, 438, 449, 520, 551, 619 and 707. At c03de01, with up to 720 s each, 272 had passed, 15 failed and 5 run out of time.

Ten crash tests newly fail on the warning of `umount`. Run again to see their whole output, six differed by that line alone, and four passed.

## At c03de01

pjdfstest passed its 8,798 checks on one node, and again through three. Of xfstests, 269 passed within 400 s each, with seven at a time on eight cores of a busy machine. The crash tests used the real `syncfs`.
At 5eb8357, 273 had passed and 11 had failed. The same 11 fail now, and four more. Three of those, 192, 477 and 705, ask for features that the volume lacks, and had not run to an end then.
The fourth is [269](#a-failed-umount-on-a-full-volume).

Eight ran out of time, and six of them were run again with 720 s. 074, 127 and 363 then passed, in 435 to 556 s, and count among the passes. 027, 204 and 707 still had not ended.
They were then watched for a minute beside 5eb8357, with 416. The counts of files in 027, 204 and 416 grew at the same rate on both builds, so those are slow and not stuck. The watch told nothing about 707, which keeps its count steady.
438 had run out of time at 5eb8357 too.

## With lists, unnamed files and handles

The 26 generic tests that ask for those were run from xfstests 51346b3c, through the mount helper, on two clusters whose `fsck` was then clean. This rig made no volumes and killed no nodes.

| | Tests |
|---|---|
| Pass | 004, 053, 099, 105, 237, 307, 318, 319, 375, 389, 426, 444, 467, 477, 529, 697, 756, 777 |
| Fail | 531, since the rig could not raise its limit on open files. 633, as before, since mounts are `nosuid` |
| Skip themselves | 026 knows no limit for FUSE, 077 and 449 make a volume of a given size, 509 and 530 crash one, and 689 needs mapped ids |

## What was ours

| Found by | What | Now |
|---|---|---|
| `fsck` after a test said that a node was still there | `umount` did not run our helper, and returned before the write-back. libmount looks for a helper by the full type only if the mount is in its own table, and the one test that we had used `_netdev`, which puts it there. | The mount helper lists every mount there |
| generic/604 | `umount` reported a failure if a new mount had raced with it | It looks at whose record it is |
| generic/371 | `ENOSPC` with a third of the volume free. A search waited for the reaper once, and another caller took what that freed. | It goes on for 2 s while the reaper is freeing |
| fsx on four nodes | Lost stores, and a wrong `SEEK_END` | [sizes-that-come-late.md](sizes-that-come-late.md) |

generic/274 was ours too, and has [since been fixed](writing-into-space-set-aside.md). On a full volume it writes to every other piece of an allocated range, and the 56th write
needs a block for the file's tree. Taking that from the reserve for deletes would pass the test, but by arithmetic such writes can
use up the whole reserve, and then nothing could be deleted.

generic/015 wants `df` to show a deleted file's space at once. `statfs` could wait for the reaper, but then it would wait for other
nodes' groups too. It now [counts that space in advance](cutting-whole-branches.md#what-statfs-shows). generic/683 to 685 want a set-group-id bit cleared on a file that its group cannot execute, if the
writer is not in that group. We could do that for `fallocate`, which is all that they try, but not for a write without looking up the
writer's groups each time, so it was left at first. It came with [checking permissions again](checking-permissions-again.md).

## Two wrong answers, looked at again

**`EBUSY` after an `fallocate`: gone.** The kernel skipped its [notice of a truncate](a-lock-for-each-page.md) because it remembers
that a file has no privileges to lose. It does so only for a daemon that uses the second way of clearing set-id bits. With the first,
it always asks. The price is that it no longer says whether a truncating caller has `CAP_FSETID`, so we ask with `capget`, which
cannot block. That also made `fallocate` exact, which had gone by the user id.

**`EBUSY` for a thread that is held up: narrower.** A notice now lasts up to 2.5 s while its thread only waits for a processor. I
meant to extend it for a thread that sleeps inside the truncate too, but that may be queued behind a call that waits for a page which
the notice keeps back. It cannot go altogether: two nodes whose notices have lapsed each need the other's dirty pages.

**`EPERM` for a new owner: stayed, until [a later change](checking-permissions-again.md).** The kernel refuses before it sends any request, by an owner that no notification can replace.
By path that ends with the cached name: 0, 0.01, 0.19 and 0.59 s in four tries. Through a descriptor it had not ended after 6 s. Reasoned
about: expiring a file's names whenever its lock goes would add a notification to every handoff, and do nothing for descriptors; making
`chown` outwait the names would cost 2 s for each file of a `chown -R`; and without the kernel's permission checks a cached name would
be checked by nobody.

## A failed `umount` on a full volume

generic/269 fills a volume under fsstress, and fails because `umount` then reports `ENOSPC`. The error is true. fsstress stores into shared mappings and never calls `msync`,
and in one run the node logged 301 times that such stores were lost for lack of space, and nothing else. With fsstress's `mwrite` turned off, the test passed and the log had no warning. `fsck` was clean after both.

A local file system refuses such a store at the page fault, with `SIGBUS`, which fsstress catches. FUSE does not tell the daemon when a page becomes dirty, so the refusal can come only at writeback.

## A flaky test

`nothing_succeeds_after_leaving` on a loop device failed once in 212 runs on two crowded processors: the next handle's write got
`Reserved`. Other tests in that process start `losetup`, and by reading, a child holds its parent's exclusive descriptor until it has
started its program. A node already waited for the claim. A tool now does too, for 2 s.
