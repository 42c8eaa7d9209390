"""Before Linux 6.16, a recall waits for writeback by a call through the daemon's own mount. If that failed, the lock moved all the same.
The nodes are told here that their kernel is old, and one has no descriptors. Right: its page is nobody else's until it has been able to wait."""
from rig import *
import resource


def main():
    here = os.open(M[0] + "/frame", os.O_CREAT | os.O_RDWR)
    os.ftruncate(here, 4096)
    there, mapping, seen = os.open(M[1] + "/frame", os.O_RDWR), mmap.mmap(here, 4096), []
    mapping[:6] = b"stored"
    limits = resource.prlimit(pid("node-0"), resource.RLIMIT_NOFILE)
    resource.prlimit(pid("node-0"), resource.RLIMIT_NOFILE, (3, limits[1]))
    (reader := threading.Thread(target=lambda: seen.append(os.pread(there, 6, 0)))).start()
    until(lambda: logged("cannot wait for writeback", "node-0"))
    reader.join(0.5)
    is_early = bool(seen)
    resource.prlimit(pid("node-0"), resource.RLIMIT_NOFILE, limits), reader.join()
    print(f"the other node read {seen}; before the recall had waited: {is_early}")
    assert seen == [b"stored"]
    return is_early


assert libc.personality(0x0020000) != -1  # UNAME26
del M[2:]
run(main)
