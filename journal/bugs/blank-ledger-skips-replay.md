+++
status = "fixed"
+++

# A blank record in the ledger skipped a replay

## How it showed

A node's record in the ledger was zeroed, and the node was killed. Its 50 fsynced files were gone, and nothing was logged.

## The cause

A fencing ended as soon as the ledger called the slot free, and a blank sector says that. So does the record from before a lost write. The sweep at the
start of an era chose its journals in the same way. The slot's next node then wrote over the journal.

## The fix

A dead member's lease is always waited out, and its journal is always replayed. A free record only spares it the fence agent, [if its journal is idle too](blank-record-spares-fence-agent.md). The one exception has
a second witness: a member that told a master that it had left cleanly, and was marked dead only because shards were moving.

A sweep also reads every journal's header, and replays those that say that they are in use.

## The test

`a_dead_member_is_replayed_though_its_record_is_blank` and `a_new_era_replays_a_journal_that_is_in_use_though_its_record_is_blank` in
`crates/cluster/tests/processes/damage.rs`, and `tests/bugs/lost/blank-ledger-skips-replay.py`.

## The cost

By reading, a fencing takes up to 2 s more if its member died before it had claimed its slot, or if an earlier survivor had just finished the same
fencing. A sweep reads one more sector for each slot.

## Attempts to break it

Both Rust tests fail with their cure taken out. By reading, a needless replay cannot reach a slot's next member: a dead member keeps its slot until its own survivor reports that it is done,
and a sweep ends before any slot is given out.
