+++
topic = "proof"
about = "an independent check of hard mounts, three bugs' endings, two additions to limits, our TLS records and the store's long writes"
+++

# Checking hard mounts and the last verdicts

These findings are a model's. It wrote none of the changes. All runs were on Linux 7.3 with the block store, so what concerns older kernels was only read.

## The verdicts

| Entry | Verdict | What was tried |
|---|---|---|
| [`fenced-node-shows-false-size`](bugs/fenced-node-shows-false-size.md) | Fixed | Nine programs used `stat`, `SEEK_END`, `SEEK_HOLE`, listings, `sendfile` and appends on a growing log, through 5 freezes and 5 fencings. None of 13,249 answers was stale or huge, and 26 calls gave `EIO` |
| [`fenced-node-fails-appends`](bugs/fenced-node-fails-appends.md) | An error, with no wrong data. **It is not always a clear one** | Under a limit on file sizes, `SIGXFSZ` ends the program and names the wrong cause. So it rightly stays open |
| [`unseen-mapper-loses-store-to-punch`](bugs/unseen-mapper-loses-store-to-punch.md) | A clear error | In its script, 151 stores were wiped in 103 punches, and none in silence. I found no further kind of mapper by reading |
| [`daemon-opens-mapped-file`](bugs/daemon-opens-mapped-file.md) | Fixed, but [the fix had a bug](bugs/stray-open-swaps-daemons-files.md) | The daemon was stopped with the doorman's `OPEN` in hand. After a freeze and after a kill, the `syncfs` failed in 4.8 and 0.4 s. After a lazy unmount it succeeded, the store was kept, and the daemon ended |
| The node breaks a write lease | **No limit** | [Reopened](bugs/syncfs-breaks-write-lease.md), as a false alarm |
| `FIONREAD` counts a failed append | A limit | A kernel must be told before the append, and no request comes that could be failed |
| The position counts a failed append | **No limit** | [Reopened](bugs/position-counts-failed-append.md). It is new with [telling readers first](telling-readers-first.md) |

**A wrong guess.** Some of the appends that failed as the outage ended were in the log later, and I took that for a new bug. P44 allows it, and it was so before.

## Hard mounts

Three hard mounts and a soft one ran synced writers, mapped writers, readers of each other's files, and a counter under `flock`. Every read was compared with what had been confirmed before it began.
Eight more programs were killed late in the outage: in `msync`, `fsync`, `syncfs`, a long write, `flock` and their own exit, or with dirty pages or bytes.

| The store | The bridge | Meanwhile | Killed programs that hung |
|---|---|---|---|
| Killed for 40 s | 900 s | | None |
| Killed for 40 s | 900 s | A hard node is killed | None |
| Stopped for 50 s | 8 s | | The one in `flock` |
| Killed for 50 s | 8 s | A hard node freezes | The same |
| Killed for 45 s | 900 s | A master and a hard node are killed | The same |
| Killed for 915 s | 900 s | A hard node is killed | The same |

No run had a stale read, two holders or a lost write, and no call failed on a hard mount that was neither killed nor frozen. The soft mount's calls failed after 25 or 26 s, as before.

[The wait in `flock`](bugs/killed-lock-waiter-awaits-disk.md) is fixed, and so is [a gap found by reading](bugs/lost-record-shortens-revocation.md). [A frozen daemon](bugs/killed-program-awaits-frozen-daemon.md) still holds a killed program.

## By reading

- **`net::records`.** Each seal and each open takes the next nonce, from rustls's count. A key is renewed one record before its limit, and a key update must end its record. The header is authenticated as it came, a failure is final, and an end with no alert is an error. I found no fault.
- **`store::volume::regions`.** A long write skips the log only if no change of its sectors is pending, on its way into the log or under way. A change leaves `Pending` only after the checkpoint is saved, so no replay can put an older one back.
  A later change is replayed after the long write's sums. I found no order that loses a write. The test of random power cuts passed on 46 seeds, where it usually has 3.

## The tests that changed

All are as strict as before, but for the first.

| Test | |
|---|---|
| `settings_that_do_not_fit_together…` | It follows the limit from 600 to 900 s, and still tries the first value past it |
| `a_line_in_fstab_mounts…` | It only adds |
| `edge_stores` | Stricter: the storers close their descriptor, so only a mapping can show them |
| `secured::tests` | The server now sends tickets, and one more read must fail |
| The simulator's `waits`, and its stacks | The same timing. Stacks end as Linux's do |

`storage-reboot-kills-jobs` now shares two functions with my scripts, and is otherwise unchanged.
