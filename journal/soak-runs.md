+++
topic = "proof"
+++

# The soak runs

## At a2169451

The guided release build, from fresh seeds, after the last change of code. The soak had eight cores and the races four, on a machine whose load reached 210.
No run lost synced data, read old data or left an unclean volume.

| What | Minutes | Runs | Faults | Calls | Failed |
|---|---|---|---|---|---|
| `audit soak`, with 3, 4 or 8 nodes | 31 | 9 | 116 | 22.8 million | **1** |
| `audit races` | 10 | 5,274 | 0 | 1.5 million | **1** |

**In the failed soak** (`any`, seed 3082069062, 4 nodes, `bounce`) a read waited 4.09 s, 22 s after a master's link had begun to drop large packets. That fits [a known bug](bugs/poor-links-are-not-graded.md), and was not traced.

**In the failed race** (seed 3557163497, `defer`) a zeroing gave `EBUSY`. It looks like [the punch's](bugs/punch-beside-faults-gives-ebusy.md), and was not traced either.

## At 48a6c50f

The `quick` build ran on three cores, which other tests used too, from fresh seeds.

No run lost synced data, read old data or left an unclean volume.

| What | Commit | Minutes | Runs | Faults | Failed |
|---|---|---|---|---|---|
| `audit soak`, with 3 or 4 nodes | 48a6c50f | 11 | 3 | 34 | **1** |
| The same | 89826fdd | 8 | 2 | 27 | **1** |
| `audit races` | 48a6c50f | 10 | 2,710 | 0 | **1** |
| The same | 36bfd698 | 5 | 1,033 | 0 | 0 |

That is less than the half hour of soak that was wanted, and no cluster had 8 nodes.

**The first soak's failure** (`any`, seed 2126684944, 4 nodes, `defer`) came with an overload that was our own mistake: four more clusters of 8 nodes were started on the same cores.
The audit's own probe took 3 s to wake and 25 s to sync, and the farm fell from 3,000 calls a second to under 100, until half a minute after the fault had healed.
A node that was 80 ms late was fenced twice, seven calls of its mappers took 62 to 65 s, and one fault on another node took 36 s. Those calls were not traced. One repeat of the seed without those clusters passed, and others waited 3.7 s for that fault.

**The second** (`any`, seed 1450030635, 4 nodes, `bounce`) is [the hung daemon's late proof](bugs/hung-daemon-delays-proof.md) again. The proof came 0.2 s after the threads ran again, and others waited 12 s.

**In the failed race** a punch gave `EBUSY` beside a `copy_file_range` from that page on the same node (seed 1224400605).
That is [a known bug](bugs/punch-beside-faults-gives-ebusy.md), of which the judge excuses only the faults. It is no regression: 0.6.0 failed 21 of 40 repeats of that seed.

## At ed48f36f

An independent tester ran release builds on eight cores of an overloaded machine, from fresh seeds. No run lost synced data, read old data or left an unclean volume.

| What | Commit | Minutes | Runs | Faults | Failed |
|---|---|---|---|---|---|
| `audit soak`, with 3, 4 or 8 nodes | A slightly earlier one, which was not recorded | 10 | 3 | 39 | 0 |
| The same | ed48f36f | About 29, on two clusters | 9 | 127 | **1** |
| `audit races` | ed48f36f | 10 | 4,424 | 0 | **4** |

The soak's failure (`any`, seed 1418761502, 3 nodes) is a regression: [a hung daemon delays the proof](bugs/hung-daemon-delays-proof.md), and others waited 13.5 s.
In all four races [a sync gave `EIO` beside a punch or a zeroing](bugs/races-fail-msync.md), as it did before the latest fixes.

**The Debian package** was unpacked outside the checkout, and not installed. The main job ran twice from it on four nodes, with every answer right, and `fsck` was clean.
The second run offered 100 tasks a second, which was more than the busy cores carried, so it missed 28 tasks.

**Upgrades from 0.5.0** (1b0ceb9c) followed [the runbook](../docs/upkeep.md#while-the-farm-works), with signals and the mount helpers in place of systemd.
The tester's own load had synced appends, renames, mapped stores and locked counters on four nodes, and was read back through each node and after a restart.

| Farm | Steps | Result |
|---|---|---|
| `up`, own load | The upgrade, with the main job in the mixed farm and after `raise-level` | No error, and nothing wrong. No round of the load took 0.5 s |
| The same | Back to 0.5.0 from halfway, and forward again | No error, and nothing wrong |
| The same | An old and a new node killed halfway, and one after `raise-level` | Nothing wrong. Syncs of the three mapped files failed on the restarted nodes, [as documented](../docs/semantics.md#after-a-crash) |
| The same | A clean folder of 0.5.0, and one whose processes were all killed under load, opened by `up` | Both whole, and at level 15. After the crash, the same failed syncs |
| With a fence agent, under [the recorder](../tests/promise-check/README.md) | The upgrade; and again with kills, cuts and power cuts between its steps | No violation in 389,000 calls |

The recorder left out `ring,punch,fionread,pinned,directory,program`. On the earlier build it also met two known bugs after faults: [a needless kill](bugs/crash-kills-other-nodes-mappers.md) and [a false alarm](bugs/dead-mapper-fails-others-sync.md).

Not run: 96 nodes, Ceph, a SAN, the RPM, and the upgrade that stops a farm of separate machines.

## At f5e8b610

Two clusters of 3, 4 or 8 nodes ran for 14 minutes each, on an overloaded machine. **That is under half of the hour that was wanted.** Seven runs ended, with 82 faults and 8.9 million calls, and **two failed**.
All 14 violations, of seeds 2366134682 and 2128863039, are reads through a mapping or `sendfile` on a frozen machine, within 30 ms of its waking: [the limit of having no fence agent](bugs/no-fence-agent.md).

On 96 nodes, `any` ran for three minutes instead of ten (seed 674583010), with 11 faults and 6.8 million calls. Nothing was lost or stale, but **it failed**: a node that was cut off [cost another 11.3 s](bugs/failure-costs-over-ten-seconds.md).

Ten minutes of `audit races` ran 6,489 races, and **five failed**. In four, `msync` gave `EIO`. The one that we read was beside a zeroing, [as known](bugs/punch-beside-faults-gives-ebusy.md).
In the fifth (seed 4072651234) a zeroing beside another node's truncate gave [`EBUSY`](bugs/zeroing-beside-truncate-gives-ebusy.md), which is new in this release.

A volume that 77438c8 had filled with 1,547 files opened under the program from the Debian package, outside the checkout. Contents, modes, owners and times were the same. The main job then ran on it with every answer right, and `fsck` was clean.

With the machine's load near 500, `clients_work_on_while_others_are_killed_paused_and_cut_off` failed once, on [a wait of 12.7 s](bugs/failure-costs-over-ten-seconds.md). That was not traced.

The last whole run of the suite, at 84e8f1bc, passed 716 of 718. Neither test was changed.

- `guest/sharing/6.12` met [a page that was missed by its catch](bugs/old-kernels-miss-a-page.md), as the node's log says.
- In `long-outage-costs-only-the-wait`, reads of the cached file waited out the outage, though no node had emptied its cache. Four copies beside the suite failed too. Afterwards, side by side, 3afcd8d6 failed twice and this build passed twice.
  So the cause is older, and it is not traced. Killing the store before the first read ends gives the same output. So, presumably, would the machine's own reclaim of idle pages.

## At c03de01

An hour in all, with a release build and fresh seeds. **Three of 16 runs failed.** No run lost synced data or left an unclean volume.

| What | Minutes | Runs | Faults | Calls | Failed |
|---|---|---|---|---|---|
| `soak` with 3, 4 or 8 nodes, on four cores of a busy machine | 47 | 15 | 192 | 19 million | **2** |
| `any` for 600 s with 96 nodes, on 32 cores | 13 | 1 | 12 | 13 million | **1** |

| Seed | What was seen | Open bug |
|---|---|---|
| 1582926143 | One stale load from a mapping, just as a frozen machine woke | [A frozen machine shows old pages](bugs/frozen-machine-stale-mapping.md) |
| 1819845242 | 82 violations. The 17 that the timeline prints are all of such loads, within 4 ms of the waking. The judge files most under the fourth promise, since a write was missed and then seen | The same |
| 817691798 | Errors on healthy nodes for eleven minutes, slow recoveries, and a healthy node fenced | [A saturated farm stays jammed](bugs/crowded-farm-stays-jammed.md) |

## At 18e4d50

Six machines each ran the soak for about 21 minutes, with a debug build and 3 to 8 nodes. **Of 42 runs with 557 faults, one failed.** None lost data or showed old data.

In `any` with seed 2302862438, under `bounce` on 4 nodes, a master's packets were delayed by 80 ms. It was not replaced in the 27 s that this lasted, and calls waited up to 5.1 s
throughout. A round trip of 70 ms should make a link bad. Why this one did not is not traced.

That commit had no run of an hour, and none on 96 nodes.

## Up to 5e50f21

**No soak of these commits was clean, and none lasted an hour.** No run lost synced data, read stale data or left an unclean volume.
These were development builds, on machines of 8 cores with whole clusters on each, and with fresh seeds unless a row says otherwise.

| Commit | What | Runs | Faults | Failed |
|---|---|---|---|---|
| 5c44e67 | `soak --minutes 12`, on 6 machines | 24 | about 360 | **2** |
| 5c44e67 | `short` | 4 | 18 | **1** |
| 6de2d30, with a line of tracing | `any` with seed 684605937 again, beside two other clusters | 14 | 70 | **8** |
| 6de2d30, with a line of tracing | Long outages, alone and among kills and fences | 80 | about 600 | 0 |
| 74107e3 | `short`, on 6 machines | 30 | 123 | 0 |
| 74107e3 | `any` on 96 nodes and 32 cores, for 90 s | 1 | 7 | 0 |
| 5e50f21 | `soak --minutes 21`, on 10 machines | 70 | 948 | **3** |

In the last row, the longest wait on another node was 7.4 s for a failure, and 9.3 s for a hostile user. Two runs with 96 nodes on
8 cores took ten minutes just to prepare their files, and were stopped unjudged.

| Seed | What was seen | State |
|---|---|---|
| 684605937, and `short` | A user's flood made others wait up to 13 s, and in four runs got its node fenced. The judge then also reported the locks and unsynced stores that the fenced node lost. | [Fixed](a-short-queue-in-the-kernel.md) in 74107e3 |
| 4035115661 | Two stalls of the store overlapped, and the audit could not inject the second. | The audit was [mended](changes-to-tests.md#after-the-review) |
| 684605937 | Two calls on one node took 37.9 and 36.2 s, and ended just as the masters came back. Both publish a file from the shared directory. | [Fixed](outages-and-jams.md), as far as the simulator shows. The guess was a rename that got one directory's kernel lock after 25 s, and then queued for the other behind a young call. The last resort for that case logged nothing. In 250 more outages the longest call took 27.2 s. |
| 1867489747, 4089016609 | A truncate on a node that was cut off gave `EBUSY` after the node had rejoined. | [A truncate can no longer give `EBUSY`](notice-of-a-truncate.md). These seeds were not run again. |
| 669491699 | An `fsync` gave `EIO` 4.7 s after its node had rejoined. | Taken to be a true [report of a loss](what-a-sync-answers-for.md#a-late-report). The judge now allows exactly those. The record was not kept, so this one call is not proved. |

## Up to 9d15bf5

Run by someone who wrote none of the file system, on separate machines of 8 cores (Linux 7.3), each with one to three whole
clusters. Builds had no link-time optimisation. Seeds were fresh, except where a row says otherwise. From 13ba9b8 on, the audit
[excuses less](changes-to-tests.md#the-audits-own-changes-from-470b464) and has three more faults, so earlier seeds need the earlier audit.
The last column is the longest wait on another node during a single failure, including what that call would have waited anyway.

| Commit | What | Runs | Faults | Million calls | Failed | Wait, s |
|---|---|---|---|---|---|---|
| 54da856 | `soak --minutes 58` | 17 | 317 | 39 | 0 | 7.6 |
| 54da856 | The same with `--nodes 8,32,96` | 16 | 266 | 55 | **2** | 6.9; 18.0 with 96 |
| 54da856 | The stricter audit, on the faults that it changed or added | 6 | 82 | 12 | 0 | 9.7 |
| cc8efb1 | `soak --minutes 60 --clusters 2` | 36 | 672 | 54 | **10** | 8.0 |
| cc8efb1 | `calm` seed 2794558056, then `soak --minutes 54 --nodes 96` | 13 | 125 | 40 | **1** | 19.5 |
| cc8efb1 | The two failed seeds of 54da856, with their audit; `hot-directory` | 3 | 13 | 10 | 0 | 12.4 |
| 045c768 | Mostly kills, for loose inodes | 6 | 126 | 11 | **1** | 6.0 |
| f6364fd | Six failed seeds again; long outages; `overlapping` | 11 | 238 | 21 | **1** | 6.5 |
| 7c17cbc | `soak --minutes 19 --clusters 2` on 2 machines | 24 | 455 | 32 | 0 | 7.5 |
| 7c17cbc | Seeds 2117848746, 672601009 and 2369480204; a short soak; `old-disks`, `upkeep`, `exhaustion`, `outages`, `clocks`, `lock-faults`, `short`, overlapping kills; `memory` under both policies; `lock-races` for 10 minutes | 19 | 198 | 19 | 0 | 7.8 |
| 7c17cbc | 96 nodes: kills three times, `upkeep`, `hot-directory` for 20 s, seeds 2794558056 and 1050396809 | 7 | 50 | 20 | **1** | 13.6 |
| 9d15bf5 | `any`, `overlapping`, `short`, and hangs, freezes and cuts | 11 | 150 | 13 | 0 | 7.5 |
| 9d15bf5 | 96 nodes: seed 1050396809; hangs, freezes, kills and cuts | 2 | 10 | 7 | **1** | 14.4 |

`lock-races` did 25,446 requests a second, with no conflict or failure. No run lost or doubled data, read anything stale, had a
conflicting grant or left an unclean volume. With 96 nodes on 8 cores, calls waited up to 12 s with no fault.

### Open

The deadlines have been [redone](one-deadline.md) since.
Both are seed 1050396809 (`any --nodes 96`, `defer`), which failed all three times that it was run, each time differently.

| Commit | What was seen | Guess |
|---|---|---|
| 9d15bf5, beside another small cluster | **Promise 3.** Nine page faults on the counter that all nodes share took 30.1 to 34.5 s, and raised `SIGBUS`. They began up to 9 s before all masters were away for 12 s | One node logged that a call was out of time at 26 s, and its fault ended 8 s later. The kernel may ask again for a page that failed, and that request may get a new deadline |
| 7c17cbc and 9d15bf5 | While the volume was being filled, which took 100 s, reads of the page that all nodes store to waited 26 s. Then 209 and 795 calls got `EIO` or `SIGBUS`. The earlier audit excused this | Overload, and a node fails all its waiting calls when one is out of time |

### Fixed

| Seeds | What was seen | Fix |
|---|---|---|
| 54da856, 96 nodes, `bounce`: 1063097095, 3641048469 | **Promise 3.** Calls that began before a long outage took up to 32.4 s | 3b7c697; both then passed |
| cc8efb1: 2369480204 | **Promise 3.** Three waiters for an `fcntl` lock that nobody held, already queued when all masters died, waited 36.7 s | 9c45da1; it then passed twice |
| cc8efb1: the same, and 340983294, 3828704852, 3603477087, 1329663417, 672601009, 4174013781, 4053783918, 2112832196, 1157129760. 045c768: 2769725528 | A truncate that waited through a failure gave `EBUSY`, on a healthy node too. It gave up its notice after 2.5 s. The earlier audit excused this | 9c45da1, 33ace5d. Seven of the seeds were run again and passed, and no later run had it |
| f6364fd: 2117848746 | **Promise 3.** A page fault took 31.2 s on a node that hung and was fenced: the supervisor's 20 s ignored the 11 that it had waited. The node also stayed out for 19 s after it woke | 9548d18; it then passed. The 19 s were [mended later](errors-that-outlasted-their-cause.md) |
| cc8efb1: 1050396809 | A healthy node was fenced for keeping a host lock, while another was cut off from the store | 9d15bf5, by reading. The seed fenced nobody wrongly with that fix, but nor did it on 7c17cbc without it |

**What this does not show.** The only hour with 500 faults, on cc8efb1, was not clean. 7c17cbc had 703 faults, but in 22 minutes on seven machines; 9d15bf5,
which differs by one line, had 7 minutes. `lock-races` did not have its 30 minutes on these commits. A seed fixes the faults and not the timing,
so one that passes again is weak evidence.

## Up to 0356c1c

Run by someone who wrote none of the file system, on separate machines of 8 cores (Linux 7.3), each with one whole cluster.
Builds had no link-time optimisation. Seeds were fresh, except where a row says otherwise. From af1400b on, the audit
has six more faults and seven more probes ([../docs/promises.md](../crates/audit/README.md)). The last column is the longest
wait on another node during a single failure, including what that call would have waited anyway.

| Commit | What | Runs | Faults | Million calls | Failed | Wait, s |
|---|---|---|---|---|---|---|
| 470b464 | `audit soak --minutes 60` on 5 machines | 90 | 1,772 | 155 | 0 | 6.6 |
| 470b464 | `lock-races`; `hot-directory` and `memory` under both policies; `any --faults fill-volume --nodes 8 --seconds 120` six times, three with the once-failing seeds below | 11 | 49 | 18 | 0 | 0.5 |
| af1400b | `soak --minutes 12` on 2 machines; `upkeep`, `short`, `exhaustion`, freezes and cuts; once 96 nodes | 17 | 213 | 24 | **5** | **14.2** |
| 1cd0649 | `soak --minutes 28` on 3 machines | 26 | 495 | 55 | 0 | 9.0 |
| 1cd0649 | Every other scenario under both policies, but `hot-directory`; hangs (seed 1) and fills | 28 | 168 | 24 | 0 | 9.1 |
| 1cd0649 | `--nodes 96`, under both policies: `hot-directory`, `any`, `overlapping`, `upkeep`, `kills`, freezes and hangs. One run was of 42e923b, the same program | 17 | 123 | 46 | **7** | 12.5 |
| 1cd0649 | `calm --nodes 96`, and seed 3224202396 again, with an audit that printed what a bad read had returned | 6 | 5 | 13 | **1** | 8.7 |
| 0356c1c | `--nodes 96`: five failed seeds, each on the machine where it had failed; `calm` under `bounce` 7 times; `long-masters-outage` 4 times | 16 | 37 | 48 | 0 | 11.3 |
| 0356c1c | `short`; `soak --minutes 7` on 2 machines | 9 | 114 | 15 | 0 | 7.5 |

`lock-races` did 25,263 requests a second for 30 minutes at 470b464, and 25,255 at 1cd0649, with no conflict or failure;
under `bounce` it ran for 5 minutes. No run had a conflicting grant, a fence that no fault excused, or an unclean volume.

The waits over 10 s with 96 nodes had the whole farm on 8 cores. They are under `bounce`, where only the four promises
apply, except 11.6 s under `defer` in a run whose calls waited up to 6.6 s with no fault.

| Seeds | What was seen | Fix |
|---|---|---|
| af1400b: 784475340, 3245809843, 352382564, 1372010412, 76065179 | **Promise 2.** A mapping showed zeros where another node had grown the file within its last page. Ten lines of script then **lost an `msync`ed store** 40 times in 40 | e100f31; then 0 in 40 |
| af1400b: 784475340. Also `any --faults hang-daemon --seconds 50 --seed 1` at 470b464, on the development machine | A hung node was fenced, rejoined 50 ms later still hung, and had to be fenced again: waits of 11.1 to 14.6 s | a24d59f |
| 1cd0649, 96 nodes, `bounce`: 2106511784, 1758627963, 3224202396, 1655692896, 880404381, 459788249, 1801849493 | **Promise 2.** `pread` met the end of a log before the size that `fstat` had just shown. It needed no fault, but came in 7 of 9 runs on two machines and in none of 4 on three others | 0356c1c; then in none of 7 on those two |
| 1cd0649, 96 nodes, `defer`: 3452793729 | **Promise 3.** With all masters away, `ftruncate` took 30.002 s | 0356c1c |

**What this does not show.** The clean hour was on 470b464, with the older audit, which could not see the first two of
these bugs. The last code, 0356c1c, has had 11 minutes on seven machines, and not every scenario. The call of 35 s in
[bugs-found-by-the-audit.md](bugs-found-by-the-audit.md) did not come up here, and had not been fixed yet.

## Up to 79a56b0

Run on separate machines of 8 cores, each with one to three whole clusters of its own. Seeds were fresh, and
no failed seed was run again. Builds after da14009 were made without link-time optimisation, to save time.

| Commit | What | Runs | Faults | Failed |
|---|---|---|---|---|
| fb7f12c | `audit soak`, 60 minutes, 9 clusters of 3, 4 or 8 nodes, both policies; 119 million calls | 162 | 3,026 | **20** |
| About 7378cca | 16 minutes of soak on 4 clusters, and 8 minutes of cuts on 6 | 26 | 574 | 1 |
| 8ae6fa1 | Every scenario but `lock-races`, and 6 minutes of `fill-volume` on 3 nodes under each policy | 33 | 319 | 0 |
| 2d92621 | The same without `hot-directory`, `memory` and those fills, under the stricter audit of 7e473f5; a short soak | 31 | 362 | 0 |
| 79a56b0 | Every scenario but `lock-races`, under both policies (`lock-faults` only under `defer`); `fill-volume` on 3 nodes | 32 | 297 | 0 |
| 79a56b0 | `any --faults fill-volume --nodes 8 --seconds 120`, six times under `defer` and once under `bounce` | 7 | 14 | **3** |

So that hour was not clean. The hour's audit also had the
four blind spots of `planting-bugs-for-the-audit.md`. No run had a conflicting grant or an unclean volume.

### Left open then: a full volume, with 8 nodes, under `defer`

The causes were guesses at the time. After 9180344 and f1c1aca, the three seeds of 79a56b0 passed; 3101244359 was not run again.

| Commit, seed | What was seen | Guess |
|---|---|---|
| 79a56b0, 1612953143 | A call waited 53.1 s. **Promise 3.** | Several requests of one system call each wait behind searches for room |
| 79a56b0, 786216965 | A call waited 37.5 s. **Promise 3.** The filler ended in some error other than `ENOSPC` | The same |
| The same run | The replacement of a file failed with `EIO`, and its own node then read the old file when the new one was already due. **Promise 2.** | The rename took effect, and the kernel, told that it had failed, kept the old name |
| 79a56b0, 705644453 | 15 s after the filler was deleted, `msync` still gave `ENOSPC` and the stores were gone; 30 violations, of which only the first was read. That one had not been confirmed | Space comes back too slowly, or a failed search is remembered too long |
| fb7f12c, 3101244359 (`any`) | Deleting the filler gave `EIO` after 30 ms, so the volume stayed full; a call waited 30.6 s | After one call times out, a node gives all its calls only 20 ms for a while |

### Fixed

| Seeds, at fb7f12c unless marked | What was seen | Cause | Fix |
|---|---|---|---|
| 3740364471, 1139657058, 2314272539, 3072206807 | **`msync` succeeded, and the stores were lost**, on a full volume | A host's refusal of mapped pages was kept for the inode and told once, so another process's sync on that node took it | 79a56b0 |
| 98566213, 2595636350 | A node without a lease showed old pages in mappings and `sendfile` | A lost wake: see below | 823160c |
| 2747677231, 2755005019 | A fenced node never rejoined, and its calls hung | The same | 823160c |
| 2128903633, 1163854793 | Calls were held for 35 to 38 s | The same | 823160c |
| 2090897657, at about 7378cca | `stat` gave an older size than another node had seen | The kernel notes its own `ftruncate` only when the caller next runs, and a demote to shared left its attributes alone | 3b2ba6e |
| 2354297665 | `ESTALE` from a file that was freed while its reader was fenced | A cached read asks for attributes first, which did not check the handle | 79a56b0 |
| 3312530512, 1513024238 | A full volume got a healthy node fenced, under `defer` too | Taken to be the search for room made for each page. It did not recur in 43 later fills | 37fbd23, cf65a22 |
| 942671163, 3113514771, 4092858283, 864906801, 1984501011, 1477492347 | Under `bounce` on 8 nodes, waits of 14 to 27 s, and in the last three 30 to 36 s | Taken to be the slow state of `bounce-against-defer.md`. The six later runs of `any` and `overlapping` of that kind passed | 0868266, 4feaf87 |

The tests of 823160c, 3b2ba6e and 79a56b0 were each seen to fail without the fix. By reading, names have
the window that 3b2ba6e closed for attributes: a cached name outlives its own node's `unlink` until the caller
runs. No run has shown it.

**The lost wake.** The first stale mapping had been cached through the supervisor's first purge, and went
within 3 ms of the second. The guesses were a missing row on the board, an unanswered read, a page lock in the
kernel and a stuck thread pool; all were wrong. What the second purge had was a message from the daemon, which
polls the supervisor's main future for another reason. `when_woken` left no waker registered if a poll fell
between the two steps of a wake from another thread. The later failures were matched to it by their logs: the
supervisor is silent, or its 20 s timer fires at the very moment of the daemon's next message.

Before the fix, a build that logged each purge ran `cut-node-one-way` and `cut-node-from-store` under `bounce`.
Of 11 runs that were read, 3 hung (1598789302, 1231890359, 2084279453). In one more (3449795034) a wait took 11.4 s, 8 of
them for the fencing. After the fix, 6 runs of twice the length passed.
