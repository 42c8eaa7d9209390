# needs: kind=busy cores=3 seconds=12
"""A punch covers the second half of one page, all of the next, and half of a third. Four processes, two for each edge, wait for its zeros with `pread`.
Each then makes its mapping writable with `mprotect`, and stores to the punched part. The kernel zeroes the store again, and `msync` and `fsync` succeed.
Right: every such store is kept (P2, P275). With CONTROL=1 the mappings are always writable, so the processes are detained."""
from edge_stores import *

run(wipes_a_store_in_silence, "--size", "1G")
