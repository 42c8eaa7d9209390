+++
status = "fixed"
+++

# A blank record in the ledger spared a machine the fence agent

## How it showed

A dead node's record in the ledger read as zeros. Its locks moved although the fence agent had not been run, so a machine that was only frozen
could show old pages when it woke.

## The cause

Where the disk can fence, a free record was taken to mean that the member had never used its slot, or had left. A blank sector says the same.
The background is in [A blank record in the ledger skipped a replay](blank-ledger-skips-replay.md).

## The fix

If there is an agent and the record is free, the survivor asks the slot's journal too. A mount marks that as in use before it caches anything.
A new era does the same before it decides that no machine needs powering off.

## The test

`a_blank_record_does_not_spare_a_machine_whose_journal_is_in_use` and `nor_does_it_in_a_new_era`, in `crates/cluster/tests/processes/power.rs`. Both failed without the fix.

## The cost

By reading, one more sector is read for each slot, only on a farm with an agent and only when the ledger shows nothing in use.

## Attempts to break it

A reading found that a journal counted as in use only if its header was sound, so a slot whose record and header were both damaged still spared its machine.
Now [the header's copy](damaged-header-stops-replay.md) is asked, and a journal that has lost both counts as in use. A new era then waits for a repair, and says why.
`a_journal_is_in_use_unless_its_header_or_the_copy_says_otherwise` tests that.
