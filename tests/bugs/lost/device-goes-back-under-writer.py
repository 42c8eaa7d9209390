# needs: kind=waits cores=2 seconds=6
"""A node syncs a file, and the shared device goes back to just before that, while the node still has the lock and before its next renewal. Another node then reads old data.
Right: the new data, or an error."""
from shared_device import *
save(M[0] + "/scene", b"old" * 9000); os.stat(M[1] + "/scene"); time.sleep(1)
file = os.open(M[0] + "/scene", os.O_WRONLY); os.pwrite(file, b"old", 0), os.fsync(file)   # so that it has the lock
copy = frozen(nodes, snapshot)
os.pwrite(file, b"new", 0), os.fsync(file)
frozen(nodes, lambda: revert(copy))
seen = attempt(lambda: open(M[1] + "/scene", "rb").read(3))
print(f"node-1 read {seen}, where b'new' was fsynced")
for node in nodes: node.kill()
time.sleep(1); verdict(seen == b"old")
