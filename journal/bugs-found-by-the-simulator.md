+++
topic = "proof"
+++

# Bugs found by the simulator

The file system was first run here, minutes after it first compiled. Seeds are not given where the
code has changed since, because they no longer deal the same cards. The regression tests are in
`crates/sim/tests/scripts`.

| What was seen | Cause | Fix | Test |
|---|---|---|---|
| A read or append on a hot file spun for 26 s and gave `EIO`, with no fault. 12 of 263 seeds, and 8 more ran out of real time. In 3 others a healthy node was fenced; those were not traced, and stopped with this fix. | A host works without a holder on its host lock, so the lock looked idle. When page locks had filled the lock cache, it was evicted as soon as it was granted, and the work was refused again and again. | Host locks are not evicted alone; they go with their inode's. | `a_host_keeps_its_lock_while_page_locks_fill_the_cache` |
| The same for a large write on a volume with small groups. 2 of 200 seeds. | The same for allocation groups: taking the second evicted the first. | Groups are not evicted either. A node keeps at most twelve anyway. | `a_write_that_needs_several_groups_keeps_them_in_a_full_cache` |
| A node never yielded again, on a nearly full volume. | A write larger than the room in the node's groups searched for room, found that same room, and tried again. | Found on real mounts in the same minutes, and fixed in a1bd3a6. | `allocator_reaps_orphan` fills volumes this way |
| `EBUSY` from a truncate on a node with no dirty page. | "Stuck on my own dirty pages" was guessed from the lock not having moved for 3 s, which is also what waiting for a fencing looks like. | Recalls are counted, and only one that is really stuck gives `EBUSY`. | `a_truncate_that_only_waits_for_a_fencing_is_not_busy` |
| `ENOSPC` from `chmod` of a hot file. 1 of 200 seeds. | The host needed a block for the receipt. | It falls back to the exclusive lock, which needs none. | `the_owner_of_a_hot_file_can_be_changed_on_a_full_volume` |
| `ENOSPC` from `fsync`, with nothing to write. 4 of 1,500 seeds. | A write that had timed out, and so had reported an error already, then failed at the host, and that was kept for the next sync. | Only stores to mappings leave their errors to a sync. | `a_write_that_timed_out_does_not_fail_the_next_sync` |
| `ENOSPC` from `unlink` on a full volume. Found by a script written on suspicion; 1,500 seeds had missed it. | In a hot directory an inode first notes which name is going. With a long name and inline data that takes a block, and those blocks used up the reserve that deleting depends on. | The note may not use the reserve. Without room for it, the node becomes the host and needs none. | `small_files_with_long_names_can_be_deleted_from_a_hot_directory` |
| With one node hung but still sending heartbeats, requests on other nodes timed out after 25 s, and the hung node was not fenced. 1 of 200 lock seeds. | Any long wait on a node excused all its late demotes. The hung node waited for an inode that its own victim held, so each excused the other. | A demote that has started is not excused by a wait for an inode or the rename lock, which no demote needs. A *holder* that hangs in such a cycle is still excused until the waits time out. | `a_hung_demote_is_not_excused_by_a_wait_for_its_own_victim`, in `crates/lock` |
| A seed failed, and then passed when replayed. | The member waited on `tokio::sync::watch`, which wakes its waiters in a random order. | `Notify` (ef65ce8). | `a_seed_replays_exactly` |

Only the last two came from the lock layer or the cluster. No run found a conflicting grant.

But for the search that never yielded and the seed that did not replay, each of these tests has been
seen to fail with its fix taken out, or before the fix was made.

## Found by the long runs

| What was seen | Cause | Fix | Test |
|---|---|---|---|
| A lookup of a name that was being replaced gave `ESTALE`. 1 of 20,000 seeds. | It queued to settle a link in doubt, and another node settled it and freed the inode first. | The call starts again (a907a59). | `a_lookup_does_not_fail_when_the_inode_that_it_would_settle_is_freed` |
| `ENOSPC` from `rmdir`. 1 of 20,000. | The reserve was used up, and a deletion did not wait for the reaper. | It waits, and tries once more (50e4385). | `a_deletion_waits_for_the_reserve_that_others_have_used_up`, written later: deletions alone never used the reserve up, but punched holes do. |
| A rejoining node ended with "all journal slots are taken". 1 of 65,000. | Its patience ran while no master could hear it, or free the slots of the dead. | The patience starts at admission (7378cca). | `a_node_that_restarts_in_a_full_farm_waits_for_the_masters` |

## Two about shrinking a hot file

Seeds 7384 and 7489 of `files`, just before `673d415`. A shrink failed with `EBUSY` whenever one of its node's recalls took a
second, even with no writable page, as on a node that was hung. It now asks the upper cache whether any page could be dirty.
And a shrink that was truly stuck noticed only after up to 2 s, while other nodes waited for the page; five in a row made one
wait 10.3 s. It now notices within 1.05 s. Enough of them in a row would still add up. The simulated kernel gives no notice of
a truncate, so it meets this far more often than a mount does.

**One seed still fails**, of 5,000 fresh ones at `62668c9`: `files` 20236. A hung node shrinks a file of which it has a page that
is writable but clean, and gets `EBUSY`. The check allows that only for a dirty page, and no daemon can tell the two apart. The
check has been left as it is. That seed passes now, but it no longer tells the same story. A real mount recalls such a page
[before the truncate](one-gate-for-sizes.md), which the stand-in kernel does not.

## Two that it missed

The audit found that a full volume could get a healthy node fenced. Each dirty mapped page of a demote
made its own search for room, which waits for the reaper. Random seeds map no files on a full volume,
because the model cannot tell which stores were refused. A script then reproduced it: 99 pages took 1.3
to 5.3 s, and 999 got the node fenced. The test is
`a_demote_whose_pages_find_no_room_does_not_get_its_node_fenced`, and the fix is in
[searching-a-full-volume.md](searching-a-full-volume.md).

Reading the code found that a hosted rename which timed out could land after its inode's lock had
moved, so that an unlink of the old name freed an inode that still had the new one (fixed in 17db031).
1,500 seeds with calls timed out at random had not found it: every workload waited for calm after an
interrupted call, to keep its own checks simple, and the race needs the next call within milliseconds.

The `Churn` scene was added, whose callers go straight on. It missed the bug too, in 400 seeds. Once
its callers also unlinked a name of the interrupted call, as a program that cleans up does, it found
the bug in 4 of 700 seeds on the code before the fix. What a workload does *after* an error matters
as much as the error.

## Mistakes in the simulator itself

Each failed a run that was right, or never ended.

- Two increments that were answered in one turn reached the checker in the wrong order. The check now
  runs in the node, at the instant of the store.
- A page whose recall was cut short by fencing stayed locked in the stand-in kernel for ever.
- The wait for the farm to settle never ended if a node had been killed half way through a clean leave,
  since nobody needs to replay such a node.
- One node's `statfs` was taken as proof that space had come back, though it counts others' late. Now
  every node's must, and fsck's counts too.
- Journals of 512 KiB are too small for a 64 KiB extended attribute, which is refused with `ENOSPC` and a
  log line. The simulator now uses 1 MiB or more, which is the least that `format` chooses by itself.
- The model refused `EBUSY` for shortening a hot file with dirty mapped pages, which `docs/semantics.md`
  allows. It now allows it in that case only.
