+++
topic = "proof"
about = "which limits and comparisons with ext4 held, and the four that did not"
+++

# Checking the verdicts

These findings are a model's reading. It wrote none of the changes, and built nothing. It read each bug's file, its test, the manual and the cited source of Linux 6.12, and ran only what is said here.

## The rule

A bug that loses data or gives a wrong answer may end unfixed in two ways.

- **A run shows that ext4 or XFS does the same**, and that run is its test.
- **It is a limit:** no fix is possible, or a fix that was built breaks one of the brief's promises or stops the main job. Its file has the proof, and the manual states it.

A cost is not enough, and nor is a promise that only we have made. An error counted as a fix, unless it would fail the brief's own work: appends to shared logs, or stores to mappings.
A proof had to cover the symptom in the bug's title. What it leaves uncovered is named below.

## Open again

Each file has the next step, or the fix that followed: the first and the third are fixed.

| Bug | What is missing |
|---|---|
| [`listing-handle-lock-two-holders`](bugs/listing-handle-lock-two-holders.md) | A fix was built, and only makes listings slower. The main job lists nothing |
| [`fenced-node-shows-false-size`](bugs/fenced-node-shows-false-size.md) | A fix was built, and breaks only P46, which farms with an agent have given up |
| [`loss-during-remount-is-hidden`](bugs/loss-during-remount-is-hidden.md) | The remount could give `EBUSY`, without making unmounts busy. Nothing was built |
| [`failed-append-reaches-sendfile-late`](bugs/failed-append-reaches-sendfile-late.md) | The proof covers only `FIONREAD`. A host that tells readers first was never built |

### The fixes that followed

Another model tried those two fixes and their neighbours, on three nodes of one machine. It wrote none of them. They made no entry a limit, so there was no new proof to judge.

| Change | What was tried | Result |
|---|---|---|
| A child's close | A crash after eight ways of sharing a descriptor: redirections of `bash` and `dash`, a kept descriptor, `cat`, a child in the background, a killed child, and a worker that stays | **[The last lost a closed file](bugs/openers-close-commits-nothing.md).** Fixed |
| Guards of listings | Six lockers on three nodes, with mixed kinds of open | 1,529 grants, and never two holders |
| | `find`, `du` and `tar` on three nodes at once, `git`, and `find` beside `rm -r` | No error but for names that had gone |
| | `flock -n` beside listings | [Often refused beside a tight loop](bugs/listers-refuse-free-lock.md) |
| | 4,200 open directories on two nodes, and then a fencing | [`ENFILE` after 4,096](bugs/many-listings-are-refused.md). The program lived, and its node served again. Asking for the turns took 8% of a core |
| | All masters paused | `find` took 7.8 s over 31 directories, which is the stated 250 ms for each |
| The latch | Read-only binds, the helper's remount, and eight unmounts just after a guarded listing | All worked. A shutdown under systemd was not run |
| A ring's `writev`, the first witness, the punch and the merge of late stores | Only read, and the first only in part | Nothing found |

`dead-mount-grants-directory-lock` holds as a comparison with ext4 and XFS: the same calls get the same answers, and the second holder can make nothing. It covers a dead daemon. No run covers a living node that has yet to hear of its fencing.

## Limits that hold

| Bug | Why | What the proof leaves out |
|---|---|---|
| [`racing-append-position-is-wrong`](bugs/racing-append-position-is-wrong.md) | **Narrowly.** `generic_write_checks` picks the position before any request. One cure that was built hung calls for over 30 s, and the other could not open a log that is mapped or cached | The hang could be mended, though that cure would still be partial. From Linux 6.9, passing every handle through may be a whole cure. It was not built, so "impossible" is shown only for older kernels |
| [`racing-ring-write-is-in-doubt`](bugs/racing-ring-write-is-in-doubt.md) | Two calls with different right results send the same request | A clear error could be had, and was built. It does not stop the main job as we run it, which calls `write`. So the limit rests on the first ground alone |
| [`lease-two-holders`](bugs/lease-two-holders.md) | FUSE has no `setlease`. By default a node gives an error, or does not mount | `up` opts out without being asked. A BPF hook could not be tried |
| [`shared-page-hides-loss`](bugs/shared-page-hides-loss.md) | A store sends no request. The fix that was built failed healthy nodes' jobs at a crash | 1 run of 6 against 0 of 6 proves little by itself. It stands since that error is just what the fix is meant to give |
| [`getcwd-fails-beside-moves`](bugs/getcwd-fails-beside-moves.md) | `getcwd` asks nobody, `lookup_fast` discards the entry, and no step turns a ring of three | Five failures are not traced, one of them with plain renames. They may be ours |
| [`getcwd-lags-behind-rename`](bugs/getcwd-lags-behind-rename.md) | Of two renames in one parent, one must return first | The bound of 0.1 s, and the path that comes back, are choices |
| [`getcwd-on-fenced-node`](bugs/getcwd-on-fenced-node.md) | A node that hears nothing can neither correct nor fail the call | Killing each program that works there was not considered |
| [`fionread-beside-growth`](bugs/fionread-beside-growth.md) | The call reads the kernel's size, and two kernels cannot change at once | The lag of a node that only appends is a choice |
| [`fionread-beside-truncate`](bugs/fionread-beside-truncate.md) | The same | The moment after the call or a recovery. Its fix gave readers errors, which the brief does not forbid |
| [`unseen-pin-loses-store`](bugs/unseen-pin-loses-store.md) | **Narrowly.** Linux names no pinned page of a shared mapping. The one exact error was built, and failed plain floods of stores | It has no test, and `msync` still confirms what is lost. The main job was not run with that error. The case of a lapse has a cure that was not built |
| [`late-store-is-merged-late`](bugs/late-store-is-merged-late.md) | Neither the store nor the end of its pin sends a request | |
| [`recent-replica-of-disk-believed`](bugs/recent-replica-of-disk-believed.md), [`device-goes-back-unnoticed`](bugs/device-goes-back-unnoticed.md) | The disk is that of an earlier power cut, bit for bit. Syncs that wait for the masters were built, cost 18% and failed without them | A rollback under a living writer can be caught, for a third more processor time |
| [`copy-over-the-folder-believed`](bugs/copy-over-the-folder-believed.md) | The same, for all that the files contain | Their change times could give a `cp` away. That was rejected by reasoning, since it would refuse right disks too |

## As on ext4 or XFS

All hold. Each script makes the same calls on both, and would fail for an answer that only Glockworks gives. Each was run once, and passed, but for the guest, which was only read.

| Bug | The run | Is it fair? |
|---|---|---|
| `lone-writer-hides-loss`, `later-writer-misses-loss` | The same answers on all three, with a real loss | Yes. But a reboot ends the collector too, and a farm's goes on |
| `detached-job-outlives-lock` | The same on all three | Yes. A kill stands for the fencing |
| `dead-mount-gives-old-fionread` | The same on all three | Yes. The disk is mounted twice, as in a failover |
| `dead-mount-makes-handle-stale` | `ESTALE` as on XFS. ext4 gives `EIO` | Yes, and `do_handle_to_path` allows nothing else. No control opens the handle on a living XFS |
| `smb-exclusive-lock-is-shared`, `smb-reconnection-takes-lock-again`, `smb-second-open-gets-old-file`, `workstations-append-overwrites-line`, `workstations-append-brings-old-page-back` | The same on all three, under the same servers | Yes. The script sends what Linux's client would, so it compares the servers' side only |
| `smb-lock-test-weakens-lock` | The same on all three | Yes, but **it is a step back**: 0.6.0 kept the farm's readers out, and they now get in beside a writer that believes its lock exclusive |
| `old-kernels-dead-handle` | By its file, ext4 fails no call and we fail one | Yes. That ext4 has no journal, but `ext4_sync_fs` returns first. XFS was not run |
| `zeros-past-the-end` | It passed | **By the letter only.** ext4 gives that answer to those calls, for another cause. Glockworks has never shown its zeros in this script, and the one story that did show them is deleted. So nothing would notice if our window grew |

## Other endings that say less than "fixed"

- `spent-reserve-fails-holes` compares with tmpfs, which the rule does not name. It stands as a clear error.
- `old-kernels-write-shows-early` cured the lost store. A write that then fails can still be seen early, and no run compares that with ext4.
- `five-stale-reads-on-6-1` has no test that was seen to fail for it.

[The changes to tests](changes-to-tests.md#from-060-on) were read too.
