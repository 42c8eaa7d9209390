+++
topic = "proof"
+++

# The simulator: how it judges, and what it has run

## Judging a crash

A model that takes one call at a time knows every answer, until a node crashes and may or may not lose
its last changes. Three ways to allow for that were reasoned about, and only the last was built.

- Sync after every call. Nothing would be lost, and nothing tested.
- Accept any prefix of the dead node's calls. That is stricter than the promise, and false of data,
  which is written in place ahead of its commit.
- Keep, for each name, size, attribute and page, the values that it has had since it was last synced or
  seen by another node. After a crash, read the whole tree, and accept only those. That is the promise
  itself, and is about a hundred lines (`files/model/fact.rs`).

A call that is waiting on a survivor while the dead node's changes are undone has no known starting
state. The model gives up on just what that call touches, apart from checking that no foreign bytes show.

One call at a time cannot find races within an inode, so crowds run beside the model, with checks that
hold in any order. Searching their histories for a linearisation was considered; unique values and exact
counters say the same for these workloads, and name the line or the counter that is wrong.

## Can the checks fail?

The first hundred lock seeds all passed, which was suspicious. So bugs were planted, one at a time. A
run stopped after three failures, with those under way left to end.

| Planted | Caught by | Failed, of seeds run |
|---|---|---|
| The last holder leaves without acting on a pending demote | A healthy node fenced; requests timing out with no fault | 8 of 8 |
| A grant that crosses a cancel is dropped | A healthy node fenced | 8 of 8 |
| A dead node's locks are freed before its replay | Conflicting grant | 6 of 9 |
| A rebuild does not wait for the dead | Conflicting grant | 3 of 22 |
| The ledger's check for a forked view is skipped | **Missed at first**; then a replay under a live owner | 0 of 40, then 3 of 100 |
| Only half of the lease is waited out | **Missed at first**; then the same | 0 of 100, then 3 of 15 |
| Forced writes are not forced | Checksums, fsck, a lost inode | 5 of 8 |
| Names and attributes are not recalled | The model; a stale name | 6 of 6 |
| The journal does not forget blocks that are handed on | The model; checksums | 4 of 10 |
| A host ignores its receipts | An append done twice | 1 of 60 |

Both misses showed a world that was too kind. A fork needs the view store to go back and be written
to before any master that remembers has mended it, which random faults hardly ever arranged; `ForkView`
now does. And a fenced node that could reach the disk learnt of it within half a second, and gave its
lease up by itself, so the wait never mattered; the disk's refusals may now take 4 s to arrive.

## Runs

| Commit | What | Result |
|---|---|---|
| 340c873 | `locks`, from seed 0, stopped to free the machine | 1,909 seeds passed, none failed. The totals were not printed. A hundred earlier seeds averaged 185,000 requests answered by a master, which would make this about 350 million. |
| fb7f12c | `locks` 0..4000 | 567,932,600 requests answered by a master, 41,634 faults. One failure, seed 1186, after a hang. It passes after 7788c09, which mends how a hung node was excused. |
| fb7f12c | `files` 0..20000 | 159 million calls, 130,805 faults. 14 failures: 3 after a hang (7788c09), 2 other bugs (9588, 16947), and 9 false alarms (5107dda). |
| Between 37fbd23 and 7378cca | `files` 20000..85000 | 5 failures: 3 more of those false alarms, one bug (43919), and an endless wait in the first form of 5107dda. |
| 8ae6fa1 | `locks` 100000..104400 | 608,400,312 requests. One false alarm, seed 102340 (9702556). |
| 2d92621 | `files` 100000..110000 | None failed. |
| 79a56b0 | `locks` 110000..114000 | None failed. 494,404,848 requests granted and 43,574,486 refused by a master; 41,809 faults. |
| 79a56b0 | `files` 110000..122000 | None failed. 95,694,971 calls, 77,552 faults. |

Requests that reach a master are counted from outside, as grants plus refusals that name a holder.
Requests that end as cancelled are left out, so the count is a lower bound. Those answered from the
node's cache are counted apart, and are about 8% of all.

## Seen, and left at the time

Both have since been mended, by [less patience](shortening-the-stall.md) and by [notice of a truncate](notice-of-a-truncate.md).

- A holder that hangs while still sending heartbeats costs its waiters about 14 s: 12 s of patience and
  then the fencing. That is within the 30 s, and over the 10 s that a crash may cost. No other lone failure
  of a node or master made a call on another node take 10 s, in the 300 seeds in which that was measured.
- Shortening a hot file fails with `EBUSY` if the same node has stores to it that are not written back.
  It is documented, and the workloads here meet it about twice a seed. The real mount has since learnt to avoid it
  ([a-lock-for-each-page.md](a-lock-for-each-page.md)); the stand-in kernel gives no notice, and so still tests the way out.
