# needs: kind=waits cores=2 seconds=8
"""The store's own disk cannot read one unused block of a journal's second half. Then that journal's node crashes.
The replay fails for ever, and the node's files give EIO. Right: the other half stands in for that block."""
from bad_block import *
run(lambda: not is_readable_after_crash_with_bad_block(journal(slot_of("node-0") + 1) - 4096), "--size", "1G")
