# needs: kind=busy cores=3 seconds=12
"""As `punch-zeroes-store-after-mprotect`, but the mappings lie before the punched range until its zeros are seen. Each process then lengthens
its own with `mremap`, stores, and shortens it again. Right: every such store is kept (P2, P275)."""
from edge_stores import *

run(lambda: wipes_a_store_in_silence("-DBY_MREMAP"), "--size", "1G")
