# needs: kind=waits cores=2 seconds=10
"""Node 1 opens a file. Within two seconds, a program on node 0 stores to a mapping of it, which is enough to make it hot. Node 1 then syncs it, and node 0 crashes.
Right: as on one machine, the store is kept."""
from tools import *
def main():
    save(M[0] + "/f", b"old" + bytes(4093)); reader, writer = os.open(M[1] + "/f", os.O_RDONLY), os.open(M[0] + "/f", os.O_RDWR)
    mapping = mmap.mmap(writer, 4096)
    mapping[:3] = b"new"; os.fsync(reader); os.kill(pid("node-0"), signal.SIGKILL)
    found = open(M[2] + "/f", "rb").read(3); print("after the crash:", found)
    assert found in (b"old", b"new")
    return found != b"new"
run(main, "--size", "1G")
