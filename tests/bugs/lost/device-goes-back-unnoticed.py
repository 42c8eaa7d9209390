# needs: kind=waits cores=2 seconds=6
"""A shared device goes back by a moment, between two renewals of the leases, as when an array fails over to a replica with no pause.
The nodes check the device only when they renew, so a read gives old data in place of fsynced data. Right: the new data, or an error."""
from shared_device import *
save(M[0] + "/scene", b"old" * 9000); os.stat(M[1] + "/scene"); time.sleep(1)
copy = frozen(nodes, snapshot)
save(M[0] + "/scene", b"new" * 9000); os.stat(M[1] + "/scene")
frozen(nodes, lambda: revert(copy))
seen = attempt(lambda: open(M[1] + "/scene", "rb").read(3))
print(f"node-1 read {seen}, where b'new' was fsynced")
for node in nodes: node.kill()
time.sleep(1); verdict(seen == b"old")
