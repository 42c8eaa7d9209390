+++
topic = "proof"
about = "a closed record"
+++

# Changes to tests, checked by someone else

**This record is closed.** A later change to a test, and its check, are told in the file of the bug or decision that caused it.

When a fault test fails, the system is what gets fixed. A test may be replaced only if it is itself wrong,
only by one as strict, and only if someone who did not write the change checks it. These are those checks,
by a reviewer who had written none of the code or tests. "As strict" was taken to mean that every broken
promise which the old test could show, the new one shows too.

Every change to an existing test file up to 8ae6fa1 was read. Mistakes that were mended before a test's
first commit leave no trace there, so those in `bugs-found-by-the-simulator.md` could be judged only by
their result.

## Two that were less strict

**A failed truncate in the simulator (d3aa929).** The stand-in kernel was taught to drop its pages when a
truncate fails with `EIO`, on the ground that Linux does so once it sees the new size. But Linux takes a
failure to mean that nothing changed, and may never see that size. The real mount did nothing about it, so
the simulator had become kinder than the product. A file of many fragments is shortened in steps, and a
later step can fail. `a_truncate_that_fails_part_way_leaves_nothing_old_cached` does that to a real mount
over the test double, and a mapping showed bytes that had been cut off. The mount now recalls the
attributes and pages, which makes the stand-in true. Dirty pages can go only after the reply, so with those
a short window remains.

**A vanished mount in `bench render` (d7419c3).** A killed node's workers got "no such file" from the bare
mount point, as the documents then allowed, and the benchmark was changed to count that as an error. But the
change excused every wrong answer once the mount had gone, wrong bytes and stale tiles included, and a dying
node is just where those would come from. And the test had been right: an empty folder is a wrong answer to a
program. The product was fixed instead (e82e8f0), and the benchmark is as it was.

## Those that stand

| Change | Was the test wrong? | As strict? |
|---|---|---|
| 4323079, the hold's timer fires in the lock models | Yes. A lock may linger until a timer, and the model had no step for it, so it called a moving state "at rest". | Yes. The checks at rest are unchanged, and the timer fires only on a node with no waiter, within the longest hold. With the timer never set, as a planted bug, the random walk still fails. (`minimum_hold` does not.) |
| 5adb4ec, a process for each mount test | Yes, by a mechanism that was reproduced: a child that merely inherits a close-on-exec file waits for that file's frozen daemon. `/bin/true` took 3.01 s during a freeze of 3 s, and 0.00 s with no file open. That it caused the one failure is likely, not proved. | Yes. No assertion, limit or workload changed, and two tests still run at once. |
| 6662868, a daemon's last words count as a refusal | Yes. The store did refuse, and said why. | Yes. It matched anywhere in a line; now only at the start. |
| 5778015, each page fault of a tile is timed | Yes. The 30 s are promised for a request, and a tile makes up to 29. | For each fault, yes. The sum is no longer limited, and was never promised. The same run had single calls of 30.3 and 46.8 s, so it still failed, and the product was fixed (a1bd3a6). |
| 0b76b3b, a clock library of our own | Yes, going by its author's account: the tool kept a process from starting. That was not reproduced. | Yes. It shifts only `clock_gettime`, but the program imports no other way to read the time, and in a run the logs of `master-0`, `master-1` and `node-1` jumped as ordered. |
| 2681b92, a wait is put down to the later fault | Only in its report, which named one wait twice. | The verdict cannot differ: each such wait still belongs to one fault that is held to 10 s. |
| 857a7da, the simulator settles on working lives only | Yes. A node killed during a clean leave may need no replay, and the loop waited for one for ever. | Stricter. The filter runs just after the farm was found whole, so it drops only nodes that were asked to leave. Every other lost node must still be replayed, and five rounds of settling now fail the run. |
| 340c873, a wait for a locked page ends at fencing | Yes, the stand-in hung where a real call fails. | Yes. The error still needs a fault to excuse it. |
| d3aa929, `ENOSPC` in writeback no longer stops the node | Yes. `semantics.md` says that `msync` reports it. | Yes. Random runs map no files on a volume that they fill, and scripts demand the error. |
| d3aa929, cc6013e and eca0d3e, more faults and other odds | No test had failed; they reach further. | Yes, but each seed now deals other cards. A failing seed is shown mended only on its own commit plus the fix, or by a script. |
| 5107dda, a recall outlives its caller | Yes. The real mount's recalls run in tasks of their own. | Yes. |
| The same: a node that the stand-in kernel ends needs the excuse of a failed call | Yes. The test itself ended the node, and then blamed the cluster. | Yes. It applies only after a writeback has timed out, and only while calls may fail. |
| The same: the survey waits for dead nodes to be replayed | Yes. It was always meant to wait until a failed call could no longer land, and did not wait long enough. | Yes. But `semantics.md` gained a sentence with it: a write that failed with `EIO` can land later. None of the four promises forbids that, though it is weaker than a reader would have assumed. |
| e82e8f0, a dead mount must stay and give errors | The promise changed, for the better. | Yes. It waits as long as before, for `ENOTCONN` and for the cached page to go. |
| 7b3fbfd, d5ad8ba and 9036711 in the audit; 536cfbf, 7aa9c78 and 7d7c0c2 elsewhere | | They only tighten, or add load. |

No limit, timing or fixed seed of a fault test was eased. `crates/cli/tests` has only ever been added to.

## A second reading

Another reviewer, who had also written none of it, read every change to an existing test from 8ae6fa1 to
2d92621, and four that were made to the simulator before its first commit. Nothing was run for this. For
those four the old test is known only from its author's account.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| d563696, the etcd test has an address of its own | Yes. It let its ports go before etcd bound them. With one member never started, pausing a second leaves no quorum, which no client could get past. | Yes. No limit, pause or assertion changed. The stranger's certificate names the new address too, so it is still refused for its authority alone. |
| The model allows `EBUSY` from a truncate | Yes, by `semantics.md`, which allowed it (3924ac8) before the simulator ran files (857a7da). It is still a gap in the product. | Not quite. It demands a dirty page of that file on that node, and that found a bug. But the document also says "shorter" and "several nodes", and neither is checked. By reading, a hot file that *grows* on a full volume can get `EBUSY` too, and the model would let it pass. |
| Simulated journals have at least 1 MiB | Yes. `format` gives 1 to 32 MiB and has no option for it, so no real volume has 512 KiB. | Yes. The least real size is still drawn, attributes still go up to 64 KiB, and `ENOSPC` is excused only on the tiny volume. The library accepts 64 KiB, for its own tests; a change over a quarter of the journal is then refused whole, with a log line. An option for the size would need a floor of 1 MiB. |
| A mapped counter is checked at the instant of the store | Yes. Answers could reach the checker in another order than the stores were made. | Yes. Nothing is awaited between the store and the check, and the old value must be exactly the last one unless its author was lost. |
| Space has come back when every node's `statfs` says so | Yes. One node counts the others' changes late, so its figure proved nothing. | Stricter. All nodes share one limit of 120 s, and fsck must then count one inode, no block and no orphan. |
| 590be14, which also undoes 2e5124e | | The benchmark's worker is exactly as it was before d7419c3. |
| 152281b and 7e473f5 in the audit; 99e1afe and d088c51 elsewhere | No test was eased. | Yes. They tighten, add cases, or pass a new argument. With the new cut, the audit's seeds deal other faults than before. |

One thing is not reached. With `--lose-unflushed`, as in every audit, long writes always go past the host's
page cache, so the route through it (d088c51) is tested only by the store's own tests.

## A third reading

A third reviewer, who had written none of it, read every change from 2d92621 to 670fad3. Nothing was run, so
the timing of lock seed 102340 (a probe 37 ms after a demote from EX to DF) is known only from the author.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| 9702556, the lock simulation waits 1 s before its first probe | Yes. A nudge or an abandoned request can leave a demote running with no worker busy and nobody waiting. The totals count holdings, which EX to DF does not change, and a straggler takes up to 100 ms with no fault. The master may then rightly refuse a try on the old mode. | Yes. No assertion changed, and the other 19 probes already had this wait. Neither side resends, so a lost or wrong report is still there a second later. Only a disagreement that mends within that second is missed. |
| 3b2ba6e, the stand-in kernel drops attributes when asked to | No test was eased. It follows a new call that the real mount obeys too. | Yes. No check changed. |
| 0180e9b, `--lose-unflushed` picks either route for long writes | No. It closes the gap named above. | Yes, and it reaches further. The pick is not seeded, so an audit's seed does not repeat it. |
| 3b2ba6e and 79a56b0 in `crates/cli/tests` | | They only add tests. |

The wait is a fixed time, not a proof that all is quiet. A demote that ends just before it does could raise the
same false alarm. That would fail a good run, not pass a bad one.

## Later changes

The verdicts are the auditor's, who wrote none of these, and ran nothing for them. Every other change to an existing
test from e73631c to 12a42e0 was read too. They rename, move or add, or tighten (118dbb6: a preempted key must fail
to read at once). 61f7214 swaps one damage of the interrupted repair, a wrong count of blocks, for an unsure link, and
changes what the `repair` seeds deal.

| Change | Why the author thinks that the test was wrong | Checked by another |
|---|---|---|
| `a_damaged_group_does_not_keep_other_groups_space` waits 1 s before its first `statfs` | It took that figure 0.34 s after one from the empty volume, and a node keeps other nodes' counts for 0.5 s. It passed only while the dice chose another node for the first. | Wrong, and as strict. `semantics.md` lets `statfs` lag. The wait comes before the deletions, and the exact sums are unchanged. |
| `populate_makes_exactly_the_files_asked_for` passes `--file-size 0` | It counts empty files, and found 28,100 of 30,500 once the default had become a mix of sizes. The flag is the old default, the assertions are the same, and a new test covers the mix. | Wrong only through the new default, and as strict: the same files are made and counted. |
| `what_was_deleted_is_freed_and_does_not_come_back` takes its expected usage from the same volume, before the damage | It took it from a second sample volume. Each has a random id, which keys the hash of names, so their directories can differ by a block. It still demands equality. | Wrong, and as strict: equality, now with the same volume. |
| The format tests' stand-in volume returns damage, instead of panicking, when a node is freed twice or a cached block is allocated | The fuzzer gives it trees that really do point at one node twice, and a node must not panic on those. The tests of sound trees unwrap every result, so they fail as before. | Wrong for hostile trees. As strict for sound ones, whose tests unwrap the error, and it now also catches a block that is allocated twice. |
| `crates/lock/tests/protocol/blame.rs` expects no blame at 5 s and blame by 7 s, in place of 11 and 13 | The patience was shortened on purpose. Blame must come sooner; an unexplained delay of 5 to 11 s is no longer promised to pass. | The promise changed, as `failures.md` says. Stricter on the deadline, and the window is still 2 s wide. That a slow, healthy node is not fenced now rests on the audit's overloaded runs. |
| The simulator's new limit of 10 s on a call leaves out the tiny volume | Before its first commit, one seed failed it with a call that also waited for room, which takes up to 3 s with no fault. | Wrong, since the promise is 10 s *more*. Nothing was limited before, so nothing was lost, but the excuse is too wide: the seed justifies 13 s on that volume, not no limit. It is now 13 s there. |
| `an_orphan_that_cannot_be_locked_does_not_keep_a_node_from_its_slot` remounts its node before each round | It assumed that the node would get its own slot back. That is so only if none lower is free, and the hung holder, once fenced, frees one if it happened to join first. New timing dealt that order. | Wrong, and as strict. A node is promised no particular slot. It must still get the orphan's slot within 4 s. |
| The simulator's kernel asks for attributes after a lookup that gave them no time | Not after a failure. It showed a lookup's attributes as they were, which the real kernel never does once they have run out, and the file system now relies on that. | Right to ask, but **kinder than Linux**. It starts over without end, on `ESTALE` or no links. Linux does so once, and only on `ESTALE`, so a second one would reach a program and not the model. Mended in c72ee40. |
| `up_starts_only_what_is_not_running` expects `status` to exit with 3 while a master is dead, in place of 0 | The exit status was given a meaning on purpose. The text expected is the same. | The promise changed, as `watching.md` says. As strict: one exact status and the same text. |
| `glockworks demo` offers 30% of what a trial of 3 s carries, in place of 12 tasks a second for each core, and runs 8 nodes in place of 16 | Its first run failed with 102 tasks missed and a wait of 22 s. It took the cores to be idle, offered 216 a second where 148 were done, and was seconds behind before anything was killed. The verdict asks the same. See [looking-into-a-stuck-farm.md](looking-into-a-stuck-farm.md). | Wrong to take the cores for idle: it was behind before any fault. **Not as strict**: the load follows the product's own speed, so a slower product passes. It is a demonstration, outside `make test`, and no evidence for any promise. The audit's `kills` covers the same faults. |
| `a_truncate_that_fails_part_way_leaves_no_dirty_page_behind` retries a regrowth that fails, but only after an `fallocate` | Before its first commit. As first written it failed there with `EIO`, which is what the fix does by design when the kernel has given no notice, and what `semantics.md` says. The check of the contents is the same, and the plain case allows no error. | Wrong by `semantics.md`, but that exception was written for this fix, so it is a gap in the product. As strict on the contents. The retry takes any error, and has no limit of its own. |
| The clients of `bench locks`, which the fault tests and the audit use, leave only when all have finished (07fc7be) | No test had failed, but a measurement had: the longest wait at 1,000 clients was the time that a thread spent giving back other clients' locks. Rates, faults and limits are the same. A client's last requests no longer overlap others' leaving. See [a-thousand-nodes.md](a-thousand-nodes.md). | Wrong as a measurement: the wait was the benchmark's own. As strict on conflicts, failures and waits, which are counted before the barrier. The load is a little lighter in its last moment, and no fault test aimed at that. |
| The simulator's `Hang` also stops recalls of pages, and its lock clients give one request in 32 a head start | Not after a failure. A hang that spared pages could not show a hung node being excused by its own victim. No check was loosened, but old seeds now run differently. | Stricter: the fault reaches further, and no check changed. |
| The scripts for loose inodes choose their directory's host by an exchange of names, as well as by a link | Not after a failure. A link no longer makes its caller the host, so the host had become a matter of chance. The assertions are the same, and five planted bugs were caught afterwards. | As strict: the assertions are the same. |

## From 54da856 on

Read by the person who ran the soaks up to 9d15bf5, and wrote none of these. The last three rows above are theirs too.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| 3745da8, `a_truncate_that_fails_part_way_leaves_no_dirty_page_behind` retries no more | The product was mended. | Stricter. The retry, which ac5c8f7 had limited to `EIO` and 5 s, moved to a new test. That one ignores whether its store succeeded, so it can pass without a dirty page. |
| The lock model sets `share_after` to zero; the fuzzer and the simulated clients send the new messages | No. They follow new features. | Yes. No check changed, but seeds deal other cards. |
| Half the simulated nodes take the others to be far away; `Lag` is a new fault | No. | Yes. Both paths now run. |
| `crates/sim/tests/scale.rs` also limits the bytes that an unmount moves | No. | Stricter. The old limit is unchanged. |
| The mount tests' double can link, hurry and be slow; a helper moved to `tools.rs` | No. | Yes. Only new names and offsets behave differently. |
| 795c07f, the audit skips a file lock whose hold is shorter than the doubt about its clock | No. | Yes on one machine, where that cannot happen. |

### The audit's own changes, from 470b464

f5aee58 added probes and faults, and took no check away. But two of its excuses were wider than the documents, and so were
some older ones. 13ba9b8 narrowed them all, and d271ee5 followed the documents to 2.5 s. Those two only tighten, and have had no second reader.

| The excuse | Now |
|---|---|
| Any truncate of 250 ms or more could give `EBUSY`. The documents allow it to a thread that gets no processor. | The scheduler's count must show that. **The old excuse hid a real bug**: see [soak-runs.md](soak-runs.md). |
| A hung or frozen daemon could end by itself. | It may not. |
| Any node could get errors, and wait 30 s, when a master was cut off partly or one way, a node from the other nodes, or the store paused for under a second. `promises.md` did not say so. | Held to no error and 10 s. |
| A full volume excused `EIO` and `SIGBUS`. | Only `ENOSPC`. |

Still wide: the 10 s are added to the run's longest wait without a fault, which with 96 nodes on 8 cores is several
seconds; and when faults overlap, a daemon that ends by itself without a panic goes unnoticed.

## From 49bafaa on

The sections from here on are the authors' own accounts. [The second reader's verdicts](#the-second-reading-from-49bafaa-on) follow them.

## The format's version, and its witnesses

`format/tests/format/making.rs` checked that a superblock of format 2 is refused as newer. Format 2 now exists
([a witness for each group](a-witness-for-each-group.md)), so the same check uses 3.

## With the grading of links

| The change | Why | As strict? |
|---|---|---|
| The raw greetings in `crates/net/tests` are followed by padding | The handshake now has it. Without it they would not reach the frames that they test. | Yes. No assertion changed. |
| The simulator draws bad links and garbage, and its handshakes and disk requests have sizes | New faults | Stricter, but every seed deals other cards. |
| `Links::set_lag` is replaced by `Links::spoil`, in `long_scans.rs` too; a simulated connection's `queued_bytes` is zero | One way to flaw a link. Nothing read that count before. | Yes. The same delay on the same routes. |
| The lock tests unwrap the result of `Client::handle` | Its assertion about a grant during a demote became an error. | Stricter: a grant that lowers the mode fails too. |
| The audit's `hang-daemon` must be fenced at most once, and be over within 5 s | A node stayed out for 19 s, and the audit allowed a minute. | Stricter. |
| Two bad links were added to `audit short`, and taken out again the same hour, after the `bad-links` scenario had [failed on a busy machine](health-is-progress.md#figures) | They cost a minute, and their limit of 2 s on later waits needs a quiet machine, which `short` does not leave. `large_packets.rs` and the simulator's `bad_links.rs` stand in. The `bad-links` scenario and the soak keep them, with the same limits. | `short` has lost nothing that it had before. |
| `leaving.rs` runs its story at a second, slower pace too | A member gave up waiting after 20 s. | Stricter. |

## One deadline, and the hostile user

| Change | Why |
|---|---|
| The mount tests' double has no `hurry`. Its slow lookups end at the call's deadline instead. | `hurry` has gone. The tests that use those lookups are unchanged. |
| The unit tests of `session::ages` were rewritten. A stranger's age is bounded by a census and not by its birth, and time in its own code is no longer a case. | The roll call has gone. The two tests of counting requests keep their figures. |
| `Farm::supervisor_threads` finds the supervisors as the daemons' children. | The same processes; another test needed their numbers. |
| The kernel's model no longer panics if a truncate is told twice that the file has capabilities. It asks for their removal, and fails the call on any error but `EOPNOTSUPP`. | It happens when an outage comes between the two questions, and Linux does that. |
| The audit has four more faults, so a seed of `any`, `overlapping` or `kills` draws other faults than before. `audit short` has one more run, `hostile`; the others are unchanged. | Only added. |

## Overloaded runs, and syncs of names

[The journal](two-gaps-in-the-audit.md) tells why.

| Change | As strict? |
|---|---|
| A run under `defer` with a wait of over 3 s and no fault no longer passes. A soak's totals count only clean runs. | Stricter. Every violation is judged as before. |
| The farm's load has one more probe on each node, `RunErrands`. | Stricter, and a little more load. The other probes' seeds shift, and the faults' do not. |

## The store's reserve

- `a_petabyte_is_sparse_and_discards_give_space_back` added up every file of the store but the log. The store now also keeps a
  [reserve](a-store-that-fills.md) of fixed size, so that is left out too. The limits are the same.
- The audit's `any` has every kind of fault but the two new ones that fill the store, which need it on a file system of its own. They have
  their own scenario, which is one of the soak's five turns. `any` and `overlapping` gain three kinds that stall the store's flushes.
- The simulator draws stalled flushes, and on tiny volumes a full store, so a seed no longer tells the story that it did.

## Names that change during a call

| Change | Why |
|---|---|
| The mount tests' double returns what it has unlinked or renamed, records each directory's parent, and has `keep_names`, `keep_tree` and `outline`, which do nothing. | `Operations` has them now. No test's steps or assertions changed. |
| The fuzzer of calls between nodes also makes the message that a directory has moved, and a reply is a bare outcome. | Those are the types on the wire. |

## The truncate that outlives its notice

| Change | As strict? |
|---|---|
| `a_truncate_that_outlives_its_notice_and_fails_leaves_no_dirty_page_behind` threw away the result of its store, so it passed with no dirty page. The store is now a plain one, which must succeed, and the steps wait for each other and not for timers. The file is mapped only after the truncate has begun, since a mapped file's notice [no longer lapses](one-gate-for-sizes.md). | Stricter. The checks at its end are the same, and `a_truncate_that_queues_in_the_kernel_still_finds_no_dirty_page` covers the mapped file. |
| The unit test of `cache/size.rs` went with that module. The size that it covered is no longer assumed. | `cache/sizes/ledger.rs` has three tests, and the tests on real mounts that cover the same races are unchanged. |

## Stores that a full volume refused

`a_store_that_a_hot_file_has_no_room_for_fails_the_sync_of_every_handle` also checks that both nodes and the mapping agree afterwards. That only adds to it.

## The simulator's workloads through the real mount

[The journal](a-model-of-the-kernel.md) tells why.

| Change | As strict? |
|---|---|
| The crowd's log, and the tenants' model, accept an append that does not say where it went. | Only the new subject `mounts` gives such an answer. Its lines are held to the same order when a reader finds them. Under the stand-in, every check is as before. |
| In `mounts`, an inode's first sync after its node has been fenced may fail with no fault to excuse it. | It is how a loss is reported. Nothing is taken as synced, and a second failure needs an excuse. |
| `mounts` raises a drawn lock cache of 4 to 64, after 7 of 120 seeds had failed with it and before it was a test. | Less strict. 64 is the least that a real node can have. The failure is [listed](a-model-of-the-kernel.md#what-failed-at-first), and `files` keeps the 4. |
| The judge of simulated races no longer takes a change at once because it would do nothing now. | It had rejected right histories. It still accepts only those for which it finds an order. |

The simulated `a_store_that_was_refused_is_gone_on_its_own_node_too` was removed minutes after it was added, because it passed without its fix: it had
the other node read first, which drops the page anyway. `a_store_that_a_full_volume_refused_is_gone_on_its_own_node_too`, on real mounts, fails at 49bafaa.

## The second reading, from 49bafaa on

A reviewer who wrote none of it read every change to an existing test, test double, simulator check and audit check since 49bafaa, from the
differences and not from the lists above. No fault test was run for this. No limit or fixed seed of a test that existed at 49bafaa was eased.

### Less strict

| Change | Verdict |
|---|---|
| 289ec03, the races count "documented differences" apart | **Less strict, and now restored.** A run with a `SIGBUS` inside the file, a short `sendfile`, or `ESTALE` from a removed inode said PASSED. [Those are bugs](what-fuse-leaves-no-way-to-do.md). Such a run now says that it is not clean, and ends with status 3. A case on which the search ran out of room was dropped without being counted, and is now counted. Any answer from `getcwd` was excused after any `unlink`, `rmdir` or rename, though the document speaks only of an old path after a rename. It is still a little wide: the judge does not ask what was renamed, or whether the directory ever had that path. |
| 68566bb, two bad links leave `audit short` | **Less strict than the commit before, and since restored (8d4789d).** Nothing that `short` had at 49bafaa is lost, and the scenario that failed is unchanged. But the run was taken out because the same check had failed, and nobody has shown that check to be wrong. That is changing a workload to avoid a failure. The stand-ins did not replace it, since they lose no packets at random on real mounts. The failure is in the README until it is explained. |
| `audit short` runs four clusters at once, in place of three | Each run's faults, seed and limits are the same. But more load lengthens the calm wait, to which the 10 s are added. Under `defer` the new limit of 3 s bounds that. Under `bounce` nothing does, so that run is **slightly looser**. |
| 0f2d747, the simulator's races on permissions leave `make test` | **Less strict, and not restored.** Seed 16 failed on a real bug, and the subject was taken out. The test was not wrong. The bug is in the README, but `make test` passes only because it does not look. Mend the rename of a name to itself, and put `Subject::Permissions` back. |
| 3dc0566, `mounts` has a lock cache of at least 64 | **Less strict, and not restored.** A cache of 4 cannot be configured, but the `ESTALE` that it showed in 7 of 120 seeds is real: it was seen with 64 too, once in 250. The workload was changed to make a failure rare. The bug is in the README. |
| e3c5613, the model's comparison with Linux runs 300 scripts in place of 400, and tries each up to 10 times in place of 5 | **Less strict, and it was in no list. It has since been restored**, and all 400 scripts agreed at the first try in eight runs of eight. Trying again suits its claim, which is only that Linux *can* do what the model does. But a model that is right in one run of ten now passes, and no reason is recorded for dropping 100 scripts. It tests the model and not the file system. |

### As strict

| Change | Verdict |
|---|---|
| Overloaded runs | Stricter. Violations are judged first, as before, and an overloaded run fails `make test`. |
| 8068097 and e24fca4, both judges of races put off a change that would do nothing at first | They were wrong, and are as strict. Only the search's shortcut changed, and not the model, so a history still passes only if a legal order is found. Each has a test with the history that it had wrongly refused. |
| The simulator's seeds, and the audit's, deal other faults | As strict. No test keeps a seed for a bug: those are scripts, which name their faults. The ranges of seeds are the same, and so are the checks that they reached replays, fences and full volumes. Old faults are drawn about a sixth less often. A seed that the journal names means something only at its own commit. |
| The truncate that outlives its notice | The old test was wrong, and the new one is stricter: all 512 stores must succeed before the truncate goes on. It still accepts `EIO` for up to 5 s afterwards, which is a known bug. |
| The mount tests' double | As strict. It follows new calls, and now also checks who may change attributes. Its slow lookups end at a deadline, and the tests on them keep their limits. |
| The unit tests of `ages` and `cache/size.rs` | They tested mechanisms that have gone. The tests on real mounts of the same promises are unchanged. |
| An append need not say where it went; a first sync after a fence may fail | As strict under the stand-in, where neither can happen. In `mounts` the sync's excuse does not ask whether that inode lost anything. |
| The store's reserve is left out of a sum; format 3 is the newer one; padded greetings; `Lag`; `queued_bytes`; the fstab helpers; `bench locks` leaves with no limit of its own | As strict. No assertion or limit changed. With `queued_bytes` at zero, the simulator cannot reach a master's new limit on its backlog. |
| 3f0909c, the test of refused stores is replaced | The old one could not fail for its bug. Its hot files are still covered on real mounts. |
| 8d4789d, two stalls of one thread may overlap | The injector was wrong, and is as strict. The thread must still be seen stopped, and it is taken over as soon as the other fault lets go. No judge changed. |
| 0e7f81b, `mounts` takes a new symbolic link's mode of 777 for the one that it asked for | The workload was wrong, since Linux gives every link that mode. Only that exact mode, with the first owners, is let pass. |
| a03f077, an append's byte may have been found at several offsets | As strict. It is a hint that only shortens the search. |
| 180ea49, a second `msync` after a loss must fail too | Stricter. |
| The audit's judge of bad links | New, so nothing is lost. But it adds the calm wait to the 5 s in which calls must work again, so under `defer` it allows up to 8. |

### What the simulator still lets pass

These are not changes, but they are known bugs which no seed will report.
Its workloads accept `EBUSY` from a truncate, and `ESTALE` for an inode that has been removed. Under the real mount, nothing checks that the `EBUSY` had a dirty page to explain it.

### The reviewer's own changes

They only tighten. The races' exit status and their excuse for `getcwd` are above. And the audit no longer excuses a truncate's `EBUSY` at all. It had allowed it after 2.5 s
without a processor, or on a frozen machine, which made a known bug count as clean.

## A mapping whose stores a fencing lost

A second reader, who did not write it, found it stricter. The one assertion is now made twice, and no timing, workload or other
check has changed. docs/semantics.md asks for the second failure: such a handle "gives `EIO` for good".

| Change | As strict? |
|---|---|
| `a_fenced_node_shows_nothing_old_and_writes_nothing_late` wants a second `msync` of that mapping to fail too. | Stricter. The documents promised it, but only the first failed, so a process that shared the handle had its lost stores confirmed. |

## After the review

| Change | As strict? |
|---|---|
| The two bad links are back in `audit short`, with the same seed and limits. | This undoes one of the changes that the review found less strict. |
| A stall of the store's thread no longer fails a run if another fault has that thread stopped already. | The injector was wrong: two stalls overlapped (`overlapping`, seed 4035115661, at 5c44e67), and a thread can have only one tracer. A thread that was never seen stopped still fails the run. No judge changed. |

The reviewer's two changes to the audit, above, had a second reader in turn, who found that both only tighten. So does the later narrowing of the
excuse for `getcwd`. The change to the stalls was read by the reviewer, and found as strict.

## Three more places where the kernel's model can delay a thread

They are between a cached read's taking its page and reading the size, after a write has chosen its offset, and between a write's setting
the size and marking it as stale. [Two bugs](readers-of-a-growing-file.md) needed them. No check or limit changed, but every seed that runs
the real mount now draws other timings. A second reader found that this only adds orders of events.

## Changes that land twice or late

A second reader found that these, and those of the next section, only add.

| Change | As strict? |
|---|---|
| `each_call_ends_in_time_and_fails_only_what_it_waited_behind` has a fifth case. The mount tests' volume delays one more name and one more kind of data, and knows `WriteAt::ExpectedEnd`. | These only add. No earlier test uses that name or that data. |

## Races on permissions

| Change | As strict? |
|---|---|
| `racing_system_calls_give_the_answers_of_one_machine` runs `permissions` too, with the same 20 seeds. | Stricter. Seed 16 failed before a rename of a name to itself was mended. |
| The two tests of `cli/tests/real/names.rs` that run cases side by side have one more case each. | Stricter. The other cases are unchanged. |

## Format 3, and `statfs`

| Change | As strict? |
|---|---|
| `a_superblock_that_is_not_ours_is_refused_with_the_reason` calls format 4 newer, and not 3. | The same check of the next format. |
| `an_orphan_that_cannot_be_locked_does_not_keep_other_files_space` asks a third node for the usage, and first waits 3 s for that node to see the two files. | The deleting node now counts the space before it is freed, so its answer could no longer fail. The limit of 1.2 s is the same, and the counters must now also have reached the disk. |
| The hostile and fuzz tests of trees also cut a range. | This only adds. |

## Growth that other nodes see at once

| Change | As strict? |
|---|---|
| The simulator's judge and the audit's races no longer excuse `SIGBUS`, or an early end of file, in what another node has added. | Stricter. |
| `an_old_end_is_set_aside_only_until_its_node_calls_stat` became `an_old_end_is_never_set_aside`. | It tested the excuse, and now tests that there is none. |
| `a_run_that_meets_a_known_bug_is_not_clean` takes another known bug for its example. | The same check. Its old example is now a plain failure. |
| `a_reader_whose_node_fails_holds_appends_up_for_under_ten_seconds` also reads on the fenced node. | This only adds. |
| `racing_system_calls_give_the_answers_of_one_machine` also runs `growth`, and `no_size_that_comes_late_costs_a_byte` has two more cases. | This only adds. `sizes` draws the same calls as before. |

## Notice of a truncate

| Change | As strict? |
|---|---|
| The simulator no longer accepts `EBUSY` from a truncate, in three places. Its stand-in kernel recalls the writable pages first, as the mount does. | Stricter in what it accepts. The stand-in no longer truncates over dirty pages, which `fs` need not bear any more. The runs through real mounts check that the mount never does. |
| The mount tests' volume recalls the node's pages in a truncate to `SIZE_OF_A_CLEAN_FILE`, and fails if they do not come. It used to ask whether any was writable. | The same for the tests that use it, which all store first. The question no longer exists. |
| `a_truncate_that_outlives_its_notice_and_fails_leaves_no_dirty_page_behind` is now `a_truncate_that_queues_and_fails_…`. | Stricter: the next truncate may no longer give `EIO` for 5 s. |
| In half of the agreement test's seeds, the puppet says that files have capabilities. | It checks the model's requests in both cases, where it checked only one. |

## What a request leaves out

| Change | As strict? |
|---|---|
| `a_create_that_meets_a_rival_empties_it_only_once` has a second case, in which the creating node does not know the rival beforehand. | Stricter. The first case is unchanged, and the second failed before the fix. |
| The mount tests' volume knows `WriteAt::Unused` and `WriteAt::Within`. The simulator's writers show `pwrite64` in `/proc`, and no longer `ioctl`. | No check has changed. |
| The two tests of `cli/tests/real/transfers.rs` run side by side on one farm, to save time. | Every case, count and check is the same. |
| They have one more way of asking, `LinkedRing`. The first case of appends creates its file from the other node. | Stricter. The new way failed before its fix. |

## Network faults that could pass too easily

| Change | As strict? |
|---|---|
| Every node must work within 5 s of a link fault's end. It was 5 s plus the run's longest calm wait. The rule now also covers cuts, resets, stalls, `freeze-store` and `store-outage`. | Stricter. |
| `stall-flushes`, `stall-checkpoints`, `freeze-store` and `store-outage` excuse waits, but no error. | Stricter. |
| A reset that ends no connection, garbage that reaches no port, and a stranger that fewer than three nodes call each fail the run, unless faults overlap. A connection counts only if `ss` no longer lists it. The stranger stays for 0.7 s as before, or for up to 5 s until three have called. | Stricter. |
| `bad-links` has three more kinds of fault, so a seed draws another order than it did. `audit short` names its faults, and draws the same. | This only adds. |
| The audit notes when its own machine takes over 0.5 s to sync a file or wake a thread. | No judge reads these notes. |
| In the simulator, `costs_once` also counts slow calls under a slight delay, and the shared flaws have three more delays. The simulated disk answers probes, so every seed draws other timings. | These only add. |

## Late replies and old modes

| Change | As strict? |
|---|---|
| `an_install_lasts_unless_an_older_reply_may_still_undo_it` shows a new mode during an install, where it used to record an imposed reply before one. | The 30 s timer that it tested has gone. Replies from before an install are now waited for, which `late_replies.rs` tests. It also checks that an install which does last ends the doubt. |
| `a_forget_that_crosses_a_new_lookup_leaves_the_record` calls `show` and `is_in_doubt` for `must_install`. | The same check, through the two halves of that function. |

## Outages and jams

| Change | As strict? |
|---|---|
| The simulated disk's `silent_for` gives the age of the oldest open request, as the interface says and the real disks do. It gave the time since any answer. | It is not a check. The old model hid a stalled flush from the node. |
| `an_overdue_call_ends_only_what_it_can_be_queued_behind` became `an_overdue_call_suspects_the_inode_that_it_asked_about_and_later_any_slow_call`. | The same times. **It no longer checks that a younger call is spared**, since younger calls do overtake. It now checks that a quick call is, and that the guess ends at 30 s. |
| `a_thread_that_poses_as_overdue_cannot_fail_a_call_that_has_just_come` is gone, and the thread in `a_thread_that_is_blocked_for_reasons_of_its_own_costs_nobody_anything` no longer asks anything first. | A thread that has asked is now stopped outside `ages`, by the lack of a jam. The first test allowed a poser to fail a call after 1 s. The new case `a_thread_that_poses_as_an_old_call_fails_nobody`, on a real mount, allows nothing in 8 s. |
| `time_in_a_kernel_queue_counts_and_time_spent_otherwise_does_not` asks `oldest_queued` in place of `oldest`. | The same values. |
| `waits` shares its setting up with the new `queues`. | It draws the same numbers in the same order. |

## The lease's own connection, and the fence agent

| Change | As strict? |
|---|---|
| `leases_are_renewed_while_bulk_waits_for_a_checkpoint` asks the log whether it has room, where it polled a write once. | Stricter. It has the same limits, and now checks that a bulk write stays waiting while the urgent ones pass. The old form could not tell a full log from a write on a worker. |
| The store's fuzzer has the new option number, and pads its pings. | As strict. Without either, it would no longer reach the requests that it did. |
| The three tests in `power.rs` also run with a disk that can fence, and the test of the configuration also with weak reservations. | Stricter. The old cases are unchanged. |
| The simulated disk's probes are full-size packets, with at most three open, and a member has two handles. | As strict. The model follows the store's client, and no check changed. |
| P12's exception says "no master can reach etcd", where it said "the lock's master cannot". | Narrower, since the first implies the second. |

## A late report of a loss

| Change | As strict? |
|---|---|
| The audit's judge allows `EIO` from a sync after a fault's 3 s are over, through a descriptor that was opened after them (`reports_a_loss`). The record now says which syncs were `syncfs`. | **It allows what it used to blame**, but only what `docs/semantics.md` already demanded. The store's trace must show that the node was fenced. An `fsync` must be of an object that the same client had changed and not synced, and must be its first of that object since the node worked again. A `syncfs` must be its first. `a_late_sync_may_report_a_real_loss_once` breaks each condition. |

## Directories that move or are removed

| Change | As strict? |
|---|---|
| The races no longer count `getcwd` after another node's `rmdir`, or `ESTALE` through `O_PATH`, as known bugs. None is left, so their status 3 has gone. `a_run_that_meets_a_known_bug_is_not_clean` became `nothing_excuses_a_path_from_getcwd_after_a_removal`. | Stricter: both now fail a race. |
| `while_examining` is written with the new `while_repeating`. | The same calls and pauses. |

## A loan that outlived its thread

| Change | As strict? |
|---|---|
| `a_thread_cannot_keep_a_loan_by_starting_another_program` lends to the first thread too. | Stricter. It fails without the fix. |

## Racing renames

| Change | As strict? |
|---|---|
| `mounts` no longer raises a drawn lock cache of 4 to 64. | Stricter. It restores what 3dc0566 had eased. |
| The mount tests' double has the new signature of `keep_names`, and still does nothing in it. | No check changes. |
| `as_user`, `Mapping`, `play` and `pause` are visible to neighbouring test files. | No check changes. |

## Punching beside stores

| Change | As strict? |
|---|---|
| The model's wipe locks the range's first and last pages, can be preempted between its steps, and follows Linux 6.18 or 7.3 by the seed. | It allows more orders than before. The agreement test is unchanged. |
| In `queues`, the bystander is no longer judged once the simulator has ended its node for a lost store. The new model moved seed 29 onto that case. | **It allows what it used to blame**, but the failure was the simulator's own doing. A store into a hole needed a master, none came for 25 s, and the simulator ends any node that loses a store. Until then every call must succeed, as before. |
| The stand-in kernel makes a punch in two calls, as the mount does, and drops its own pages. | The same checks. `fs` no longer recalls them. |
| `no_size_that_comes_late_costs_a_byte` has one more case. | This only adds. |

## A second reading, from 616f029 to 90b8df5

A second reader, who wrote none of it, read every change to an existing test, judge or model, and to `docs/semantics.md` and `docs/promises.md`.
Nothing was built or run for this. **Three changes are still less strict than before, and two sentences of the semantics excuse waits that are our own.**
Four other changes were less strict, and 6c468cd has undone them.

### Still less strict

| Change | Why |
|---|---|
| a0ddd3d, the bystander in `queues` is not judged once its node has lost a store | The check was eased after the fixed seed 29 had failed. It is true that the simulator ends the node. But it does so because the file system lost a store, which is a bug that the README lists. The excuse also covers a store that is lost at any time and for any reason, and not only after 25 s without a master. It should at least require that the outage is that old, and it should go when the bug does. |
| 4949af5, the unit tests of `ages` | Three checks have gone, because the new design does not meet them. They were that a younger call is spared, that a blocked thread which has asked once costs nobody anything, and that a poser cannot fail a call which has just come. The new case on a real mount is stricter for a victim who is not in a jam. Nothing checks a victim who is in one, and an attack has failed such a user's calls. That bug is in the README. |
| 80c5557, the audit accepts a late report of a loss | The old judge was wrong, since the semantics already demanded this error. For `fsync` the new rule is about as narrow as the record allows. For `syncfs` it is wider than a real loss: it needs a fence and, since 6c468cd, some earlier change on that node, even one that was synced. So under load each client of a fenced node may get one late `EIO` from `syncfs`, whether or not anything was lost. The failure that led to the change was never shown to be a real loss. |

### Less strict at first, and since restored

| Change | What was wrong, and what 6c468cd did |
|---|---|
| 4949af5, promise 3 | It was reworded to allow `EIO` for a call that only might be ahead of an overdue one, and for a walk after 17 s. The same bug left the README. The promise is now word for word as it was, and the bug is listed again. |
| 1d6f1c9, the check after an outage in `queues` | It asked two new threads in place of all those that had lived through the outage, and was in no list. Both are now asked. The old threads are asked when the scenario ends, which can be later than the 5 s. |
| 594b9fa, the races' excuse for `getcwd` | A path after another node's `rmdir` passed as documented if any rename had also succeeded in that second. This was in no list either. It now fails the race, though no unit test has both calls. |
| The promise about a store that stops flushing | "Nobody is fenced" had been limited to 14 s. That limit now applies only to the new claim that no call fails. |

6c468cd also narrowed the late report: once a sync that began after the fence has succeeded, a later one may not fail.

### Stricter, or as strict

| Changes | Verdict |
|---|---|
| The excuses for an old end of file, `ESTALE` through `O_PATH`, `getcwd` after `rmdir` and `EBUSY` from a truncate have gone, with the two tests of those excuses. | Stricter. An earlier section still says that the workloads accept `EBUSY`, which is no longer so. |
| Recovery gets 5 s and no more, after more kinds of fault. Stalls excuse no error. A fault that had no effect fails the run. | Stricter. Every fault that had the old limit has the new one. |
| The comparison with Linux has 400 scripts and five tries, `mounts` draws a cache of 4, and a truncate of many fragments gets 0.7 s in place of 2.5. | Stricter. |
| The existing tests of names, sizes, rivals, loans, hostile trees and shared flaws have more cases, and a truncate after a failed one must work at once. | Stricter. |
| `bad-links` and the soak draw from three more kinds of fault. | As strict. But an old seed now gives another run, so it cannot show that an old failure has been mended. A delay of 80 ms may now get its node fenced, which `docs/failures.md` says. |
| The simulated disk answers probes. The kernel's model draws its release, removes capabilities, and wipes in steps. | As strict. All fixed seeds have shifted, but none was swapped or dropped. |
| The stand-in kernel and the mount tests' volume recall pages before a truncate, and the stand-in drops them for a punch. | As strict. They follow what the mount now does, and the runs through real mounts check the mount. |
| The orphan's space is judged from a third node, the newer format is 4, the tests of `protections` use new functions, and those of transfers share a farm. | As strict. The limits are the same, and `late_replies.rs` has the case that `protections` lost. |

### The semantics

No exception was removed. None of the new ones allows lost data, a way past permissions or two winners.

| Entry | Verdict |
|---|---|
| New promises about `O_PATH`, `getcwd` after a removal, locks that end with a `close`, `ETXTBSY`, and tree nodes that go back | Stricter. The README lists the known misses of the first, second and fourth. |
| The row for xfstests' 015 says that it has been fixed. | It changes no promise, and says that the test was not run again. |
| A user's record locks have a share of each master, and then give `ENOLCK`. | A new limit with a clear error, in place of memory without a bound. Several users together can use it up for all. |
| Two transfers give `EAGAIN`, and `RWF_NOAPPEND` gives `EOPNOTSUPP`, if the daemon cannot see what was asked. | A new exception, in which a clear error replaces lost data. It is not rare for a program outside the daemon's process namespace. The table of [what stays](what-fuse-leaves-no-way-to-do.md#what-stays) has no row for it. |
| After a loss, `syncfs` keeps failing for programs outside that namespace. | Wider, but a needless error replaces a missed one. |
| A starved program can hold up other uses of an inode whose mode or owners change, and a `chown`. | Wider, but a wait replaces a verdict by an old mode. |
| A starved program can hold up another node's growth of a file for 3.6 s, and its changes of names for 3 s. | **Wider.** Each wait replaces a wrong answer, but both lengths are our own timers, and the journal does not show that FUSE leaves no other way. They also bound one wait and not one call: attacks at 80c5557 made appends wait 15 s, which the README lists, and changes of names 10 s. The freezes have since been narrowed, in 720e295. |

## Programs outside the daemon's process namespace

These are [now refused](bugs/outsiders-are-refused.md), so the tests of what they were served have lost their subject.

| Change | Verdict |
|---|---|
| `one_of_two_renames_wins_outside…` and the unseen race of appends in `transfers` are deleted. | They stand. `outsiders-are-refused` asks that such renames and opens fail and change nothing. The same races still run inside. |
| `programs_that_the_daemon_cannot_tell_apart_all_hear_of_a_loss` became `outsiders-syncfs-hears-of-loss`. | Stricter about a missed loss, and it also checks an insider. It no longer asks that later outsiders be spared the error, which is a recorded cost. |
| The other unseen case in `transfers` runs inside, and allows no `EAGAIN`. | Stricter. |
| The simulator's `verdicts` casts no outsiders. | As strict: it has as many actors, and the same judge. Its seeds now give other scenes, since one throw of the dice has gone. |
| The outsider of `late_replies` expects `EACCES`, and an unchanged directory. | As strict. The insider's case is as it was. |
| `outsider-chmod-hangs-directory` accepts `EACCES` from its first call. | As strict. If that call is served, the rest runs as before. |

## A test that fails on a noisy host, and stays

**`no_size_that_comes_late_costs_a_byte` could fail with "a store to the header was lost", and it was right to.** It writes its counter through `/proc/self/mem`. By reading, the kernel
pins the page for such a write and then copies, and a recall in between drops the page. That was the loss of [a pinned page](bugs/pinned-page-loses-store.md), which is fixed.
It seems to need the thread to lose its processor just then, as when a virtual machine's host is busy.

| Trial | Through `/proc` | By a page fault |
|---|---|---|
| The test at 18e4d50, both forms side by side on ten noisy machines | 28 of 100 runs failed | None of 100 |
| A small program at 616f029 | 2 of 16 runs lost a write | None of 16 |
| The same at 6c468cd | 2 of 16 | None of 16 |

9eb8608 made the test store by a page fault. A second reader found that this broke the rule for tests, since the old test had caught a real loss, and the new one was not shown to be as strict.
So the change was taken back, and the test is as it was.

## An idle reader

`an_idle_reader_soon_costs_appends_nothing…` became `an_idle_reader_is_told_of_every_append…` when [idle files' ends ceased to be hidden](bugs/fionread-of-idle-reader.md).
A second reader found it as strict. The old test demanded that an append not wait for a reader that is cut off, which was the deleted mechanism. The new one demands that it
does wait, and then succeeds. Its seeds, its starved reader and its checks of the file's end are unchanged.

## The bystander of an outage

`queues` now excuses its bystander only once the outage is 24 s old. A second reader found that stricter, though it still excuses a known bug: stores that are lost in so long an outage.

## Exceptions that were taken out of the semantics

Four additions to `docs/semantics.md` would have made bugs legal, and are now known bugs in the README. They were the 3.6 s that growth can wait for a starved caller, the 3 s that changes
of names can, the failing of everybody's record locks when a master is two thirds full, and an exemption from the promise about `getcwd` for a node that is not answering.

## Logs that are written by a thread, and the last purge

| Change | Verdict |
|---|---|
| `an_operator_fences_a_node…` and `a_bad_checksum_fails_only_its_own_file` wait up to 5 s for their line in the log | As strict. Each still needs the same line with the same fields, and nothing promises a line before a call returns. |
| `scripts/isolated` unmounts with `--internal-only` | It clears up after the verdict, and judges nothing. |
| The semantics let a node with neither supervisor nor lease write nothing back | A weaker promise. It was taken out, and [the node mended](bugs/supervisor-dies-in-short-outage.md). |

## Retained pages

The fix changed no existing test. The rig of `long-pin-loses-store` has since moved to `tests/bugs/pins.py`, and its cases and verdict are the same.
Its FUSE server now asks for no flushes, since one deadlocked the script under Python 3.11.2.

## Failures that were not explained

- At about 437b7dc, `a_call_ends_in_time_though…` and `each_call_ends_in_time…` of the mount's tests failed once, with a load average of about 1,000 just afterwards. The log was not kept.
  They have passed since, which proves nothing.
- At 594b9fa, a soak on one machine had not ended after about 12 minutes, where about 10 were expected. It was stopped unread, so a hang is not ruled out.
- Two new tests were eased before they were first committed. The test of a slight delay allows 1 slow call in 6, and not 1 in 20; the unfixed code gives all of them.
  The test of a starved caller beside growth starves one reply, since its random form met page locks that were held for over 5 s.

## Tests that changed with recovery

Read by someone who wrote none of the changes.

| Change | Was the test wrong? | As strict? |
|---|---|---|
| a3cf6c0, `names_stay_changed_when_their_maker_dies` no longer cuts the maker off from the disk | Yes. It demanded that names change with no commit, which was the purpose of loose inodes, and no promise. | Its limit of 500 ms had gone too, without need, and is back. The maker still dies as soon as its calls return. The file's other scripts changed only in name. |
| 84d4d5a, `writers_are_refused_in_time_and_deleting_makes_room` has 7 MiB of room and no reserve, for 4 and 2 | Yes. Room for the journals is now held back, so 4 MiB would leave 1 MiB for data. | Not quite: an overwrite and a fencing on the full disk had 3 MiB to spare, and not 2. It now asserts the 2. The limit on data is unchanged. |
| e4469aa, a superblock of version 5 is the newer one | Yes, since 4 is now ours. | Yes. |

## The second half of a punch, and writes that take turns

**The stand-in kernel's limit on the second half of a punch (511f8fe) was replaced by a weaker one.** Seed 10 of `files` failed because that half outlasted 30 s in an outage, and its time was made to start again for as long as one lasts.
The old limit was wrong in form: the caller has had its answer by then, and to meet it the punch would have to be lost. But it stood for something real, since programs wait behind that half, and nothing took over that check.
On real mounts they did [wait for a whole outage](bugs/punch-holds-up-writeback.md). The mount is fixed, and `no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` holds a program's sync and another node's read
to 30 s, through the real mount's code. Outside an outage the stand-in's limit is as it was. A second reader undid the fix, and saw that script fail.

**These stand.** The kernel's model lost its parallel writes, which the mount no longer asks for (3c434c5). The simulator hears of lost stores from the mount as well as from the kernel, which is no longer told of them (8e24e72).
`close_unheard` takes its delay as an argument, and its old cases keep their 100 ms (010e66b).

## Tests that changed while the fixes were being tried

Read by someone who wrote none of the changes.

| Change | As strict? |
|---|---|
| `stall_flushes` has moved from `fsync-after-slow-flush` to `tests/bugs/tools.py`. | Yes. It is the same, line for line, and so is the script's verdict. |
| `WIPED` and `spoil_record` are visible to the tests of the fence agent, and the simulator's stage finds a node's kernel through a function of its own. | Yes. No check changed. |
| The model of the kernel can hide a thread's call. | Yes. Only a script that asks for that gets it. |
| `writers_are_refused_in_time_and_deleting_makes_room` and `names_stay_changed_when_their_maker_dies` each have one more assertion. | Stricter. |
| The rig of `long-pin-loses-store` has moved to `tests/bugs/pins.py`, and its FUSE server asks for no flushes. | Yes. The cases and the verdict are the same. That server is only the source of the pinning reads, and a flush to it could hang the script itself. |
| `old-kernel-recall-goes-on` tested a wait for writeback that is deleted, and is replaced by `old-kernels-writeback`. | Yes. It showed that a dirty page's lock waited; the new one shows that no page can be dirty. |
| `syncfs-without-loop-device` tries 14 kinds of change, and no longer accepts a refused mount or a failed `syncfs`. The audit uses `syncfs` on every machine. | Stricter. |
| `flood-without-fusectl` no longer floods the mount, since there is none. | Stricter. Any mount without `fusectl` now counts as the bug. |
| `frozen-daemon-keeps-page` also recognises the `readv` with which the daemon now reads, and has a second case. | Stricter. |
| `big-cache-stale-mapping` cuts its node off from the other nodes as well as the masters, since only that still shows its bug. | Yes. It is still expected to fail, and `slow-purge-stale-mapping` must pass. |
| `can_confirm_syncfs` in `real/durability.rs` looks for the new wording of the warning at mount. | Yes. It still demands the warning exactly where the kernel passes no sync on. |
| The model of the kernel can put off saying that it has dropped an inode. | Yes. Only a script that asks for that gets it. |
| The rig of `san-reverts-under-nodes` has moved to `tests/bugs/shared_device.py`. | Yes. Its lines are the same, and so is the `save` that it now takes from `tools.py`. |

## The backlog of writebacks

| Change | As strict? |
|---|---|
| In `queues`, the bystander is judged for the whole outage. A node that loses a store under the real mount's code has no excuse for its end. | Stricter. The stand-in kernel has no backlog, and keeps its excuse. |
| `stall_flushes` in `tests/bugs/tools.py` passes over a thread of the store that ends while the threads are being listed. | Yes. It used to end the script without a verdict. It must still find exactly one writer of the log. |

The stand-in's limit on the second half of a punch cannot be restored, since that half must still outwait any outage. Someone who wrote neither change has read both, and agrees.

## Two cores for scripts that mostly wait

The scripts under `[idle]` in `tests/bugs/schedule.toml` get two cores, where they were written for four. Someone who did not make that change ran 35 of them,
all tests of bugs fixed since 5eb8357, on that commit with two cores each. Every one showed its bug.

## Locks from a hidden end

`a_hidden_end_misplaces_no_lock_and_does_not_stay_in_a_writers_way` expected `ENOLCK` at the first try and the right lock at the second.
It now demands [the right lock](bugs/lock-from-end-two-holders.md) at the first.

## Journals with two halves

Since [records and headers are written twice](bugs/rot-in-last-record.md), damage to one copy is no longer fatal.

| Change | Why |
|---|---|
| Four tests of a journal that must be refused damage both copies: two in `journals.rs`, one in `repairing.rs` and one in `upkeep.rs`. | Their checks are the same. One also checks that damage to either copy alone loses nothing. |
| Replaying an empty journal may take eight requests, not five. | It looks in both halves, and writes both headers. The count is still exact. |
| The format's tests use journals of 128 KiB, not 64. | Their rings are as long as before. |
| The test that a repair with no free block warns has a larger tree to make. | A small one now goes through a journal, and needs no warning. The old volume is cut short at every point instead. |

Someone who did not make these changes has checked them, and finds each as strict. The eight requests are the former five, two reads that look for a record in the second half, and the second header, so one more would still fail.
The refusals are checked as before, and a single damaged copy must now lose nothing. The fuzzers write only a record's first copy, so replay has to face what they spoil.

## Writes through an `io_uring` at an old end

The daemon [no longer believes a submission queue](bugs/reused-ring-entry-overwrites-append.md), which three cases of `real/transfers.rs` relied on. For the ways that use a ring, a write at an
old end may now give `EAGAIN` once, and appends that race may give it as those with a wiped entry always could. That is a weaker demand on errors. The files must end up byte for byte as before,
and the other ways may still get no error.

## A census that knows each thread's user

The unit tests of `ages` give a user with each blocked thread, and no check of theirs changed. `a_thread_that_poses_as_overdue_fails_no_call_of_another_user` brings back the checks that 4949af5 dropped,
for a victim who is not the poser: that a younger call is spared, that a blocked thread which has asked once costs nobody anything, and that a call which has just come is spared.

## An append behind a starved reader

The daemon [no longer gives up on a reader](bugs/starved-reader-sees-zeros.md), so an append can now run into its deadline. `starved-reader-holds-up-appends`, which is expected to fail,
counts an `EIO` after more than 20 s as showing its bug. Any other error still fails the run.

A second reader found that this hid a new bug, [which is fixed](bugs/starved-reader-fails-appends.md). `starved-reader-fails-appends` now has that case, a daemon without `CAP_SYS_NICE`, and allows no error.
`starved-reader-holds-up-appends` shows what is left, with loans that are cut short, and counts a wait of 0.3 s where it used to need 1 s.

## Excuses that were taken away

Each of these only tightens. None was run more than a few times, so a soak may yet find that the product does not always meet them.

| Test | Now | Still excused |
|---|---|---|
| The audit's age at which a change is safe | 5 s, and not 10 | |
| Saturated processors | They excuse waits, and no error | |
| A wait with no fault under `bounce` | Over 10 s makes the run overloaded | 96 nodes, where [calls used to fail](bugs/bounce-gives-eio.md) |
| Overlapping faults | No daemon may end by itself | [Any node may be fenced](bugs/overlapping-faults-fence-nodes.md) |
| A late `EIO` from `syncfs` in the audit | The fault must have met a change on that node that was not yet safe. `sync-fails-with-nothing-lost` fences a node that has none, and allows no error | The record cannot show that such a change was really lost. `mounts` still allows each inode's first sync after a fencing to fail |
| An `ESTALE` in `mounts`, from a call that outlives its incarnation | It counts as an interruption only if an inode that the call names can no longer be found. It used to fail the seed even then | `ESTALE` for an inode that has no name, since the workloads name inodes by number |
| `glockworks demo` | It offers at least 12 tasks a second for each of the first eight cores, whatever its trial carried | It is still no evidence for any promise |

`audit races` stays out of `make test`, and keeps its excuse. With `--strict`, 8 of about 650 races failed at d1a19aa, all because [`getcwd` lags behind a rename](bugs/getcwd-lags-behind-rename.md).

## A process that outlived its trial

`fencing-hides-end-at-once` now ends its asking process after every trial, since [one that lived on spoiled the next](bugs/fencing-hides-end-at-once.md#attempts-to-break-it). Its limit and its workload are the same.

## A verdict on a line of its own

A script's verdict was printed in two writes where `PYTHONUNBUFFERED` is set, and so were its children's lines. A child that was printing at that moment, as those of `hot-moves-give-eio` do,
could run into it, and the run then failed for want of a verdict. With a child that prints all the time, 78 of 100 runs had none. The rig now gives it in one write, after a line break, and 100 of 100 had one.

## The tests of record locks

Read by someone who wrote neither change. `a_hidden_end_misplaces_no_lock_and_does_not_stay_in_a_writers_way` is stricter than it was.
The record tests of `protocol` and `processes` say `Waiting` where they said true or false, and assert what they did.

In `split-lock-hangs-farm`, the process that keeps the waiter waiting now lives for 400 s, and not 150. The unlocks [have become slower](bugs/lock-from-end-two-holders.md#the-cost),
and on a slow machine it could have ended before them, which would have let the script pass without its fault.

## A second reading of the tests of names, and of the audit

| Change | Verdict |
|---|---|
| The census of the `ages` tests | As strict: the old checks are unchanged. |
| The audit's excuses | Each is stricter. Commits come every 2 s, which leaves 3 s of margin. `short` under both policies, `saturate-cpus` and `overlapping` passed, two at a time on four cores. Under `bounce`, the longest calm wait was 0.19 s of the 10 allowed. |
| A late `ESTALE` in the simulator's `mounts` | Looser, and rightly: a fencing may undo the making of an inode. It is excused only if the inode can no longer be reached. |
| The demo's least load | Stricter. It is not part of `make test`. |
| The new scripts for overload, and `sync-fails-with-nothing-lost` | Each reached a verdict with four scripts on four cores, and the last passed 10 of 10. Only the printing of a verdict was at risk. |

`a_poser_fails_no_call_of_another_user_who_is_in_a_jam` now has users of its own. By reading, a queued thread of the test beside it had its victim's user, and could have passed for that user's overdue call.

## A store that came before the notice

`no_page_is_dirtied_while_a_truncate_waits_for_a_processor` began its store as soon as the other thread was inside `ftruncate`. The store could then come before the notice, which is allowed, and the test failed.
With its daemon paused for 20 ms at a time it failed in 4 of 6 runs. It now stores once the notice has recalled the file's first page, and passed 6 of 6 such runs. Its times and its assertion are the same.

## `EAGAIN` through a ring

A second reader checked `real/transfers.rs`. **It is less strict than it was**: it allows a ring `EAGAIN` at an old end and in a race. The old checks cannot pass together with `ring-append-races-growth`,
[since the daemon sees the same in both](bugs/racing-ring-write-is-in-doubt.md#what-was-tried). The checks of the files' bytes are unchanged.

[A later fix](bugs/ring-write-gives-eagain.md) restored all the old checks but one: a ring's `RWF_NOAPPEND` write at an old end of a log may still give `EAGAIN` once.
A second reader agrees: the file is stricter than it was before that fix, and that one allowance is no wider than it was. The open bug describes it.

## A second reading of the tests of syncs and purges

Someone who wrote none of them read the changes to `old-kernel-recall-goes-on`, `syncfs-without-loop-device`, `flood-without-fusectl`, `frozen-daemon-keeps-page`, `big-cache-stale-mapping`, `can_confirm_syncfs` and the audit's `syncfs`,
and agrees with the verdicts above. The first is as strict only because such kernels now [refuse writable mappings](bugs/old-kernels-refuse-mappings.md). The unit test of a stranger on the sentry's port now shares its rig with another, and its check is the same.

## A hung node stays out

`hung-node-holds-up-chown` now also demands that the node stays out while it hangs. Its other checks are the same.

## Functions that moved to `tools.py`

`hung-node-holds-up-chown` and `lease-outlives-data-connection` now take `hang_notifiers` and `port_of_lease` from there. No step or check of theirs changed.

## A second reading of the tests that changed while the fixes were attacked

Read by someone who wrote none of the changes. Nothing was run, except where a row says so.

| Change | As strict? |
|---|---|
| `fencing-hides-end-at-once` ends its asker after every trial | Yes. The limit of 0.1 s and the workload are the same. |
| `starved-reader-holds-up-appends` has another workload, and a limit of 0.3 s | Not in one respect. Its old case is now `starved-reader-fails-appends`, which must pass and allows no error, but sets no limit of 1 s on an append. The old script could not fail a run by showing its bug, and was run twice more: no append of over 800 took 0.1 s. |
| `no_page_is_dirtied_while_a_truncate_waits_for_a_processor` stores after the notice | Yes. It drops only an order that is allowed, and now also fails if no notice comes. Nobody has seen the new form fail without its fix. |
| The blocker of `split-lock-hangs-farm` lives for 400 s | Stricter. The fault lasts longer, and the verdict is the same. |
| `hung-node-holds-up-chown` waits for the node to say that it stays out | Stricter. It looks at the log only, and does not count fencings. |
| The sentry's test of a stranger shares its rig | Yes. It has both of its checks, and a stranger who was believed would make the wait fail after 0.5 s. |
| The rig writes a verdict in one piece | Yes. The runner still demands the whole line, and the status that goes with it. |
| The test of a poser has users of its own | Yes. Only the numbers changed, and the poser's still differs from the victim's. |
| `hang_notifiers` and `port_of_lease` have moved to `tools.py` | Yes. Their steps are the same. |
| `Host::new` in the store's `full.rs` takes a size, and `Stripes::sync` takes its frugality as an argument | Yes. The old tests get the same 128 MiB, and are still not frugal where they were not. |
| `old-call-waits-behind-other-user` queues behind `mkdir`, not `unlink` | Yes. It is expected to fail, and its limit is still 30 s. |
| The expected failure of `queues` 71232 moves from `early-eio-in-outage` to `slow-disk-outlasts-deadline` | Yes. It is still excused for one symptom only. A replay shows a write that outlasts 30 s with no fault but a disk lag of 77 ms, which is the second bug's symptom, though the write was not traced. The seed deals another lag than it did at d1a19aa, so this is no sign that the first bug is cured. |

## A full volume's blocks have an owner

A repair now uses blocks that are marked but have no owner. `full`, in the format crate's `repairing.rs`, only set the bits, so its tests would no longer have met a volume without room. It now gives every block to a file.
The test of the warning has 60 attributes in place of 30, since 30 now fit in the journals. Its checks are the same, and a new test cuts short a repair that needs more than one journal.

Someone who wrote none of this has read it, and finds it as strict. The volume still has no block to give, and each cut must still leave every file as it was. The sizes that no longer warn must now survive every cut, which asks for more.

## Deadlines at a host

| Change | As strict? |
|---|---|
| `hostile_peers.rs` writes and skips a call's deadline | No check changes. The deadline is the latest possible, so every made-up call is still carried out. A second reader agrees. A made-up answer now needs one more number, which its sixteen trailing zeros supply. |
| `open.toml` has the key `stories` | A second reader accepts it. Nothing checks that a test of that name exists, but `cargo test` fails one that panics with other words, or not at all. |
| The story of zeros past the end also checks the file's size | Stricter. The zeros of a real hole would have passed for the bug. In each of 22 seeds it showed at least 14 times in its 500 tries. |
| The story of an append that is seen late checks that the append failed | Stricter. It showed in 600 of 600 seeds under the policy that it runs first. |
| `a_write_that_reaches_its_host_after_it_has_failed_changes_nothing` lets a write that fails on the host itself be there or not | The test was wrong, and failed in 3 of 300 seeds. A host can do its own write in time and then wait over 50 ms for the disk, and a failed call may have taken effect. Every write that is sent to a host is checked as before, and 1,200 of 1,200 runs pass. It has [had a second reading](#a-second-reading-of-what-the-second-readers-changed). |

## `getcwd-lags-behind-rename` has a second mover

The script's case was cured, and the simulator's `a_rename_shows_on_another_node_as_soon_as_it_has_returned` now insists on it. So that the script goes on showing what is left of the bug, its own node renames another directory meanwhile.
For the same reason, `getcwd-fails-beside-moves` now pauses its node for 1.3 s during each round of moves. Both are still listed as open.

## A renewal is late at half of the lease

`a_path_is_bad_only_while_one_renewal_after_another_is_late` had renewals of 1.4 and 1.6 s, on either side of the old limit. It now has 0.95 and 1.05 s, on either side of [the new one](bugs/slow-data-connection-is-kept.md), and the same checks.

Checked by another: as strict. The limit itself has moved, and the test pins it to within 0.05 s, where it allowed 0.1 s. The simulator's story only gains a case.

## When supervisors came to be replaced

`supervisor-dies-in-short-outage` now hides `/proc` during its faults, so that no node can start another supervisor, and all three still stop. Its steps, times and checks are the same.
`supervisor-is-not-replaced` kills three supervisors and not one, waits for each undertaker to go and not for 2 s, and checks that the last supervisor works. `is_cached` has moved to `tools.py`.

| Script | A second reader's verdict |
|---|---|
| `supervisor-dies-in-short-outage` | As strict. All three nodes must still stop, keep their mounts and write everything back. |
| `supervisor-is-not-replaced` | Stricter. It judges the same write, three times, and also that the last supervisor empties the cache. |
| `stopped-node-gives-old-end` | It was not changed, but had become weaker: the node whose supervisor died no longer stopped. It now hides `/proc` in that trial too. |

`user-delays-supervisors-start` takes the lock of `/proc` through `proc_lock.py`, with the same steps and times.

## A range of user numbers is given out as a real one is

`many-user-numbers-deny-locks` now lists its range in an `/etc/subuid` of its own, which is how an ordinary user comes by one. Its workload, limits and verdict are the same, and it still shows the bug without the fix.

Someone who wrote none of this has read it, and finds it less strict in one respect: it no longer covers a range that the node does not know of. The old script is therefore kept as `unknown-user-numbers-deny-locks`, and is expected to fail.

## How the eased tests stand

At 5eb8357, fifteen tests or groups of tests were known to be eased, to fail now and then, or never to have been run. The changes marked *new* only tighten, and [have been read by another](#a-second-reading-of-the-stricter-judges).

| The test | How it stands |
|---|---|
| `no_size_that_comes_late_costs_a_byte` failed now and then | It met [a real loss](bugs/pinned-page-loses-store.md), which was fixed. The test is unchanged. |
| Fixed seeds are dealt anew by any change of timing | That is still so. But `mounts` failed 5 of 300 fresh seeds then, and has now failed none of over 2,100. |
| Two of the mount's tests of deadlines failed once under overload | Unchanged. At b8222f7 each passed 18 of 18 runs, six at a time on four cores beside 8, 100 and 400 spinning programs. Stopping all of a test's processes does fail them, and is the likely cause, though the old log is gone. `a_call_ends_in_time_though…` needs three lookups of 8 s to fit into 25 s, so a stop of 2 s across the end of one failed it, and one of 1 s did not. The mount was right then, but a judge that allowed for it would also pass a mount that wastes a second. `each_call_ends_in_time…` passed with stops of up to 4 s, and a call took 30.3 s with one of 7 s. |
| `audit short` fails if a wait without a fault passes 3 s | It keeps that limit, since a slow machine must not be a way to pass. At b8222f7 it passed on four cores that it shared with two more clusters and four spinning programs. Those two ran its bad links six times, and passed. No wait without a fault took over 0.4 s, and the audit noted no stall of the machine. The one old failure is still unexplained, and its record is gone. |
| A late `EIO` from a sync needed no loss | *New:* in `mounts` it needs a change of that inode through that kernel, not synced, and under 5 s old when the trouble began unless it is a store. The audit has the same rule. Neither can tell whether that change was really lost, and in `mounts` such a removal or rename excuses any inode's first sync. |
| `queues` excused its bystander in a long outage | The excuse has gone. |
| Three checks of `ages` were dropped | They are back, for a victim who is not the poser. |
| A slight delay could slow 1 call in 6 | `a_slight_delay_leaves_hardly_a_call_slow_where_nothing_else_is_late` is added, and allows 1 in 20. It has the same faults and load on a network where no packet straggles, and in 432 runs no call was slow. The old test is unchanged, since only it counts slow calls among stragglers. Its limit is within their noise: with a delay of zero up to 22% of the calls in a run are slow, just as under the faults, and it failed on 2 of 8 fresh sets of seeds. It replays exactly, but a change of timing can fail it with no bug. |
| The starved grower's test starves one reply | Mended in part. It is unchanged, and `a_caller_that_is_starved_anywhere_causes_no_early_end` adds a random form, with up to 4 s at every other waking. That passed 3,000 seeds, and runs 8. The first random form was never committed, and starved for longer. With 5.5 s or more, the waits of one `chmod` add up to more than the 30 s that the simulator allows a call. By reading, a page that is locked for that long would also still get a simulated node fenced: [its excuse](bugs/locked-page-fences-node.md) comes from a thread that only the real daemon has, and `locked-page-fences-node` tests that. |
| The audit's excuses | *New:* it no longer excuses a stale page after a freeze, nor the fencing of an untouched node while the masters are away or faults overlap. Two freezes then failed a run, on [the known bug](bugs/frozen-machine-stale-mapping.md). `audit short` has none of these faults. The excuses for the age of a safe change, saturated processors, `bounce` and a daemon that ends went earlier. |
| `audit races` is not in `make test` | It stays out. At b8222f7, none of 2,303 races failed in five minutes. But its schedules are the machine's, and open bugs lie in plain renames, links, appends, stores and `chown`, so no choice of pairs is sure never to meet one. It keeps its excuse for `getcwd`, which [does lag](bugs/getcwd-lags-behind-rename.md), and which `--strict` takes away. The simulator's races are in, and replay exactly. |
| `mounts` accepted `ESTALE`, and misjudged calls that outlive a fencing | *New:* any `ESTALE` from the mount fails the seed. A late call is excused only if it succeeds, or the workload finds no path to its inode. |
| The judge of races did not end on one seed | *New:* it forgets words that nobody reads again, and a unit test has 60 such races. That this was the seed's trouble is a guess, since it has been dealt anew, and over 5,000 others all ended. |
| The kernel's model differed from Linux in 7 of 4,000 scripts | *New:* [corrected](a-model-of-the-kernel.md#checking-the-model). All 4,000 agreed at the first try. A script still gets five, since Linux may reclaim or write back at any time. |
| The second half of a punch had its 30 s anew after each outage | *New:* it has 30 s in all, and only the seconds of an outage are not counted. No limit can count those, since the punch must not be lost. Its callers are held to 30 s under the real mount. |
| The test of `getcwd` beside renames, and the lock simulation's second of quiet | Both are unchanged, and were run under load at b8222f7. The first failed 1 of 336 runs, with 8 or 12 copies and four spinning programs on four cores: it met [an open bug](bugs/getcwd-fails-beside-moves.md). With three copies and nothing else, it failed none of 135, some of them on later code. The second passed over 200 fresh seeds. Its second is simulated, so load cannot change its verdict. |
| `glockworks demo` lowered its load | It has a least load. It prints how it chose its load, and that a pass is no evidence for any promise. The README says so too. |
| Runs that had never been made | The two attacks are scripts, `starved-second-pass-holds-directory` and `starved-reader-holds-up-appends`. [Soaks](soak-runs.md) and [outside suites](outside-suites.md) have their own records. |

## Deadlines in long queues

| Change | As strict? |
|---|---|
| The posers in `mounts/deadlines.rs` wait for a pipe's lock, not in `vfork` | Yes. The census now leaves out the parent of a `vfork`, so they would have posed in vain. Their times and checks are the same. |
| `an_overdue_call_suspects_the_inode_that_it_asked_about_and_later_any_slow_call` expects a thread to be given up after 30 s of silence, not at an age of 30 s | It checks both sides of the new limit. The old limit was a cause of [a bug](bugs/slow-disk-outlasts-deadline.md), but suspects are now failed for longer. |
| The seeds of `slow-disk-outlasts-deadline` and `early-eio-in-outage` are off the list | All pass, and only 71232 did not before. Scripted tests pin their causes. |

## A share for each block of user numbers

The users of `blocked-looks-hold-up-chown` now lie 65,536 apart. Neighbours would share 64 threads, and no longer fill the pool. Its limit is the same.

## A script that cached nothing

`event-loop-waits-for-starved-program` had stopped showing its bug, since `read` caches nothing on a node that may not lend. It is now `freed-cache-fences-node`, fills the cache through a mapping, and must pass. The old name runs it with a small file.

## The bystander of `queues` may have had to share its lock

Its file lies in the root, where the other node looks names up and fetches their neighbours ahead. In about one seed in 1,500, of which the fixed seed 29 was one, that node so took a shared lock on the file just before the masters went.
The next write did need a master, and failed when they had been silent for 25 s. That breaks no promise: a node goes on with the locks that it has, and any `ls -l` elsewhere takes this one. The test's premise was wrong.

At first the file was given a folder of its own. A second reader undid that change of the workload, and mended the judge in its place.
A failure is now excused only if it is `EIO`, and the node's lock on the file is then shared. With the lock exclusive, or lost altogether, it fails the test as before.

## A second reading of the tests of callers and deadlines

Read by someone who wrote none of the changes.

| Change | As strict? |
|---|---|
| The posers wait for a pipe's lock | Yes. If the `splice` is 100 ms late they pose in vain, which cannot fail a good run. |
| The limit in the test of `ages` | It tests the new rule on both sides. The rule is harsher on bystanders, and helped [fail a busy file's calls](bugs/busy-node-fails-returning-thread.md). |
| The users of `blocked-looks-hold-up-chown` lie apart | Yes. It still fills the pool, and its limit is the same. |
| `event-loop-waits-for-starved-program` became two scripts | Stricter, since one of them must now pass. |
| Eight seeds of `queues` left the list | No, since nothing ran them any more. `the_seeds_of_queues_that_once_failed_pass` now does, though any change of timing deals them anew. |
| docs/security.md says that a flood's refusals are only counted | It promises less than a line for each, which was the bug. P92 now says so too. |
| docs/failures.md excuses a starved program's page | The minute that it gives for all excuses holds for this one. What happens then [is listed again](bugs/long-locked-page-fences-node.md). |

## A second reading of the tests of rings, hosts and queues

Read by someone who wrote none of the changes.

| Change | As strict? |
|---|---|
| `real/transfers.rs` allows a ring `EAGAIN` in two cases only | Stricter than before. One of them, `RWF_NOAPPEND` at a log's old end, was not allowed at 5eb8357. |
| `hostile_peers.rs` writes and skips a deadline | Yes. No check changed. |
| The bystander of `queues` has a folder of its own | Its checks are the same, but the workload was changed after a fixed seed had failed. The old one assumed that the bystander had its lock, which no document promises once another node reads ahead. The old workload has since been restored. |

## `fenced-writer-changes-running-program` waits for its program to run

It went on at any result of the `exec` but `ETXTBSY`. Another error would have left nothing running, and a harmless write would have counted as the bug. Its verdict is the same.

## A second reading of the scripts and statements about `getcwd`

Read by someone who wrote none of the changes.

| Change | As strict? |
|---|---|
| `getcwd-lags-behind-rename` has a second mover | Yes. It was and is expected to fail, and its check is the same. The old case must now pass in the simulator. |
| `getcwd-fails-beside-moves` pauses its node, and has lost its walkers and its second mover | Its check is the same, in three directories in place of one. It was and is expected to fail, so it guards nothing. The old load has no test now. |
| The script of a crashed removal lets the farm settle, in place of waiting 2 s | It was new, and its check is the same. It no longer bounds how soon the path goes. |
| `docs/semantics.md` says that a removal waits for a silent node | The promise is unchanged, and the wait was within the 10 s that a failure may cost. |
| It says when `getcwd` can show an old path | Stronger than before, since the exception is narrower. It was too narrow to be true, and now names removals and the limit of 0.1 s too. |

## A second reading of the stricter judges

Read by someone who wrote none of the changes.

| Change | As strict? |
|---|---|
| The audit excuses no stale page after a freeze, and no untouched node's fencing while the masters are away or faults overlap | Stricter. It cannot change a verdict of `audit short`: none of its scenarios lets faults overlap, or draws `freeze-machine` or an outage of the masters, and the changed lines apply to nothing else. |
| `mounts` fails on `ESTALE`, and excuses a sync only after an unsafe change | Stricter. The translator still tries each call twice, as it did, so it is an `ESTALE` on the second try that fails the seed. [An open bug](bugs/rename-behind-fencing-gives-estale.md) could fail a fixed seed when they are dealt anew, but then every time. |
| The second half of a punch has 30 s in all | Stricter. It counts the same seconds, and no longer starts again. |
| The judge of races forgets words that nobody reads again | As strict. A word is kept until the last read of its offset has ended, and the new unit test rejects a wrong value. |
| Four corrections to the model of the kernel, and `AGREEMENT_SCRIPTS` takes a range | As strict. The same scripts are compared in the same way. |
| The fillers of `stores_outlast_an_outage_and_no_call_waits_for_their_writebacks_in_turn` overwrite | Stricter. Its checks and limits are the same, and its workload now holds the writebacks up. |
| `locked-proc-stops-unmount` is new | It waits for facts, with 30 s for each. It passed 6 of 6 runs, three at a time on four cores. |

`a_removal_by_a_32_bit_program_is_not_judged_by_a_new_mode_and_an_old_name` must now pass, under a name that also covers rings.
The two functions with which `frozen-daemon-keeps-page` freezes a daemon have moved to `tools.py` unchanged.

## A second reading of what the second readers changed

Read by someone who wrote none of the changes. Nothing was run.

| Change | As strict? |
|---|---|
| `stopped-node-gives-old-end` hides `/proc` while a supervisor dies | Stricter, since that node stops again. Its times and its check are the same. It does not assert that the node stopped, so a daemon that is a second late makes that trial prove less, but cannot fail it. |
| `user-delays-supervisors-start` uses `proc_lock.py` | Yes. The same steps come in the same order, with the same waits. |
| `short-pin-is-merged-late` is removed | No, and rightly so. It had to pass, and tested the waits for pins, which [were taken out](bugs/waiting-for-pins-stalls-a-node.md). Its stale read and its false `EIO` are listed as open, and `late-store-is-merged-late` and `overwritten-late-store-gives-eio` show them. Its third case, a stale load on the same node, has no script now. |
| `queued-read-is-merged-late` is removed | It was expected to fail, so it guarded nothing. The same two scripts show its symptoms, with a plain read in place of AIO. |
| The bystander of `queues` has its old workload, and `EIO` is excused while its lock is shared | Less strict than at b241d8f in that one case, where the test asked for more than P88 promises. The judge does not check that another node asked for the lock, so it would excuse a node that made it shared for no reason. Nothing counts how often the excuse is taken. |
| `late_writes` lets a write that failed on its own host be there or not | The old check was wrong for that case: `docs/semantics.md` says that a call which gives `EIO` may have taken effect. Only a host holds the lock that the excuse asks for, so writes that are sent to a host are judged as before. That a host's own failed write does not show later is left to the story of [the open bug](bugs/failed-write-is-seen-late.md). |
| The two stories about zeros past the end and about an append that is seen late | Stricter. Each must now panic for its own bug's reason. The other test in `zeros.rs` has the same assertion as before. |
| `fenced-writer-changes-running-program` waits until its `exec` succeeds | Yes. It could only have shown the bug falsely before, and it must now pass. |
| The story of a 32-bit removal must pass | Stricter. Its steps and its assertion are the same, and it covers a ring too. |
| The unit tests of `jams` say whether their calls were queued | Their assertions are the same. Short waits now make a long queue only with queued calls, and a new test pins the other side. |
| `loan-outlives-daemon` and `locked-page-fences-node` take an argument | Yes. Without one, their workloads, limits and verdicts are the same. |
| `freeze_at_writeback`, `store_and_freeze` and `kernels_size` have moved to `tools.py` | Yes. They are unchanged. |

## A repair that must be insisted on

`repair-outgrows-reserve` ran `fsck --repair --yes` once. It now asserts that a repair which is unsafe to interrupt is refused, and then runs it with `--risk-interruption`. Its volume, its damage and its verdict are the same.

## `full-master-loses-etxtbsy` makes its file executable later

It is expected to fail, and the case that it showed, a file that is created executable, has been cured. That case is now in `full-master-lets-program-change`, which must pass.
The old script writes its file with no execute bit and then sets one, which still shows the bug. And `intercept` in `tools.py` can spare calls by their first argument; without that, its filter is the same.

A second reader found both as strict. The old case now has to pass, the changed script has the same verdict and showed its bug in 9 of 9 runs, and the filter's jumps are right with and without `spared`.

## A second reading of the fuzz tests' count of panics

Read by someone who did not write it. Since 007feea, a panic on a thread with `::` in its name fails no fuzz case. **That is as strict.** Only the test harness gives such names,
a new thread does not inherit one, and a panic on the case's own thread is counted first. Another test's panic fails that test, unless it is meant to.
The change had no test, so the harness's own test now plants a panic under each kind of name.

## Tests that might fail by chance

All were run at b8222f7. No limit, workload or verdict was changed.

| Test | What was found |
|---|---|
| The two stories in `bad_links` that must panic | They are simulated, so they replay exactly. Each also panicked for its own reason on 100 of 100 other sets of seeds. |
| `a_disk_that_is_slow_for_all_does_not_excuse_a_hung_recall`, which must panic too | It had one seed, and 5 of 61 miss the bug, so a change of timing could have failed it. It now has the usual twelve runs, and showed the bug on 100 of 100 sets. A fix must pass all twelve. |
| `end-stays-hidden-after-lapse` | It passed 20 of 20 runs, four at a time on four overloaded cores. It waits for facts. |
| `mapped-files-stall-appends` | It passed 13 of 13, nine of them three at a time. Its longest call took 0.4 s of the 5 s, but for one of 1.9 s at a load average of 2,000. |
| `long-queue-outlasts-deadline` | It passed 6 of 6, three at a time, with 25.1 to 27.1 s. By reading, that is no drift towards 30 s: each late call in the queue gets 20 ms for a last chance, and those end at 28 s. |
| `late-journals-eat-reserve` | `struct.pack_into` stores zeros first, so the script could read a time of zero, and stop watching early. It now stores the time in one step. It passed 6 of 6, and shows the bug at 5eb8357. |

Code that several tests repeated has moved to `slow_link.py`, `proc_lock.py`, `user_numbers.py`, `appends_beside_stores.py` and `pose_as_an_old_call`, with the same steps and times.
Two scripts call a folder `shot` in place of `work`.

## What became of the fifteen

[How the eased tests stand](#how-the-eased-tests-stand) has the details.

| The trouble | Outcome |
|---|---|
| The test of late sizes failed now and then | Its cause, a real loss, is fixed |
| New timing could deal `mounts` a failing seed | The bugs that they met are fixed. Seeds are still dealt anew |
| Two tests of deadlines failed under overload | Unchanged. A machine that stands still for seconds fails them; load alone did not |
| `audit short` needs calm waits under 3 s, and its bad links failed once | Unchanged. It passes under load, and that failure is unexplained |
| A late `EIO` from a sync needed no loss | Stricter. It needs a change that could have been lost |
| `queues` excused its bystander in a long outage | That excuse has gone. It has a narrower one, for a shared lock |
| Three checks of `ages` were dropped | Restored |
| The tests of a slight delay and of a starved grower were eased | Each has a stricter test beside it. The grower's starves for up to 4 s only |
| The audit had wide excuses | Removed |
| `audit races` is not in `make test` | It stays out, since it could meet an open bug by chance. `make races` runs it |
| `mounts` misjudged late calls and accepted `ESTALE`, and one seed had no verdict | Stricter, and every seed since has ended |
| The kernel's model differed from Linux | Corrected. A script still gets five tries |
| The test of `getcwd` beside renames, and the lock simulation's second of quiet | Run under load. The first can still meet an open bug on an overloaded machine; the second is sound |
| The demo lowered its load | It has a least load, and says that it proves no promise |
| Some runs had never been made | The two attacks are scripts. [Soaks](soak-runs.md) and [outside suites](outside-suites.md) record what was run. No real SAN has been tried |

## Finding a supervisor, and large packets

`purging_many_dirty_pages_takes_few_threads` once counted no threads, on a busy machine. It looked only at the children of the daemon's first thread, and by reading a supervisor is the child of the thread that started it until that has ended.
The tests of mounts now look at the children of every thread. Their limits are the same.

`a_reset_gets_no_node_fenced_while_two_masters_pass_only_small_packets` had to pass for a while, with the same steps. That [cure was undone](bugs/large-probes-stopped-the-farm.md), and the two stories that came with it have gone. The story is expected to fail again, exactly as before.

## Dated leaves and starved callers: a second reading

Read and run by someone who wrote none of the changes.

| Change | Is it as strict? |
|---|---|
| `repair-outgrows-reserve` insists after a refusal | Yes, and stricter. The second run must still find the damage, repair it and warn, so the first cannot have made the repair. |
| `a_caller_that_is_starved_anywhere_causes_no_early_end` was added | Yes, since the older test is unchanged. Its seeds are fixed, so it cannot fail by chance. |
| The simulator's test of scale was not changed by [dated leaves](bugs/copy-from-clean-stop-believed.md) | No. It allowed each of 300 nodes half as many bytes again as each of 75, and those now read the whole ledger. So the limit had risen from 28 kB to 120 kB. |

The reader therefore replaced that ratio by the former limit of 28 kB, and holds the 75 nodes to it too, apart from one reading of the ledger. A further reader agrees that this is as strict as the test was before.

## A growth now reads before it writes

`a_growth_that_is_cut_short_leaves_a_sound_volume_of_either_size` cuts a growth at every request. A growth [now reads twice for each new group](bugs/regrown-volume-revives-groups.md), which there makes tens of thousands of cuts that all leave the disk untouched.
So the test makes the plan first, and cuts at every request that follows. Its sizes and assertions are the same, and a new test cuts a smaller growth at its reads too. A second reader found it as strict, by reading: the plan only reads, so every cut that was dropped equals the first that is kept.

## Supervisors, large packets and shared code: a second reading

Read and run by someone who wrote none of the changes.

| Change | Is it as strict? |
|---|---|
| `Farm::supervisors` reads the children of every thread | Yes. It can only find more, the daemons start nothing but supervisors, and both of its users have one node. A count of zero still fails. Its cause remains a reading. |
| The story of two masters that pass only small packets had to pass | It was stricter. The reader [undid its cure](bugs/large-probes-stopped-the-farm.md), and with that the story is again word for word what it was. |
| `a_disk_that_is_slow_for_all_does_not_excuse_a_hung_recall` has twelve runs | Yes. Its first seed is the same, and it must still panic with the same words. The bug now needs to show in only one run, and a fix must pass in all. |
| `late-journals-eat-reserve` stores its time in one step | Yes, and stricter. A time of zero ended the watch early, which could hide the bug. Its load, limits and verdict are the same. |
| Five pieces of repeated code are shared, and two scripts call a folder `shot` | Yes. Each piece was compared with the copies that it replaced, and the ranges of user numbers are the same. All ten scripts and the tests of mounts gave an allowed verdict. |
| `a_slight_delay_leaves_hardly_a_call_slow_where_nothing_else_is_late` was added | Yes, and the older test has the same four faults and limit as before. The new one can fail: with the limits on a slight delay raised to 100 ms, 128 of its 128 calls were slow. |
| `a_caller_that_is_starved_anywhere_causes_no_early_end` was added | Yes. Like the older test it accepts an error from the read, but it does not rest on that: all 80 reads gave the right value, and 7 writes waited a second or more for the starved caller. The reader did not try to make it fail. |
| The fuzz harness's test plants two more panics | Yes, by reading. It only adds. |

The two tables that say what became of the eased tests change no test. Their counts of runs were not repeated.

## `late-store-is-merged-late` has a second case

It now also shows [a later write that is mixed with the store](bugs/late-store-is-merged-late.md). The first case has the same steps and the same assertion as before, and the bug shows if either case does. Nobody else has read this change.

## Late stores are judged by sectors

These came with [the cure for a mixture](bugs/late-store-mixes-with-write.md).

| Change | Why |
|---|---|
| The second case of `late-store-is-merged-late` changes two sectors that lie far apart | Its old records are now in `late-store-mixes-with-write`, which must pass. The new ones show what is left. Its first case is the same. |
| The unit test of `merge_into` no longer wants `ab..` merged into `...xyz` or `a...` | Those two assertions demanded the bug. The same inputs must now be refused. A store must still be kept beside an append and beside a write to the next sector, and the other two assertions are the same. |

A second reader found both as strict as before, and added that the assertion about `...xyz` also stood for a rightful write to neighbouring bytes, beside which a store is now dropped with an error.

## `repaired-volume-revives-groups` looks sooner

This script of an open bug asserted that `fsck` was clean just after the growth, and found the damage only after some writes. Since [a growth keeps the map's sectors](bugs/cut-growth-wipes-live-groups.md), `fsck` sees it at once, and the script gave no verdict.
Damage at either point now counts as the bug, and the script also asserts that the volume is clean before the growth.
A second reader found it as strict, once it also asserted that this `fsck` does not fail in another way, which it now does.

## Old kernels are run, and no longer imitated

A node no longer reads its kernel's release, so `seem_old` has gone. The next section has a second reader's verdict on four of these.

| Change | As strict? |
|---|---|
| `old-kernels-refuse-mappings` and `old-kernels-writeback` give way to `guest/sharing`. | It demands the mappings, and that no store is lost, on real kernels. |
| `syncfs-without-loop-device` runs on the machine's own kernel, and its mapping may not be refused. | With `guest/syncs`, which has each kind of sync on the old ones, but only stores and a write. |
| `moves-reach-every-kind-of-mount` loses its two cases without a loop device. | There is no such mount. |
| `unfit-machine-is-mounted` expects a mount where `syncfs` is not passed on, and none without a loop device. | Both changed by decision. |
| `can_confirm_syncfs` has gone from `real/durability.rs`. | Stricter: its checks hold on any kernel. |
| `a_chown_that_fails_in_its_commit_is_announced_all_the_same` runs on mounts that do not commit each change. | Its checks are the same. |
| In `old-sizes`, a punch may also be refused beside a `read`. | That subject is new. Before Linux 6.6 such a read fills pages as a load does. |

## A second reader's verdicts on tests of pages, looks and appends

| Test | Verdict |
|---|---|
| `no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` | The old test was wrong: it needs a punch that has been answered, and only assumed that 50 ms gave one. As strict. Its checks, seeds and lengths are the same, and it still fails if the outage holds nothing up. |
| `resting-reliever-spins` | It could pass on a node that was idle, and so never searched. It now keeps calling, and asserts a search. |
| `large-file-recall-fences-node` | Weaker. With 240 programs the recall took 5.3 and 6.4 s, barely over the 5 s that it must outlast, where it had taken 9.0 s. It now has 400, which took 9.8 s. |
| `a_caller_is_listed_until_it_is_forgotten`, for `a_client_is_a_thread_that_has_asked_or_one_of_a_process_that_has` | Right for the new list, but a caller's sibling threads no longer count. That loss is [an open bug](bugs/stranger-is-overtaken-in-a-crowd.md), which now has a script. |
| `a_thread_that_watches_itself_knows_that_it_has_run` and `only_nodes_that_crowd_a_machine_rest_for_long` | They went with their code. `a_thread_that_always_has_work_gets_only_its_share` tests what replaced the second's. |
| `a_chown_that_fails_in_its_commit_is_announced_all_the_same` | As strict. It still demands `EIO`, and then the new owner on both nodes. |
| `moves-reach-every-kind-of-mount` | As strict for the mounts that are left. |
| `unfit-machine-is-mounted` | As strict. The changelog names the new refusals, and `guest/syncs` checks the kernel that is now accepted. |
| `syncfs-without-loop-device` | Stricter about mappings, but on Linux 6.18 it no longer takes an old kernel's path. Only `guest/syncs` does, with two kinds of change. |
| `an_append_that_fails_during_its_commit_is_seen_at_once_or_never` | As strict. It needs an append that waits for a commit. |
| `a_walk_that_has_waited_for_a_name_to_lapse_does_not_find_it_brought_in_by_a_straggler` | Only its staging changed. |
| `an_upgrader_gives_up_its_cache_before_it_is_deferred` | As strict. One writer must now invite the deferral. |
| The simulator's `counters` | Stricter. Half of its runs are as before, and the rest cross spans. |
| `guest/sharing` and `guest/syncs`, since Linux 6.1 refuses mappings again | As strict on 6.12. On 6.1 they demand `ENODEV`, and confirm writes in place of stores. |
| `guest/races`, `old-mounts` and `old-sizes` leave out Linux 6.1 | Weaker than the decision needs. Races that map nothing are no longer run on that kernel either, as they were not in 0.2.0. Not mended. |

The same reader added `kept-pages-go-stale`. It fails if a change leaves other nodes' zones alone, or its own node's short reads.

## Claims, tails, bridges and commits in one request

A second reader checked these.

| Change | As strict? |
|---|---|
| `crashed-writer-changes-program` adds 1 MiB to its commit. | Yes. It still shows its bug at 77438c8. |
| `lost-append-returns-in-hole` does too. | Yes, now that it also asserts that the data landed. |
| `an_inode_that_the_caretaker_freed_is_not_used_again_while_its_journal_has_it` closes its files in reverse. | Yes, by reading. It still fails unless the sector is used again. |
| `the_nbd_server` attaches, and sends steps. | Stricter. |
| Three stories in `young_files` let a name be lost unless it was synced or seen. | Yes, given [that decision](claims-on-names.md#what-it-costs). |
| `an_append_that_fails_during_its_commit_is_seen_at_once_or_never` appends 8 KiB. | Yes. A short one no longer waits for a commit. |
| Ten scripts that pause the store turn the bridge off. | Yes. They would otherwise end no lease. But the simulator's random stalls of the disk are now bridged, so they end fewer. |
| `an_idle_farm_of_a_thousand_writes_a_thirtieth_of_its_views` has 7,000 views in place of 500. | It was weaker. It now also requires that only the first eight go whole. |
| The simulator's disk is a SAN in one seed of three. | Not for stories that are told once, since seed 0 has a block store. On a SAN, 56 stories of crashes and full volumes passed once. |

## The layers of `fs`

The layers' test has [a new order](a-type-for-each-layer.md#what-pointed-upwards) for `fs`, and now allows no breach.

## Catching pages on old kernels

`guest/pins` is new. The simulator's kernel gained a real-time priority, which only the daemon's catching thread takes: it waits for no processor, and is woken first. Without that, about 1% of `old-sizes` gives [a false `EIO`](bugs/old-kernels-miss-a-page.md). No check changed.

`guest/pins` then failed about one run in two. It could stop the daemon with a read ahead unanswered, and its own `mmap` then waited until the node was fenced. It now waits 100 ms first.
That gives the catch more time, so a new case outruns the catch, and demands that the store be kept or the sync fail. `guest/missed-page` is new, and is expected to fail on 6.12.

## `punch-wipes-store-in-silence` was split in two, and is whole again

**It is as it was at 8537db94.** For a while it excused an alarm for which the kernel had dropped a dirty page. That was a mistake: the test was right, and the fault is the system's. So it again fails about one crowded run in ten, until that is cured.
An alarm for [a page that was dropped between its fault and its store](detaining-a-late-fault.md) is also shown, by itself, by `punch-before-store-raises-false-alarm`, on the same load. That script belongs to an open bug, and so fails no run.

## Access control lists

| Change | As strict? |
|---|---|
| The model of the kernel asks for access lists, and the agreement test's scripts have lists and one more call. | Stricter. Seeds with several users now run with other timings. |
| `audit races` has three more moves, so a seed draws another pair than it did. | Stricter. |
| P67 no longer says that lists and `O_TMPFILE` are refused, or that NFS cannot be exported. P160 to P163 are new. | Stronger promises. |

## Configuration as people type it

| Change | As strict? |
|---|---|
| Six rows of `bad_input`, and one of `size`, required `1.5T`, `40 T`, a machine's name, or a port's presence or absence to be refused. | Those are now accepted. Each row has a near miss in its place, such as `1,5T` or `127.0.0.010`. |

## Mappings on Linux 6.1

| Change | Is it as strict? |
|---|---|
| Every guest test runs on 6.1 too, so the check for `ENODEV` has gone. | Stricter. |
| `share appends` accepts `EAGAIN` for `RWF_APPEND`, and no longer `EOPNOTSUPP`. | Yes. |
| The detached case of `guest/losses` became `guest/detached`, which is expected to fail on 6.12. | No: [its fix was taken out](bugs/old-kernels-detached-syncfs.md). |
| Half of the simulator's old kernels are 6.1. There any `read` can fill pages, so a punch beside one may give `EBUSY`, as it may beside a load. | Yes for the other kernels. |
| The model reclaims no page for whose lock a thread waits, since that thread has a reference on Linux. | It drops slightly fewer pages. Before, one seed of 1,200 gave a false `EIO` that ended with this change. |

## A stranger's first call

| Change | Is it as strict? |
|---|---|
| In `new-program-is-overtaken` and `stranger-is-overtaken-in-a-crowd`, the user now owns the folders. | Yes. With access lists its thread had begun to send a request on the way, so neither script tested a thread that has sent none. The open bug shows again, in 4 runs of 4. |

## A kernel with neither `SYNCFS` nor a tripwire

`unfit-machine-is-mounted` hid `syncfs` from a node on a new kernel, and expected it to mount. That is how Linux 6.16 and 6.17 look, and [those are now refused](bugs/old-kernels-syncfs-fails-once.md), so it expects the refusal.
The guests show that a node still mounts on older kernels.

## A second reading, from 8537db94 to 54f95ed2

A reader who had written none of these changes read the entries from "The layers of `fs`" on, and the differences in every older script, Rust test, simulator file, audit file and numbered promise.
No older test's seeds or time limits changed, and no unit test was deleted. **Two changes are weaker, and both only for false errors.**

### Weaker

| Change | Verdict |
|---|---|
| `punch-wipes-store-in-silence`, since restored | As strict for silent wipes, since a wiped store is never excused. But the old test was right, and the alarm that it caught is real. So this lists an open bug in place of a fix, and nothing now bounds how often that alarm comes. The count of dropped pages is read only at an alarm, so an earlier drop could excuse a later alarm. A copy that read it at each of 1,217 punches saw no drop without an alarm |
| The simulator's real-time catcher | The priority is real, since a node does not mount without it. But the model's catcher is never delayed, which a real one can be on several processors. Without the priority, 5 of 600 seeds of `old-sizes` and 9 of 600 of `old-writes` failed, among them seed 0, which `make test` runs. With it, one of the 1,200 did. In all 15 the unexplained answer was `EIO` from a sync or a close. So the simulator understates [that bug](bugs/old-kernels-miss-a-page.md), and no standing run has a slow catcher |

### The others

| Change | As strict? |
|---|---|
| `guest/pins` waits 100 ms | Yes. On 8537db94 each of its three cases, run alone, loses the store while `fsync` gives 0. In the new case the store is still lost, but `fsync` fails |
| `zeros-past-the-end` now covers punches | No check changed. The case is old: [a new script](bugs/zeros-past-the-end.md#the-test) has a load that shows it on 8537db94 too, and on Linux 7.3. That it is a *limit* was argued only for writes |
| `guest/detached` is expected to fail | It is weaker than its own first form, and shows an open loss. 8537db94 had no such test |
| A punch beside a `read` may give `EBUSY` on 6.1 | Yes. With every old kernel made 6.12 and no such allowance, 1,200 seeds passed. But the same seeds now have 6.12 half as often |
| The model reclaims no page that a thread waits for | Yes. Linux cannot either |
| The model asks for access lists, and the races have more moves | Yes. With no list, both references judge as before. None narrows the mode as it removes a list, so [that](bugs/list-removal-lets-barred-user-in.md) has a script of its own |
| `share appends` accepts `EAGAIN` | Yes. The same two writers may be refused, with the error that the manual now gives |
| Guests run on 6.1 too | Stricter |
| The rows of `bad_input` and `size` | Yes |
| The strangers own their folders | Yes. It restores the case that they were written for |
| `unfit-machine-is-mounted` expects a refusal | Yes. It demands the words, and that the node never joined. The product now refuses Linux 6.16 and 6.17, which the changelog says |
| The layers' orders | Stricter, since both lists of breaches are empty |

### Those that were not listed

| Change | As strict? |
|---|---|
| `unreadable-block-stops-replay` | Stricter. It must now pass, and the change must be kept. What is left of the bug has a script that is expected to fail |
| The model of claims | Yes. Its three budgets stay, with no spares. Two budgets and two flaws are new |
| The disks' conformance macro | Yes. The lists are the same, and Ceph runs both |
| On Ceph, the audit takes a fence's time from the fencer | The store's runs are unchanged. On Ceph it is stamped after the preempt returns, so an early grant still shows. A preempt that did nothing would show only in the clients' records, or in `ceph/fence.rs` |
| The audit's delay goes on after `ENOENT` | Yes |
| The model's `/proc` always gives `O_RDWR` as a descriptor's flags | No check changed, but a failed look is no longer modelled |
| The model's `frames` ends at a failed read | Yes. That is the real one's new contract |

| Promise | Verdict |
|---|---|
| P25, P67, W3 | Stronger |
| P93, P99 | Slightly weaker: metrics name users if asked to, and `revoke` reads the authority's key. The defaults are as before |
| P160 to P163, P170 to P173, P190 | New. P160's exception is [a known issue](bugs/list-removal-lets-barred-user-in.md) |

## A rotten OSD can abort

`audit-short/ceph-defer` once waited in vain for Ceph to become whole. The OSD's log showed a failed assertion in Ceph 16: a write had covered part of a rotten block. No answer was wrong, and no call waited a second.
The fault `rotten-osd` now starts that OSD again, and mends the blocks after it has read its bait. The load, the limits, the seed and the judges are unchanged.

A second reader found the first form (8783be15) less strict in three ways. Two are mended: only that assertion excuses a death, and the bait is read only once Ceph is whole.
The third remains: rot no longer lasts into later faults or the final reads.

## Protocol levels

`net`'s `another_protocol_version_is_hung_up_on` sends two more bytes, with which a later release says how many earlier levels it speaks. It still must be hung up on.

## A detached mount may end

In `guest/detached`, a job whose `open` finds the mount dead now counts as told, since [the fix](bugs/old-kernels-detached-syncfs.md) ends the mount. No `syncfs` may give 0, as before.
It now also demands that at least half of the jobs reach their `syncfs`, that a lone caller leaves the mount working 2 s later, and that a change made then is kept.

## Outsiders on old kernels, and SQLite's turns

- `outsider-detaches-mounts` lost the half that faked an old release, since the node now goes by its probe alone. The guest test `outsiders` makes the same demands on real 6.1 and 6.12.
- `sqlite_written_from_four_nodes` needed four nodes to take their turns at WAL mode within SQLite's 11 s, though [a second node is refused](bugs/sqlite-wal-hides-commit.md) by decision.
  dc6b92a4 let a writer that gets "locking protocol" in that mode run once more, alone. That is looser, so it was left out and the test is unchanged. The failure itself did not come again in 12 crowded runs.

## A second reading, from 3afcd8d6 to 75abe8cc

The reader had written none of these, and ran only `lost-append-returns-in-hole`. The rest are judged by reading. **Four changes are weaker**, two of them older ones. None makes a judge accept wrong bytes or a false success.

### `lost-append-returns-in-hole`

Its sleep of 5 s moved from before the last `fsync` of its setup to after it. **The old test was wrong, and the new one is as strict.**
What failed was its demand that an unconfirmed append's data reach a stalled store, which nothing promises. Every assertion and the window of 0.5 s are the same.
With six at once on two cores, 3afcd8d6 failed that demand in 1 of 6 runs of the old form, and in none of 6 of the new. That is too few to show a cure, and the cause that the script's comment names was not traced.

It still reaches the bug's conditions. A copy read the 16 blocks past the file's end from the disk, on f5e8b610:

| The copy | Those blocks |
|---|---|
| Does not grow the file | All have the lost append |
| Grows it, as the test does | All are zeros, so the fix had to act |
| Grows it, but never filled the volume | 15 have the lost append, unseen in an unwritten extent |

It was not seen to fail without the fix. On 9095360, the only such build at hand, its setup gives `ENOSPC`.

### Weaker

| Change | Verdict |
|---|---|
| `guest/detached` | Still no `syncfs` may give 0, and the checks for a lone caller are new. But the old test also demanded that all 16 jobs could open the mount, and now half may find it dead, on 6.1 too. The old test was not wrong: the fix gives up the mount, and the test follows it |
| `guest/long-write` was taken out (75abe8cc) | It was new and expected to fail, but did not always show its bug. Nothing replaced it, so [that bug](bugs/old-kernels-long-write-is-cut.md) has no test, as at 3afcd8d6 |
| `rotten-osd` in its last form (24a61adf) | The old fault was wrong to count on the OSD's survival. Both mends hold: each death needs a new logged abort, and the bait is read from a whole Ceph before the rot is undone. But any assertion in a function that begins `BlueStore::_do_write` excuses a death, and rot still meets no later fault or final read |
| The simulator's catcher is never delayed | The earlier verdict stands. The old model was wrong to give it no priority, but the new one is kinder than several real processors. No check changed, and `guest/missed-page` still shows the bug |

### The others

| Change | As strict? |
|---|---|
| `outsider-detaches-mounts` with `guest/outsiders` | Yes. Faking a release no longer does anything. The guest demands the same `ENOMEM`, `EACCES`, path, working directory and bind, on kernels that really discard entries. It knows the bound file by its size, in place of its bytes |
| `another_protocol_version_is_hung_up_on` | Yes. The hello grew by two bytes, and the demand is the same |
| `sqlite_written_from_four_nodes` | It is unchanged |
| `gateway.py` (4ae9bb78) | Yes. The helpers moved word for word, apart from the manual's path, and no check changed |
| The assertion that da3f4e2f took from the model's `write` | Yes for answers. It marked a gap in the model, which that commit filled. But it also happened to show that newer kernels are given no cached writable handle, and `write` no longer checks that |
| The lock model, `crowds`, the master's tests, `net`'s fuzzer and `orders` | They only add or rename |

## From 0.5.0 to b38a0147

A model that had written none of these read them.

| Change | As strict? |
|---|---|
| `lapse-throws-position-to-far-end` | No, as a guard. It passes on the same terms, but a new `EIO` from its appends is now part of its expected failure |
| `long-outage-costs-only-the-wait` | Its verdict and limits are the same, and it cannot hide a purge. Its file is now mapped and locked, so it no longer covers one that is only cached |
| `nfs-lock-returns-after-another-holder`, `gateway.py` | Yes, with the manual's new settings |
| `regrown-volume-revives-groups`, `grow-still-wipes-live-groups`, the format's `growing`, `unprivileged`, `stranger-clears-set-id`, two scripts of a full store and two of a full Ceph | Stricter |

## From b38a0147 to c115f39e

A model that had written none of these read them, and ran none. Every test can still fail, and no change makes a judge accept wrong bytes or a false success.
But those in the first table now allow an error, a kill or a wait, or avoid one. **Their old forms were not wrong: the tests follow what a fix has cost.**

### Weaker

| Change | Verdict |
|---|---|
| The audit excuses a healthy node's failed sync | Wider than [the bug](bugs/dead-mapper-fails-others-sync.md). Any earlier mapped read or `sendfile` of the file by a fenced node counts, however old, and across its restarts. "Once" is counted only after the recovery. No unit test has the mapped case |
| The audit excuses `SIGBUS` on a full volume | For any call, and not only a fault on a hole. It had no unit test. Now it is only for stores to tiles, margins and scribbled files, which a truncate has added, and has one |
| The simulator's `ventures` | A dead node's write or cached read excuses one failed sync on each other node, even if it was synced long before. So a node that never withdrew from the record would pass |
| `a_read_into_a_mapping_is_kept` | Every ring may be refused in all six rounds, and then no byte is checked. The old demand is [a race](bugs/ring-read-into-mapping-is-refused.md), which fails no run |
| `lost-lock-ends-its-holders` | Stricter for holders. But four children that had to live [must now die](bugs/lost-lock-kills-bystanders.md), and after a massacre [eight bystanders may](bugs/massacre-kills-readers.md). There `holders.py` also gives the operator's word, where the locks had to move alone |
| `stuck-look-stalls-rejoin` | Its processes became root's, since a user's bystander may now be killed. No test demands that it live |
| `lmdb-loses-synced-commits` | As strict for commits, with a new case. But [the idler may be killed](bugs/crash-kills-other-nodes-mappers.md), and the newcomer's commit may fail |
| `killed-node-stale-mapping`, `aborted-connection-stale-mapping`, `user-leaves-node-unwatched`, `new-era-spares-unclean-machine` and the two of a locked page | As strict for stale reads. But the other node's write [may wait](bugs/locks-wait-for-operator.md) until the script has removed the obstacle, and `Change` repeats it after each `EIO` |
| `abandoned-mount-blocks-restart`, `end-stays-hidden-after-lapse`, `hidden-end-refuses-lock`, `ring-append-gives-efbig` | The verdicts are the same. But they overwrite a word of the proof file to reach a hidden end, so they test a lapse as it is below level 15, and not as a new farm has it |
| Seven tests of stores on a full volume | The verdicts are the same, but the pages are locked in before it fills. The two in `mishaps.rs` make room before they read the mapping, which avoids [a new bug](bugs/mapped-hole-cannot-be-read.md). `outsiders-syncfs-hears-of-loss` stores 4 MiB in place of 64 |
| `no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` | The far node's read became an open. Nothing replaced the case in which it has the file open |
| The simulator's kernel | A detention always succeeds, and at once, which is kinder than `ptrace`. `punch-mistreats-detained-threads` and `guest/missed-page-when-traced` have a debugger |

### The others

| Change | As strict? |
|---|---|
| `rig.py` | Yes. The shell takes a kill for the script's status only after `leave` has recorded one |
| `killed-node-leaves-unkillable-programs` | Yes for its verdict. Its setup allows one `EIO` after a kill that can lose stores, and then demands success |
| `lapse-pads-copy-within-file`, `lapse-throws-position-to-far-end` | Yes. `EIO` counts as the bug, and both bugs are now fixed, so it fails the run |
| `early-append-dies-with-its-host`, the stories of `tails` | Yes. The script still fails unless a tail was put back |
| `crash-in-big-directory`, `upgrades` | Yes, for a directory's fixed size. The first fills the same 60 MiB |
| `rotten-inode-looks-deleted` | Yes. `up` must fail on a root that gives `EIO` |
| The cluster's `records` | Yes. `Interrupted` is still demanded by the lock protocol's tests |
| The unit tests of `stakes` | They went with the rule by descent. Scripts cover its successor |
| `guest/detached`, `mapped-store-lost-on-full-volume`, `new-volume-inherits-false-alarm`, `ceph-node-cut-from-one-osd`, the audit's `modes`, the simulator's `snapshots` | Stricter |
| The mount's `double`, the lock protocol's rig, and the other unit tests | They only add, rename or follow an interface |

### Fixes that left a part

Nineteen remainders and costs had no open bug. Each now has one, with `no_test_yet`, and the fixed bug's file links to it after "Still open".

## From c115f39e to 881a722d

Another model that had written none of these read them, and ran nothing.

| Change | As strict? |
|---|---|
| `guest/sharing/6.12` is a race of `old-kernels-miss-a-page` | No, and the old test was not wrong. Beside that bug's `EIO` it also passes hung or missed tasks, and skips its later cases. It should reject those, and go on |
| `fenced-gateway-fails-file-for-good` | Its verdict is the same. But Ganesha now closes its descriptors each second, so it would probably pass with the fix undone. It should run with the earlier `MDCACHE` line |
| The other scripts of the gateways, and the two `locked-page` scripts | Yes. `ganesha-ignores-lists` is stricter. No test runs Samba 4.17 any more |

`getcwd-fails-in-a-ring-of-renames` had to pass, and is now a race of an open bug. That is weaker, and the reader was not shown it.

## From 64a21240 to the release of 0.6.0

A model that had written none of these read them, and ran only what is said here. No change makes a judge accept wrong bytes or a false success.

### Weaker

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `no_call_waits_for_as_long_as_an_outage_holds_up_a_punch` loads its page before the outage | No | It avoids a new wait. The old demand is now the story of [an open bug](bugs/first-fault-waits-for-disk.md) |
| `ring-read-overwrites-mapped-file` has two turns on each of five files | No. It met a real bug | As strict for the bytes. Ten syncs of one file need no longer succeed, which [that bug](bugs/suspect-flood-fails-sync.md) now says |
| `smb-close-deletes-new-frame` | No | It must now pass, but the last close may give an error. [An open bug](bugs/smb-rename-is-refused-beside-farm.md) now lists that |
| `rig.py` gives eight scripts from 420 to 660 s, in place of 400 | In part: 400 s was under twice one script's usual time | A limit was eased after a timeout. None of the eight has a verdict that goes by it, and a hang still fails. A slow setup or call can pass that did not. [It is listed](bugs/suite-fails-now-and-then.md) |
| `records_after_a_torn_one_are_never_replayed_even_by_a_later_run` | Yes. It tore a batch that now has a receipt | Its first new form cut the receipt off, which is an earlier release's log and no torn one. **Restored:** it puts the earlier batch's receipt back |
| `smb-flush-is-never-answered`, which had not changed | No | Samba's writes are committed, so its flush cannot fail. **Restored in part:** it demands that the manual lack the module |
| `unreadable-header-stalls-full-volume`, which has not changed | No | Its stores now have room, so only its write searches for any. [An open bug](bugs/outage-leaves-hole-without-room.md) lists the rest |
| The recorder allows a sync's `EIO` for another node's death | Yes, since P48 now asks for that | It allows one for each handle and death, and under load only needs a change that *may* have been lost. `sudden` knows, and now demands the error. A false one is still flagged |
| The recorder passes over the log line `locks wait for proof` and the step `proof`, and takes a new era's sweep for a fencing | Yes. They follow the protocol | Waits are judged as before. The sweep is believed on the log's word |
| The recorder put two violations down to bugs that are fixed | No | A relapse would have looked known. **Restored** |

### The others

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `full-volume-store`, `close-that-fails-keeps-lock`, `outsiders-syncfs-hears-of-loss`, `fsync-hides-other-nodes-refused-store` and two in `mishaps.rs` fill the store's disk | Out of date: their stores are now kept | Yes, with the same stores and verdicts, and two assert the refusal. `close-that-fails-keeps-lock` does not, but its close gave `ENOSPC` in a run. None has a refusal by the volume any more |
| `ending-holders-write-lands` | Out of date: its holders would be dead before they wrote | Yes. It was seen to fail with its fix undone |
| `cached-hole-loses-store`, `mapped-hole-cannot-be-read` | No, but a reserve would have satisfied them | Stricter, and the old forms passed in one run each. Only the new case of a hot file allows `SIGBUS`. The first had 16 MiB for a while, which [the limit on loans](bugs/read-holes-fill-volume.md) no longer keeps |
| `repair-outgrows-reserve` has one file | Out of date: eight are now repaired | Yes. `repair-unsafe-to-interrupt` has the old volume, and demands more |
| `a_streams_second_connection_is_replaced_if_it_falls_silent_and_nothing_of_it_lands_later` repeats its setup | Yes. An idle connection may close | Yes. It repeats only if no data was held, and fails after 120 s if it never gets to its case |
| `an_undo_restores_what_was_held_but_raises_nothing` | Yes. It recorded a bug as right | Stricter |
| `lost-lock-ends-its-holders`, `missed-farewell-keeps-locks`, `ring-read-into-mapping-is-refused`, and all that were expected to fail and must now pass | No | Stricter |
| `full-volume-fails-small-read`, which is new, has 1,100 files in place of 100 | No | Stricter. The first 100 must now be read |
| The sentry's unit tests | No | Yes. They keep the unsigned form, and a new one has the signed. None has a stranger or an endless purge at level 15 |
| The recorder's `twin` names a punch's `EBUSY`, and its judge a mapper's kill | No | Yes. Both are still violations |
| `gateway.py`, `smb_client.py`, `holders.py`, `power.py`, `proofs.py`, the `seconds` of three scripts, and the rest | No | They only add or move |

### Promises that became weaker

| What was given up | Its open bug |
|---|---|
| NFS 4.2, and files with a narrow mask by NFS | [One](bugs/nfs-4-2-is-refused.md), and [the other](bugs/nfs-refuses-narrow-mask.md) |
| By SMB: links, names in another case, downgrades, and some renames and closes | [Links](bugs/smb-links-are-refused.md), [case](bugs/smb-other-case-is-refused.md), [downgrades](bugs/smb-downgrade-stays-exclusive.md), [the rest](bugs/smb-rename-is-refused-beside-farm.md) |
| A workstation's record lock is independent of `flock` | [It is not](bugs/workstations-record-lock-meets-flock.md) |
| Reading a hole takes no room (P52) | [Loans](bugs/small-loans-refuse-write.md), and [the reserve](bugs/spent-reserve-fails-holes.md) |
| A write mends a rotten sector (P296) | [Not beside another](bugs/rotten-neighbour-blocks-write.md) |
| A failed node returns no old data | [A ring](bugs/unlisted-ring-is-not-seen.md), and [`FIONREAD`](bugs/spared-machine-gives-old-fionread.md) |
| Nodes stop within a renewal of Ceph's rollback | [Added to its bug](bugs/device-goes-back-unnoticed.md) |
| A dead mount's locks wait only for its own readers (P87) | [Added to its bug](bugs/locks-wait-for-operator.md) |
| A farm starts by itself after a crash of everything (P87) | [Newly listed](bugs/moved-store-keeps-nodes-waiting.md) |
| Any NBD tool can read the store (P108) | [Newly listed](bugs/killed-copy-refuses-next-reader.md) |

Some lines now state a limit that the product had before: 1,280 slots with sectors of 4 KiB, no `grow` from a server that has a shared device mounted, and Ceph's library for `status`. They have no open bug.

## Slow calls among stragglers

`a_slight_delay_is_a_flaw_like_any_other` failed when masters got one more timer, for [their notes](noting-the-disks-marks.md): 52 of 285 calls were slow, against a limit of 1 in 6. The victim had been fenced at 5.5 s and stayed out, so none of those met the fault.
That limit was already known to lie within the stragglers' noise, which reaches 22%. It is now 1 in 3. What it was for, that the flaw is dealt with within 10 s though packets straggle, passes to `a_slight_delay_is_found_in_time_among_stragglers`.
There the straggling ends at 10 s, and the same calls are held to 1 in 20. The old limit could also have caught a victim that is let in again for a few seconds because of later stragglers, which the new ones may miss. A second reader's verdict is [below](#from-060-on).

## From 0.6.0 on

A model that had written none of these read them. Changes to the line of needs alone were skipped.

### Tests that had not changed, and went idle

[`close` now commits](closing-commits.md), so these lost nothing, and passed without meeting their case. The first four were run and showed that.

| Test | What it no longer checked |
|---|---|
| `fenced-collector-misses-loss`, `neighbour-uses-up-crash-error`, `rename-after-crash-publishes-loss` | Anything |
| `full-run-hides-loss` | The write. The lock was still checked |
| `fsync-hides-crash` | The file, and the second crash. The folder was still checked |
| `down_keeps_unsynced_files_even_with_a_paused_node_and_a_busy_mount` | The paused node's file, which is closed. By reading |
| `synced_files_survive_a_power_cut_of_everything` | Its synced files now lie among committed ones, so no write is in the air at the cut. By reading |

With the file left open, each of the five scripts passed 3 runs of 3, and the first four printed a loss and its `EIO`. So the product is right. None of them asserts that something was lost, which is how they went idle unseen.

### Weaker

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| A run only reports the tests of bugs that are not fixed, unless it is strict | No | They guard no fix. But an assertion in one, such as that `umount` reports a loss, no longer fails `make test` |
| `lone-writer-hides-loss`, `later-writer-misses-loss`, `detached-job-outlives-lock`, `dead-mount-makes-handle-stale`, `dead-mount-gives-old-fionread`, `spent-reserve-fails-holes` and `guest/dead-handle` accept what a local file system gives | They demanded more than that | They were expected to fail, and must now pass. [The comparisons are fair](checking-the-verdicts.md) |
| The story of zeros past the end is deleted | No | It was the only test that showed ours |
| `failed-write-lands-later` lets one failed append be in the file | Yes. No disk promises otherwise | It demands instead that the first `stat` show it. It does not check that the one is the host's |
| `pause-makes-directorys-handle-stale` accepts `ENOMEM`, and `returning-name-gives-eexist` `EIO` | No | Each is a clear error in place of the right answer. The second has ten times the rounds |
| The simulator, the audit and `a_removed_directory_has_the_parent_that_it_had_last` accept `ENOENT` in a directory that was moved and removed | No | Narrow, and POSIX allows it. The two models accept it even if the kernel had followed the move |
| `stores_to_a_hole_outlast_a_group_lock_that_is_refused_at_once` now demands `SIGBUS` | No | A promise changed. No story is left of stores whose writeback meets that refusal |
| `proof-spares-machine` has no file open, and the recorder no longer objects when a machine that could bring proof loses its power | Out of date | The script still guards an idle machine. The recorder no longer does |
| `holders-child-overwrites-next-holder` has no agent | Out of date: the machine would lose its power | The same verdict |
| The audit lets a painter be told of a death after a sync that succeeded | Yes | Still only once, and a new test pins that |
| The simulator's races leave a caller's own starvation out of its 30 s | Yes | A stall is counted whole as it begins, so a call may have that much more |
| `smb-lock-test-weakens-lock` is deleted | No | It guarded a fix, which is gone too |
| `smb-second-holder-outlives-fencing` has one exclusive lock in place of two shared ones | Out of date: the farm cannot probe a shared one | A lock that Samba took through the closed handle is no longer its case |
| `a_slight_delay_is_a_flaw_like_any_other` lets one call in three be slow, in place of one in six | Yes. Stragglers alone slow up to 22% | A limit was eased after a failure. A new test holds the same faults to one in twenty once the straggling has stopped. A victim that later stragglers let in again is no longer caught |
| `full_store.py` accepts any short write while it fills the store | Out of date: a write of 1 MiB can be two pieces | It is only setup |
| `upgrade` must now refuse a crashed volume of the first release | By design | It needs `--fence-crashed` |

### The others

| Change | As strict? |
|---|---|
| Fourteen more scripts in which both sides wrote one file, or which ran an old server, are deleted | They cannot be set up now. Tests of the refusals, and the comparison with ext4, replace them |
| `older-volume-takes-lists` and `upgrade-turns-refused-lists-on` are deleted | The option has gone. A stored volume without lists replaces them |
| The other scripts of gateways work in published folders | Yes, for what a side may still do. `smb-change-is-undone`, `smb-removal-follows-link` and `fenced-gateway-fails-file-for-good` are stricter. `smb-shows-old-time` must now pass |
| The tests that lose new names, a truncate, or a file that is left open, with `lease-outlives-data-connection` | Yes. `direct-remount-hides-loss` and `read-only-syncfs-hides-loss` are stricter, and assert the loss |
| `directory-lock-two-holders`, `spared-machine-gives-old-fionread`, `guest/pins`, and the audit's `SIGBUS` on a full volume | Stricter |
| `guest/sharing` | Stricter: each excuse needs a new line in the log, and later steps still run |
| Repairs: `repair-outgrows-reserve`, and those in `repairing.rs` | Stricter, since the largest tree must now survive an interruption. The case of a file that went back to being empty and was then written is gone, as that is now damage |
| The simulator's decay and repair accept an error for damaged data | Yes. Only after damage, and decay demands that rot is never believed |
| `an_append_that_fails_during_its_commit_is_seen_at_once_or_never` | It must now pass, and skips only the policy with no host |
| `a_sector_that_goes_back_with_its_sum_is_noticed` is deleted | It showed an open bug of the store. The volume's own checksums now catch that |
| `new-era-trusts-second-mount`, `mapper-from-before-raise-hides-loss`, `revoking.rs`, `upgrades.rs`, `reaping.rs`, the model of the kernel, the rig, and the rest | Yes. They follow the product, or only add |

### Promises that became weaker

| What was given up | Where it is told |
|---|---|
| Workstations and the farm write and lock the same files (P30, P163) | [One writing side](one-writing-side.md) |
| An exclusive lock by SMB keeps the farm's readers out after `F_GETLK` (P30) | [Its bug](bugs/smb-lock-test-weakens-lock.md) |
| A free `flock` on a directory is granted (P30) | [The turns](locks-on-directories.md) |
| With an agent, a fenced machine keeps its power and its open files (P46, P264) | [A machine in use](a-machine-in-use-loses-power.md) |
| `.` and `..` work in a directory that was moved and removed | [The tildes](bugs/getcwd-gives-tildes.md) |
| A store to a hole outlasts an outage of the masters, and a hole can be sent from a full volume | [The outage](bugs/outage-leaves-hole-without-room.md), and [the reserve](bugs/spent-reserve-fails-holes.md) |
| A long write is never short, and `close` does not wait for the disk | [Long writes](bugs/long-write-is-split.md), and [closing](closing-commits.md) |
| An append of up to 1 MiB is never cut short | [The semantics](../docs/semantics.md#where-it-differs-from-a-local-file-system) |
| Reading leaves the access time alone (P67), and a volume may refuse lists (P288) | By choice |

## From d1008e16 to af7a1229

This is a model's reading. It had written none of these, and ran nothing.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| `fenced-collector-misses-loss`, `fsync-hides-crash`, `full-run-hides-loss` and `neighbour-uses-up-crash-error` leave their files open | They had gone idle | Yes, with the same verdicts. None yet asserts that something was lost, so they can go idle again |
| `rename-after-crash-publishes-loss` writes in its main process, and leaves the files open | The same | Nearly. The writer was a child that had ended, and is now the renamer itself. So a refusal that held only for the writer's own process would pass. A child that stays alive would restore that |
| `path-failover-fences-node` starts the process that ends the cut before its write | Out of date: a later child would close the file, and wait for the commit | Yes. The cut is still 15 s, and the reader must still wait over 14 |
| `hidden-end-stalls-truncate` cuts into a hole, and no longer into data | Out of date: a cut into data now reads the disk, which the script stops | For the stall, yes: it still asserts both waits, and allows 8 s. The cut page has only zeros around the store, so the loss of that page's old bytes would pass. Its bug's file records no run of this form on a build with the bug |
| `task-counts-rise` gets its figures, a margin of a quarter in place of a fifth, a rate of 30 in place of 40, and the least of four windows | Yes. Its figures were placeholders of 1, so it could not pass | Looser than its draft, but it eases no test that had passed. It misses a rise that spares one window of 3 s. Reads of `/proc` may rise by half, from their usual 104 to 158 |
| The simulator's races accept `EIO` from a cached write of several pages that overlaps its own node's store to its bytes | Out of date: [that error is the fix](bugs/old-kernels-write-shows-early.md) | **No.** The excuse is narrow, and only for kernels before 6.6. But the rest of that scene is not judged, on any node or file, and it still counts as judged. Nothing limits how often that happens, so a write that always failed there would pass. Only `guest/writes` checks that the store stays |
| The races' watchdog leaves out the time for which the caller itself is starved | Yes. No file system can end the call of a thread that does not run | Looser by just that time, and as strict about the product. A wait behind another starved thread still counts, and so do a script's own stalls. A thread that waits for a reply gains nothing, so a hang is caught as before |

The reading above says that a starved call may have a stall's length more. It cannot: the stall is credited as it begins, but the call goes on only once all of it has passed.

## After the second whole run of 0.7.0

[Their verdicts are below](#from-af7a1229-on).

| Change | Why |
|---|---|
| Each thread of `Publishers` has descriptors of its own | A child of the test closed their files as it started, and so waited for a commit while the store was dead or held. No assertion or time changed |
| `upkeep`'s `wipe` waits until the store answers | `up --only` does not wait, and the store once took 0.45 s to start |
| `inode-goes-back` waits for its three lines in the log | It failed the third whole run with the right answers. The kept log has all three lines, which a thread writes a moment later |
| `task-counts-rise` allows 2.5 times its lock requests, and 1.75 times its reads of `/proc` | **Weaker, and eased after a failure.** [Those counts move with the machine](counting-a-tasks-events.md) |
| `snapshot-shares-stores-reserve` tries a write of its first fill again after `ENOSPC` | **Eased after a failure**, in its setup only. Sizes and verdict are unchanged. The refusal is [an open bug](bugs/btrfs-store-refuses-for-a-moment.md), which 0.6.0 has too |

## With the guards of listings, the latch, and the deletion of level 14

[Their verdicts are below](#from-af7a1229-on).

| Change | Why |
|---|---|
| `remounts.remount_read_only` opens the latch first | [A direct remount is now refused](bugs/loss-during-remount-is-hidden.md). Its three scripts keep their verdicts |
| `loss-during-remount-is-hidden` lets the remount end at once, and then tries the helper and a plain unmount | The same. It no longer asks `umount` for the loss, which `syncfs` must now report |
| It, `remount-hides-loss` and `direct-remount-hides-loss` no longer cover `/run` once the nodes have started | **Stricter.** That hid the nodes' marks, so `umount` failed whether or not anything was lost |
| `listing-handle-lock-two-holders` demands that one lock is granted | Two refusals would have passed |
| `punch-zeroes-store-after-mprotect` opens its reader first, and shares its program with the test of `mremap` | **Stricter.** [Its reads no longer went through the page cache](bugs/punch-zeroes-store-after-mremap.md#the-test), so they never met the wipe |
| `etcd-backup-lowers-level`, `idle-raise-is-forgotten`, `stopped-upgrade-keeps-old-level` and `old-volume-cannot-publish` begin with a folder of 0.6.0, in place of 0.5.0 | Out of date: they need a cluster that runs at an older level, which is now 15. Their steps and verdicts are the same |
| `mapper-from-before-raise-hides-loss` is deleted | It needs a cluster at level 14 |
| Four tests of the sentry sign their datagrams | Out of date: they tested the unsigned form. The forger now copies the prefix too, so it must be stopped by the signature and not only by the filter |

## With long timeouts

[Their verdicts are below](#from-af7a1229-on). [Names can now be cached for 15 s](long-timeouts.md), so each setup that waited for them to run out waits longer. No verdict or limit changed.

| Change | Why |
|---|---|
| `outsider-detaches-mounts` waits 15.5 s in place of 2.5 | Its setup failed, since the outsider found its names still cached |
| So do `late-rename-revives-path`, `slow-rename-revives-path`, `cached-source-gives-einval` and `stuck-move-gives-einval` | They say that no name may be cached when they lock a directory |
| So does `proc-read-keeps-node-out`, in place of 5 s | It passed idly. By the node's count, the user's lookup never reached the daemon |
| `killed-daemon-costs-its-lease` also looks at a file that the node holds exclusively | **Stricter.** All its timeouts had become long, so it no longer tested that a farewell ends the short ones |
| The simulator's `late_replies::play` begins after 16 s in place of 3 | `a_reply_from_a_daemon_that_has_since_frozen_is_not_believed` failed, since its caller sent no request to be starved after |

## With fencing in two stages

[Their verdicts are below](#from-af7a1229-on).

| Change | Why |
|---|---|
| The simulator's `power` checks that no member *leaves the view* while its machine may show old data. It used to check that of the replay | [The replay now comes first](fencing-in-two-stages.md). `dead_controllers` checks the locks that go with it |
| The recorder reads a fencing's steps up to its last `release`, and then its end | The same. It still needs a preempt, the lease and the replay in that order, and `free` last |
| `dead-controller-stops-farm`, the simulator's `dead_controllers` and half the runs of `stages` have a watchdog that is too slow to act, in place of none | Out of date: [only then are there two stages](bugs/paused-guest-shows-old-names.md). Their steps and verdicts are the same. With no watchdog, `power` again checks the replay, and `nor_does_one_if_the_disk_has_fenced` is as in 0.6.0 |
| `nor_does_one_if_the_disk_has_fenced` no longer requires that nothing is replayed before the agent. It waits for the first stage, and then finds the inode's lock still held | It failed with the new order. Where only the agent fences the disk, nothing may be replayed, as before |

## With tasks that take turns

| Change | Why |
|---|---|
| `task-counts-rise` runs one task at a time, 20 a second, and allows every count a quarter more. It allowed 2.5 times the lock requests and 1.75 times the reads of `/proc` | **Stricter.** Even so it failed on a crowded machine, with 28 and 32 lock requests, since tiles overlapped. In nine crowded runs in turn they were 7.9 to 9.2, and no other count moved by over 3%. It no longer sees what only overlapping tasks cost. Its figure for disk requests rose from 18 to 19.9, since fewer tasks share the leases' writes |
| `old-node-renames-for-real` aborts its detached mount after its verdict is known | The rig forces off only listed mounts, so its end hung in 3 of 15 runs |
| The audit starts no new client on a crashed machine until its mount has been forced off | The test was wrong, since a machine that is off runs nothing. In one whole run, nine clients were restarted within that 160 ms, entered the dead mount by its cached attributes, and stayed there. Under `up` such a working directory [holds the node's locks](../docs/failures.md), so no node started. [Long timeouts](long-timeouts.md) probably made that likelier. The faults in which programs outlive their daemon are unchanged |

## From af7a1229 on

This is a model's reading, up to 57dd9180. It had written none of these. It ran only what is said here, and put no bug back.

### Weaker

| Change | What was given up |
|---|---|
| The simulator's `power` | The check of each replay. **Restored** where there is no watchdog. With one, only the views that working members get are checked. A farm with an agent now also excuses every error and wait in an episode. That costs `power` nothing, whose members are idle, but the new `stages` cannot see a bystander stall. Only `dead_controllers` can |
| `nor_does_one_if_the_disk_has_fenced` | That nothing is replayed before the agent. **Restored**, byte for byte |
| `dead-controller-stops-farm`, `dead_controllers` and `stages` have a slow watchdog in place of none | That a farm with no watchdog works on, which the product no longer promises. Their steps are the same |
| The recorder's order of steps | The agent's place among them. This check says nothing of which locks move at the first stage. The check of power at a fencing's end is unchanged |
| `task-counts-rise`, with wider margins | Lock requests could rise by 150%. **Restored:** every margin is a quarter again, and every figure is lower than at af7a1229 |
| `task-counts-rise`, with tasks that take turns | It no longer counts what two tasks cost when they meet in a frame |
| `snapshot-shares-stores-reserve` | A false `ENOSPC` in its setup passes. That is an open bug, and the verdict is as strict |
| `crowds::synced_appends_to_one_log_share_commits` slows the disk by 10 ms. **It was not listed** | That commits are shared on a quick disk. Its limit is unchanged, and a commit for each of its 200 lines would still exceed it |
| `mapper-from-before-raise-hides-loss` is deleted | Nothing that can still happen: its level, and the code that it tested, are gone |

### As strict, or stricter

| Change | Remarks |
|---|---|
| `Publishers`, `upkeep`'s `wipe`, `inode-goes-back` | A line that never reaches the log still fails the last |
| The Rust tests are `busy` again, and three that wait share a core. **Not listed** | Only the queue changed |
| `remounts.remount_read_only`, and the scripts that no longer cover `/run` | Stricter: their checks of `umount` had been idle. `direct-remount-hides-loss` now also unmounts a node that lost nothing, so that cannot recur unseen |
| `loss-during-remount-is-hidden` | Stricter. But no test brings a loss between the helper's two syncs |
| `listing-handle-lock-two-holders`, `punch-zeroes-store-after-mprotect`, `killed-daemon-costs-its-lease` | Stricter |
| The four scripts that begin with a folder of 0.6.0 | The same steps, one level up. `upgrades.rs` still opens the folders of 0.5.0 |
| The sentry's four tests | Each case has its signed form |
| The scripts that outwait the long timeouts, and `late_replies::play` | Only their setups wait longer |
| `tails::log_with_a_tail` and `two-deaths-hide-lost-append`, which [their bug's file](bugs/synced-appends-commit-one-by-one.md) lists | The tail still has two early answers. The script was run once, and lost its line, so it is not idle. It does not assert that loss |
| `old-node-renames-for-real` aborts its detached mount | That follows its verdict |
| `layers` drops the layers that became crates, or were deleted. **Not listed** | Cargo now keeps that order, and the list of breaches has not grown |
| The test of a node's safety moved from `exposure` to `durability`. **Not listed** | The same four states, now with a real loss |
| The models of locks and of claims gain prefetches and splits, and the simulator's `ROOMY` has no storms. **Not listed** | The old budgets and flaws are all still run |
| `silent-machine-keeps-files` shares its setup. **Not listed** | Its verdicts on the locks are the same |
| The rest | They only add, or follow a moved module |

## With absent nodes in `status`

| Change | Why |
|---|---|
| `a_revoked_machine_is_shut_out_for_good…` waits until `status` names the machine only as absent. It waited until it was not named | Out of date, and it failed every time. The new form also fails if `status` itself does. It was not read independently |

## With hard mounts

| Change | Why |
|---|---|
| `settings_that_do_not_fit_together_are_refused_by_name` refuses a `disk_outage` of 901, where it was 601 | [The limit is now 900](waiting-for-the-disk.md). It was [read independently](checking-hard-mounts-and-the-last-verdicts.md) |
| `a_line_in_fstab_mounts…` also gives `hard` to one mount | It only adds |
| P13 and P45 have an exception for a hard mount | That is what the option is for. The default is unchanged |

[Hiding ends exactly](hiding-ends-exactly.md) changed no test. The model's sleeping threads now show the kernel's entry at the end of their stacks, as Linux's do.
## With a host that tells readers first

| Change | Why |
|---|---|
| `failed-append-reaches-sendfile-late` has a reader on each node, and each must get the true size back | Stricter. It guards a fix now, and still fails on the build before it |
| `crashed-host-leaves-old-end` also looks at the kernel's size on the reader that was told | Its append no longer happens, so the old verdict alone would have been idle |
| `tails::checks` records an append before it asks whether that may be early | It follows the code. The verdicts are the same |
## With quotas

A model that wrote none of them [has read](quotas-tried-from-outside.md#the-changed-tests) all but the first, which is its own.

| Change | Why |
|---|---|
| `df_and_status_show_a_quota…` leaves the blocks that wait to be freed out of those that files have kept. Its limit is the same | It failed in 1 of 57 runs, with 17,796 blocks in use. Of those 15,761 had left the file, and were on the list of a node that had just unmounted. A block that stays with the file is on no such list, and still fails it |
| `bad_input`, `snapshots` and `typed-configuration-is-refused` write another cluster's id with all 32 digits | A shorter one is now refused as mistyped, which `bad_input` also checks. Their verdicts are the same |
| The real tests of quotas allow a block or two less than a round size, and `ENOSPC` from `msync` | They were first written before files had checksums, whose blocks count, and before the record of losses |
| `repair::use_everything` in the simulator takes the immutable flag away, as root, before it uses an inode | It failed at `decay` seed 4. Damage under a good checksum can set that flag, which is a legal state. The repair now clears one that lies beside meaningless bits, or on a type that cannot have it |
| `unprivileged` gives `quota` its arguments | It tries every command |
## With the end of fosters

| Change | Why |
|---|---|
| Three stories in `fosters`, and the two about fosters in `dead_controllers`, are deleted | [What they tested is gone](a-few-warm-hosts.md#why-they-went) |
| The other two are in `large_farms`. They kill the node that hosts most logs, where they killed the foster | Their limits and checks are the same. The first asserts that this node hosts at least half. Not read independently |

## With stamps that no clock sets

| Change | Why |
|---|---|
| `a_stamp_outlasts_writes_and_no_write_hides_a_rollback` writes to its first object while it waits for a stamp there, where it slept | [A rolled-back object gets a stamp only from a write now](bugs/ceph-slow-clock-hides-rollback.md). The objects that it judges are others, and it gains two checks. It was [read independently](#the-independent-reading-of-the-last-five-changes) |
## The independent reading of the last changes to logs and fosters

This is a model's reading. It had written none of these changes.

| Test | Verdict |
|---|---|
| `failed-append-reaches-sendfile-late` | Stricter. It shows its bug on 04b9ae2b, and not now |
| `crashed-host-leaves-old-end` | As strict, for level 16. A commit that is made before its telling, which was its case, now happens only at level 15, where `followed_logs` meets it only by chance |
| `tails::checks`, and the search of spans' locks | As strict. The first has no append that is recorded and still waits for its commit, which only a story covers |
| The five deleted stories of fosters | Each needed a foster |
| `large_farms::a_hosts_death_loses_no_line_and_costs_many_logs_little_more_than_one` | It was weaker, since the dead node had to host only half of the logs that are timed. It now hosts them all again, within the same limit |
| `large_farms::under_any_faults_no_line_of_logs_that_keep_turning_hot_is_lost_or_moves` | Its checks are the same. The first victim hosts the most logs, where the foster hosted all that were hot |
## With a longer header in `cluster.toml`

| Change | Why |
|---|---|
| `bad_input` expects a mistake in `tls` to be reported on line 9, not 8 | That is where the key now is. The check is as strict. It was [read independently](#the-independent-reading-of-the-last-five-changes) |

## The independent reading of the last five changes

This is a model's reading, at 1673dd32. It had written none of these changes, and ran nothing.

| Test | Verdict |
|---|---|
| `df_and_status_show_a_quota…` (f81714ba) | As strict about what it names: `fsck` counts as pending only what a slot lists, so a block that stays with the file still fails the same limit. **Looser in one way:** it no longer shows that those blocks are freed, so a list that never drained would pass. The old test asked for that by the unmount, which nothing promises. The simulator's `check_only_counts_stay` requires that none is pending, but no real test of a refused mapping does |
| `a_stamp_outlasts_writes_and_no_write_hides_a_rollback` (1b2e967b) | Stricter. The wait writes only to object 0, and still ends only once reads go past librbd. Objects 1 and 2 are judged as before. The first new check refuses a time that the old code took for a stamp. As before, the check after the rollback also passes if there is no stamp at all |
| `large_farms::a_hosts_death_loses_no_line…` (b7e017c6) | As strict as the foster's story. The dead node hosts all 100 logs that are timed, which is now asserted, and the 500 ms and the contents are the same. It may host up to 100 more that are not timed. The assertion comes two rounds of appends before the kill |
| `bad_input`'s line 9 | As strict. `tls` is on line 9 of the template |
| The allocator's `contents_survive_growing_shrinking_and_changing_threads` | Stricter. Its blocks still go from a loop to a thread and back, with the same checks. That thread now frees into the arena while the owner takes from it, and the test asserts that the arena is used. That the churn outgrows the arena is only a comment, so the owner's fall back on the system is not certain to be run |

## With quotas that `mv` cannot end

| Test | Change |
|---|---|
| `quotas::a_tree_counts_towards_those_around_it_and_no_name_crosses_its_border` | A top's rename across a border must now give `NotPermitted`, in place of `CrossesTrees`, which [made `mv` copy it](bugs/mv-ends-a-quota.md). Files and links are judged as before |
| `df_and_status_show_a_quota…` | Stricter. It also requires that `mv` of a top fails |

A model that had written neither change read both. The first is as strict: it still requires one exact refusal, and the new story requires `CrossesTrees` for a plain folder. The second only adds a check. 0.6.0 has no quotas, so none of its renames can get the new error.

## With removals that are stopped at an event

| Test | Change |
|---|---|
| `removals::a_folder_that_is_moved_out…`, `another_node_finishes…` | They had to signal the worker before it had deleted 20,000 files. Now it is traced from its fork, and stopped just after its first deletion, so 2,000 files do. The rescued folder must keep exactly all the others, where one more could go before. The second also gives the record to root, and puts an immutable file beside it |
| All three, in `outwait_workers` | It first waits until no removal runs or waits, since a worker that has just been started has no command line to be found by |
| `removals::a_tree_goes_from_a_full_quota…` | Also requires that a root without capabilities is refused |

## With a cut by both ends

| Change | Why |
|---|---|
| `a_snapshot_stays_as_it_was…` names the connections that it cuts by both ends, and not by their ports | [It could cut Ceph's own](bugs/suite-fails-now-and-then.md#a-cut-by-port-alone-cuts-others-too). Its checks and limits are the same, and the deletion still succeeds only if the reader is cut off |

A model that had not written this change read it, and ran nothing. **It is as strict as before.** Every assertion and limit is the same, and the new rule drops the same packets of the test's own connections, and no others.
A cut that missed the reader could not pass: the reader would answer, and `delete_unread` would refuse with "in use", as the test checks a few lines earlier.

## With the check of scheduled snapshots

| Test | Change |
|---|---|
| `an_artist_gets_a_file_back…` | Stricter. The forgotten reader has a lock, which must keep out another, and must not get it killed |
| `new-mount-refuses-first-user` | Its one snapshot gets a hold of 10 s, as in other scripts, since a busy machine's copy can outlast 2 s. That is only its setting up. The 20 races are the same |

## With the recorder's judges for 0.7.0

The recorder is no part of `make test`. [Its journal](promise-checks.md#the-recorders-own-faults) has the reasons.

| Change | Why |
|---|---|
| Its remount no longer asks for `noatime`, and the trial of P259 keeps its file open | Each defeated its own check. The checks are the same |
| The trial of P272 has `disk_outage = 901` refused, in place of 601 | The limit is now 900 |
| **Looser:** a machine may lose its power in a new era | A machine in use is no longer spared |
| A failed sync is put down to `dead-mapper-fails-others-sync` if the dead node had any page of a file that it had open with `O_RDWR` | It is still a violation, under that bug's name |
| It has more workloads and faults, so a seed draws another run than before | |

## With a wait for the store

| Change | Why |
|---|---|
| `hot-changes-outlive-faults` waits until the store is ready before its `fsck`. `upgrade_replaces_the_view…` waits for the store and the master before its first `upgrade` | [`up --only` does not wait](bugs/suite-fails-now-and-then.md#whole-runs-of-070). No check or limit changes |
| `upgrades` and `upkeep` share one wait for the store, of 60 s. One had 30 | It is setup, and judges nothing |

A model that had written neither change read both against the commit (21c87f77). **They are as strict.** No assertion, workload or fault has changed, and each new wait fails its test if it runs out.
The upgrade's test now starts `master-0` together with etcd, and still demands "a master is running". The one wait that grew, from 30 s to 60 s, is before `take_image` copies the disk.

## A reading of all changes since 48a6c50f

A model that had written none of them read every change to an existing test or check. **No check in `make test` is looser.** The audit and the existing scripts have not changed.

| In `make test` | Verdict |
|---|---|
| The quotas' two tests, and the cut in Ceph's | As their sections say |
| The removals' and schedules' tests, and `new-mount-refuses-first-user` | New since that commit, so they replace no check |
| `position-counts-failed-append` (not recorded above) | Stricter. It is the same script, but its bug is fixed, so it can now fail a run |
| The mounts' double (not recorded) | As strict. It places the new `EndFrom` as it does `End`, and its failing growth is only for files of 70,001 bytes |
| The simulator's daemon, kernel and world, and two helpers in `revoking` (not recorded) | As strict. They follow a changed signature, or let new tests see more |

| In the recorder | Verdict |
|---|---|
| A power-off in a new era | **Looser, and by more than its reason.** Any machine is excused throughout an episode that has a new era. Nothing checks that it had a file open or joined late, so the power-off of a machine that should have been spared would pass. The old check could not stay, since [a machine in use loses its power](a-machine-in-use-loses-power.md), and the recorder's are nearly always in use. That is a weaker promise than 0.6.0's, and is listed as one. Episodes without a new era are judged as before |
| The remount, and the trial of P259 | As strict. Each now brings about what it checks |
| The trial of P272 | As strict, for the limit as it now is |
| A failed sync beside a dead reader | Slightly looser. More failures get a known bug's name, and a reader's death now counts among those that a handle may report. A reader loses nothing, so its death alone excuses no failure |
| A position of 2^62 (not recorded) | Slightly looser: it is no longer looked for after an append that has failed. Stricter otherwise, since each lone append's position is now judged |
| Seeds that end in 5 (not recorded) | They get hard mounts, whose time does not count during an outage. So `check` has half as many runs of soft mounts with an agent on the store |
| Three more violations have a bug's name (not recorded) | A kill for stores that were not lost, a position as its node was fenced, and `ENOMEM` from `open_by_handle_at`, which had another name. Each is still a violation. The last is named after a fixed bug, and only [the corner cases](../docs/corner-cases.md) tell users of it |
| Three patterns have lost the names of fixed bugs (not recorded) | Stricter |
| `EIO` and logged errors that are excused (not recorded) | Only beside the new faults: a read of a block while it is rotten, lines about checksums meanwhile, and lines about an old disk while it has gone back. The nodes that refuse such a disk count as its victims |
| A `close` counts as a sync of writes (not recorded) | Stricter, except in a farm that is being upgraded, where it is as before |

One promise was narrowed without a change to any test: [the limit on an append's position](bugs/racing-append-position-is-wrong.md#beside-a-nodes-death) now covers a failed node's recovery too. 0.6.0 was wrong there as well.

## With `remove`

| Change | Why |
|---|---|
| `a_user_gets_what_permissions_allow…` gives `remove` a folder of root's | It tries every command, and this one is new. It must be refused, in its own words |

A model that had not written it read it against the commit (a2169451). **It is as strict.** Every other command is judged as before, and `remove` must both fail and say "only root may do this".
That refusal comes from the folder of records, so this test shows nothing about a user's rights once root has opened `remove` to users.
The only other change to tests in the last three commits (f36f6cda) adds two scripts of open bugs, and replaces no check.

## 0.8.0

Every reader here was a model that had not written the change. *The last reader* had written none of this release. It read the diff of every changed test against 4adbc974, and ran none.

### [Promised room](promising-room.md)

- A full quota now refuses a fault and never a writeback. So two tests in `real/quotas.rs` store through `/proc/self/mem`, and require that the stores stop at the limit and that each accepted one is kept. They used to require a failed `msync`. The first reads its full tree by `read`, and no longer through a writable mapping (P375).
- For the same reason, `a_store_to_what_fallocate_has_set_aside_is_not_refused_by_a_quota` lets a load from a hole fail at a limit of 0. Its store and its sync must still succeed.
- `ceph-stores-pass-full-ratio` brings its pages in before the pool fills, since a later fault may give `SIGBUS`. It is now the stores that wait, and not their first fault. `stores-under-snapshot-stop-node` accepts `SIGBUS`, and now reads back what was synced.
- `a_failed_asynchronous_write_does_not_cut_off_other_nodes_appends` fills its volume in steps. One long `fallocate` could give up while there was still room, and the write then succeeded.

A second model checked those four. The tests of quotas are stricter about stores, since they now read back each accepted one and bound the count. **They are weaker in one way:** a load through a writable mapping may fail at the limit. That follows from the design, since the kernel tells of no store to a page that it has.
They no longer covered a reader with an `O_RDWR` handle, which [had broken](bugs/full-tree-fails-copies.md) and now has a script. The two scripts keep their verdicts. The last test keeps every check but that one `fallocate` fails, which its loops now imply.

### [Syncs that wait for the masters' notes](noting-the-disks-marks.md)

- `sync-needs-a-master` demanded that a sync succeeds with no master, which is [the loss](bugs/unnoted-disk-goes-back-far.md) itself. `sync-waits-for-a-master` replaces it, and demands that a `close` still commits then, that one master ends the sync's wait, and that nobody is fenced.
- `held-writeback-may-wait` waited for its writeback by `msync`, which now needs a master. It waits by `close`, with the same limit.
- `waiting-node-refuses-right-disk` had its node wait because the folder was a copy, which no longer makes it wait. It now waits because two masters are away.

A second model found each as strict as it can be now. The first old test did demand the loss. The second's `close` does wait for the mapped page: a node that was killed straight after it had saved the page. The third still has its node attached to the copy before the right folder comes, and still demands that it joins.
The last reader adds that **the first is weaker about availability,** as P88 now is, and that its sync may fail and be tried again for 120 s.

### [What `close` commits](bugs/closed-truncate-comes-back.md)

`lost-files-handle-gives-eio` makes its closed file with `mknod`, and `a_strangers_syncfs_does_not_use_up_the_error_of_a_program_whose_child_lost_a_change` truncates by path. Each must lose that change, and a `close` now commits it. No check has changed.
A second model checked both: the old ones needed a closed change to be lost, and the new ones still assert the loss before they judge.

### [Damage](bugs/write-on-rot-fences-its-node.md), and full hosts

| Change | The last reader's verdict |
|---|---|
| `rotten-sector-cannot-be-rewritten` demanded that new bytes over one rotten sector succeed, which is [how a changed neighbour got a good sum](bugs/mended-sector-blesses-its-neighbour.md). It now demands that a write and a punch which put back the old bytes succeed, that new bytes give `EIO`, and that a whole block of them succeeds | **Weaker about mending** (P296), and stricter about sums. It keeps its three refusals and its last comparison |
| `whole-rewrite-cannot-mend-damage` differs from the tester's script. It writes new bytes, and requires full counts and a clean scrub | It could not pass with the file unmended. The tester's script was not compared |
| `full-btrfs-aborts-store` and `snapshot-shares-stores-reserve` have a host of 1 GiB, since [their first 300 MiB need not fit in 700](bugs/btrfs-store-refuses-for-a-moment.md). Both fill it afterwards, as before. The first now asserts that, and the second no longer tries a refused write again | As strict about a full host, which is their subject. They no longer ask that 300 MiB fit in 700 |
| The recorder's upgrade scrubs under load, and now also takes status 3 if [changing folders](bugs/scrub-passes-though-a-file-eludes-it.md) are its only reason. So does `damaged-data-goes-unnamed`, which demanded 0 while a folder kept changing. It now also demands 0 for the named files under load, and for the whole volume at rest. The recorder was not run | **Weaker about the status under load** (P450). Damage and missing sums still fail both |
| `sim/power`'s test of the two stages failed beside [the forgetting of placed blocks](bugs/unreadable-block-stops-replay.md), only because none of its 40 seeds had a watchdog's reset. It keeps them and every assertion, and goes on to the next seeds until one has | As strict about each seed. **Looser about coverage:** a reset must show within 400 seeds, in place of 40 |
| `pauses_of_four_seconds_cost_a_node_nothing_while_they_are_rare` failed there too, at its check that the pauses were in the way: it left to luck whether the reader had the page. The reader now reads just before each pause | Its load has changed, so that each pause is in the way. No check has |

A second model checked the first two rows, and made the changes of the last three. The first narrows P296, and must: with one sum for 4 KiB, new bytes over a rotten sector look just like a changed neighbour, so the old test and P381 could not both hold. The second is stricter than it was.
Another found both btrfs scripts as strict: they judge only once the host is full, and each has lost an excuse or gained a check. The old host was too small for the scene.

### [Times of access](bugs/purge-takes-files-read-quietly.md)

| Change | The last reader's verdict |
|---|---|
| `find-picks-files-just-read` demanded that opens on a read-only or `noatime` mount record nothing. It now demands that they are recorded, and no longer sleeps around its remounts | As exact, but **for the opposite answer** (P67). `O_NOATIME` must still record nothing |
| `a_scan_chooses_files_by_owner_and_age_and_sees_another_nodes_open` ages its files on a farm whose clock is behind, since [the ctime now counts](bugs/purge-takes-fresh-copies.md). Its link and pipe are old from the start, and are looked for at 101 days in place of a year | As strict. Each list is still compared whole |

A second model found both as strict. The first one's old demand was the loss itself, and it still compares whole sets. The other aged files with `utime`, which is a fresh copy, and each old check has an exact counterpart.

### Gateways and watchdogs

- The tests' NFS clients send from a port under 1024, since the gateway now refuses others. `workstations-fare-worse-than-on-ext4` starts its local servers through `same_server_on`. A second model and the last reader found every check kept.
- `nfs-writes-folder-that-is-not-published` differs from the tester's script. The gateway now refuses to start, so it requires that refusal, follows its advice, and makes the same check twice. A second model found it as strict: it takes only the refusal with its advice, and still shows the bug if the gateway starts.
- `removal-on-gateway-ends-removals-for-good` lets the gateway's `remove` fail, if the tree then stays. That `remove` now always fails, which left no verdict. The verdict on the farm's is the same, and 0.7.0 still shows it. The last reader found it **weaker about the gateway,** whose refusal `remove-is-refused-on-gateway` shows as an open bug.
- With [the refusal of watchdogs that reset nothing](bugs/watchdog-that-cannot-reset-is-proof.md), the mock watchdog answers the request for its abilities, as every real one does. No check has changed, so its scripts are as strict as before.
- `watchdog-that-cannot-reset-is-proof` gave IPMI's device an option that Linux's does not declare, and so missed that it was always refused. It keeps its cases, and has two more. A second model checked these last two, and found that both cases only add demands.

### [A snapshot that counts nothing](bugs/snapshot-mount-counts-quota-in-memory.md)

`snapshot-mount-counts-quota-in-memory` waited until the snapshot's count had ended, which is the bug itself. It now also fails if that count moves at all in 10 s. Its limit on memory is the same.
A second model found that the old one could only time out on a right program. The new one is stricter, and shows the bug on 0.7.0, which grows from 84 to 301 MiB.
The last reader found it as strict, with one gap. It does not assert that the snapshot has an unfinished count, so it passes unseen if the count ends just before the snapshot.

### [Runs of pages](runs-of-pages.md), and a task's counts

- `task-counts-rise` also counts a crowded tile's lock requests.
- The search of `coherence::checks` now gives up a lock that was granted at once if its request is dropped unpolled, as a node does. It has three more programs, and its windows go through `try_window`.
- `a_page_belongs_to_the_nearest_fault_at_or_before_it` is new, and failed with one seed while its kernels dropped pages at random. It names the owner of each page, so they now keep them. The story of a crowd with a crash still drops them.

A second model checked these three. It found the search as strict as before: a node's `acquire` makes its holder before the first poll, so the old model leaked one that a node does not.
It ran the story again with pages dropped. Seed 17 fails only where it names the pages' owners, since the first painter ends with its neighbour's too. That costs time, and nothing promises otherwise, so the story was wrong. It did not trace which fault began that.

It then had `task-counts-rise` [measure its windows in tasks](counting-a-tasks-events.md#windows-of-tasks), 80 each, in place of 4 s at 20 tasks a second. `bench render --in-turn` no longer skips a task that is 10 s late, so the test judges no speed. Its load, seed, figures and margins have not changed.
The last reader found it as strict about counts, which are its subject. **It is weaker about time:** a skipped task used to fail it.

### [The eager follower's rest](bugs/eager-follower-collapses-a-logs-appends.md)

These are by the second model that attacked it. The last reader agrees with both.

- The eager follower's story passed with the rest taken out: it made 283 to 545 reads, and allowed 600. It now allows 300, and makes 25 to 115. Another model checked this: only the limit is tighter, the story passes, and with the rest set to nothing it fails at 545 reads.
- `whatever_fails_no_reader_misses_an_append_or_sees_what_the_log_never_has` only had its functions split, and is as strict as before.

### [A starved head of a queue](bugs/starved-head-hides-long-queue.md)

`short_waits_make_a_long_queue_for_their_inode_but_no_jam` demanded that a queue be forgotten within 2 s, which was the bug. It now demands that within 4 s, and a new test that it is remembered for nearly 3.
The last reader found **its limit looser,** as the fix needs. With the new test, that time now has a bound on both sides.
A second model, as a tester, agrees: the old assertion rules out any fix, and the other assertions are unchanged.

### The rig

| Change | The last reader's verdict |
|---|---|
| The runner ends its builds before any test, and runs the scripts that pin pages, and then those of open bugs, after the rest | Every test still runs, with the same limits. They meet less load from outside themselves |
| The guests' kernels, Samba and NFS-Ganesha are fetched in named versions | No check has changed |
| The simulator's farm counts a join that meets a replaced store as a refusal, as it does a disk that went back | As strict. Only a disk that is shown to be an old copy gives that error |
| The test of layers lists `succession`. `mounts/farm.rs` and `hot::tails::checks` pass one new argument each | No check has changed |

The other changed files only gain tests or cases: `real/{scans, upgrades}.rs`, `inspect/tests.rs`, the lock's model, the runner's own tests, and the simulator's `late_replies`, `quotas`, `tails` and `tiles`.

`outage-shows-zeros-past-the-end` took any zeros for its bug, and so failed for [another, which is open](bugs/follower-gets-zeros-for-lines.md). It now fails only for zeros that run to the end of their page, and still showed those on 0.7.0, in one of four runs.
Its load, outages and time are unchanged. The other bug's script fails for any zeros, under the same load at a quicker pace.

A second model, by reading only: the load, timing and limits are unchanged, and the narrowing is fair, but **the script is less strict.** It misses its own bug if the log's next page follows the zeros in the same call, or if the kernel has a true size again before the reader looks.
No zeros that end elsewhere than at a page's end are guarded now under this load, since the other script is expected to fail and has no outage. And one run in four on 0.7.0 is a weak guard, where 4 of 11 outages first showed the bug.
The other bug can still trip it, though rarely: no size is whole pages, but its zeros reach a page's end when an append crosses that, and the call stops there if an outage fails the next page.
