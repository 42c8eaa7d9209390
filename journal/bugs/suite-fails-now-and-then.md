+++
status = "open"
class = "hangs"
issue = "**Some tests fail now and then on a busy machine.**"
no_test_yet = "It has no known trigger."
+++

# Some tests fail now and then on a busy machine

## How it shows

These have failed: `clients_work_on_while_others_are_killed_paused_and_cut_off`, `sqlite_written_from_four_nodes`, `the_kernel_follows_what_other_nodes_do_to_directories`, the first test of `starved-thread-is-handed-a-directory`, two tests of deadlines, and the bad links of `audit short`.

An independent reader of the journal and the documents found that it had no entry. It is told in [journal/soak-runs.md](../soak-runs.md), [journal/changes-to-tests.md](../changes-to-tests.md).
It takes plain use, under load. The promises: P136.

## The cause

It has not been traced.

`shedding-after-a-masters-death-fences-node` was once killed in its setup, at 400 s, on a busy machine, and once took 373 s. So the eight longest scripts now have three times their usual time, and none is held to 400 s.

## What whole runs on a crowded machine showed

Two sets of fixes passed the whole suite once, failed their next run, and were not kept. Neither run's output was saved, so the tests that failed are not known.
The suite was then run beside builds and other clusters, at loads of 200 to 900, to make marginal tests fail. Two runs were of a fresh clone under a long path that only root can enter, which broke nothing.
One had a stranger's page pinned throughout, since the count of pins is the one figure of the whole machine that the daemon goes by.

| Test | Failed, of three runs | Cause |
|---|---|---|
| `long-queue-outlasts-deadline` | 2 | [A bug, now fixed](own-stall-hides-long-queue.md) |
| `hot-moves-give-eio` | 1 | [A bug, now fixed](hot-hosts-swap-for-ever.md), and [one that is open](hot-moves-on-starved-machine.md) |
| `shedding-after-a-masters-death-fences-node` | 2 | The rig's limit, above |
| `a_streams_second_connection_is_replaced…` | 1 | The test's: an idle second connection had closed before it was held up, in 8 of 120 runs. The setup is now repeated if the relay held no data |
| `ring-read-overwrites-mapped-file` | 1 | A neighbour's pin, and [an open bug](suspect-flood-fails-sync.md) |
| `certify-signs-stand-in-address` | 1 | Not traced. One `status` had no answer from any process, as if it had been starved itself |

## What repeats showed after 0.6.0

These ran on four cores of a machine whose load was 70 to 315, with the `quick` profile unless 0.6.0 is named.

| Test | Failed | Cause |
|---|---|---|
| `ceph-quota-outlasts-deletion`, on 0.6.0 | 0 of 8, and 1 of 13 in a review | [A bug, now fixed](ceph-old-figures-refuse-write.md) |
| The same, with the fix | 0 of 7 | |
| `ceph-old-figures-refuse-write`, on 0.6.0 | 3 of 3 | The same bug |
| The same, with the fix | 1 of 10, in `up` | Too many Cephs, below |
| The eleven older scripts on Ceph, with the shorter queue | 0 of 11 | |
| The 28 guests, once each | 0 of 28 | |
| The six runs of `audit short`, once each, with the lower load of four cores | 0 of 6 | |
| `audit run exhaustion`, filling the volume twice, with the narrower excuse for `SIGBUS` | 0 of 1 | |
| `big-cache-stale-mapping`, `large-file-recall-fences-node` and `loan-kept-for-good` | 0 of 3 | |

One run each says little about a test that fails by chance. The other heavy scripts and the Rust tests of real clusters were not repeated.

**A machine could run only ten small Cephs.** With ten of them starting or running, an OSD could not be made, and gave "Input/output error". Each cluster took 6,144 of the machine's 65,536 asynchronous requests (`fs.aio-max-nr`), which no namespace divides.
That this was the cause is inferred from those figures. The suite has over twenty tests on Ceph, most of which share cores, so it could have met the same. A cluster now takes 1,536 (`bdev_aio_max_queue_depth`).

**`tests/promise-check/selftest` stays out of `make test`.** Its one run passed, but took 96 s. It doctors five random places of a new record for each kind of lie, and two kinds were caught in only 2 and 3 of their 5, so it would fail by chance.

## Whole runs of 0.7.0

Each was of a fresh clone, on 32 cores.

| Commit | Machine | Minutes | Failed | Cause |
|---|---|---|---|---|
| 80e81ad7 | Alone | 23.8 | `snapshots-fill-store-aborts` | [A bug, now fixed](overwrites-outrun-snapshot.md) |
| dd58d7eb | Load up to 470 | 29.7 | `vacant-slot-replays-freed-inode` | Its 299 closes took over 1.4 s, so it missed its scene. The load is the likely cause, and nothing was changed |
| 9a2fa859 | Load about 200 | 26.1 | `audit-short/short-bounce` | The audit restarted clients on a machine that was meant to be off. [It no longer does](../changes-to-tests.md#with-tasks-that-take-turns) |
| | | | `a_revoked_machine_is_shut_out_for_good…` | Out of date, since `status` lists absent nodes |
| 9187a59f | Alone, but for its first six minutes | 26.3 | None of 1,050 | |
| cdb7f129 | Alone | 24 | One `fsck` | [A bug, now fixed](fsck-calls-freed-sums-damage.md) |
| a66ce4a8 | Alone, but for two minutes | 24 | None of 1,086 | |
| 48a6c50f | Alone | 23.7 | `a_snapshot_stays_as_it_was…`, which hung | The test's, below |
| 0c22ad94 | Load up to 690 | 35.5 | `guest/races/6.1` | The load. It got 74 s of processor in its 800, and needs 125. It then passed 3 of 3 |
| | | | `hot-changes-outlive-faults` | The test's. `up --only` does not wait, so its `fsck` found no store, tried to start one, and met the other's lock for 3 s. Nothing was lost. It now waits, and so does one test of `upgrade` that had the same race |
| | | | `a_user_gets_what_permissions_allow…` | Out of date, since `remove` is a new command |
| a2169451 | Alone | 25.3 | None of 1,125 | |

The 573 scripts that share cores also passed once on four cores of a crowded machine. `a_failed_asynchronous_write…`, which had failed one earlier run, passed 60 times, and is still not traced.

## A cut by port alone cuts others too

`a_snapshot_stays_as_it_was…` cuts its own connections to Ceph, and named them only by their source ports. Linux gives one port to several connections, if their other ends differ.
So the rule could also cut an OSD from its replica. Their heartbeats go by other connections, so Ceph marked nobody down, and the deletion's write waited until the test's 300 s were over.

| The rule | Ports to choose from | Runs | Runs in which another process had one of the ports | Hung |
|---|---|---|---|---|
| By port | 28,232, as usual | 16 | 0 | 0 |
| By port | 801 | 7 | 3 | 1, where the other connection went from an OSD to an OSD's port 6801 |
| By both ends | 401 | 21 | 14, of which 11 between OSDs | 0 |

The failed run's logs were not kept. It has the same message and time as the hang here, so the cause is inferred from that. No other test cuts by a passing port without the addresses.

## Stages

The queue now ends its builds before any test starts, and runs the scripts that pin pages, and then the tests of open bugs, after all others. No test changed for that.
A first set of fixes for 0.8.0 failed its run and was not kept. Neither its commits nor the run's output were saved. Its own last whole run had failed nine tests, on a host that took up to 44% of the processors. Most of those made many files, and each `close` of a new file had begun to commit.

## A whole run on a starved machine, before 0.8.0

It was of 5b681947, at loads of 100 to 200. Five of 1,192 failed.

| Test | Cause |
|---|---|
| `reads_and_writes_do_what_was_asked…` | [A lost read](starved-ring-read-is-lost.md), which is open, and [an `EAGAIN`](growth-skips-retiring-old-end.md), now fixed |
| `long-queue-outlasts-deadline` | [A bug, now fixed](starved-head-hides-long-queue.md) |
| `a_node_judges_by_the_owners_and_modes…` | [A bug, now fixed](first-look-at-root-is-refused.md) |
| `full-btrfs-aborts-store` and `snapshot-shares-stores-reserve` | [Their btrfs was too small](btrfs-store-refuses-for-a-moment.md) |

A second run, with the rules for crowds, was as starved. Of 1,260, a lint and two tests failed: the lost read again, whose main path has since been mended, and `guest/syncs/6.1`, which was [a bug](killed-daemon-waits-for-its-bell.md).

7b48fe23 then ran with the machine to itself but for a few minutes, in 31 minutes. One of 1,280 failed: `outage-shows-zeros-past-the-end`, for [a bug that is open](follower-gets-zeros-for-lines.md).
With that script narrowed, and the code of e813b5a3, the next run took 29 minutes and none of 1,280 failed. The open bug's script `shared-directory-locks-exclude` gave no verdict in it, which was not traced.
