# needs: kind=waits cores=2 seconds=8
"""The store's own disk cannot read one block of the ledger, which has the records of slots that were never used. Then a node crashes.
Its recovery fails for ever, and its files give EIO. Right: those records count as damaged, and the recovery goes on."""
from bad_block import *
run(lambda: not is_readable_after_crash_with_bad_block((64 << 10) + 96 * 512), "--size", "1G")
