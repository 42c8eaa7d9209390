# needs: kind=busy cores=2 seconds=8
"""A locked file is closed behind thousands of other requests of the kernel's background, while its daemon is held up for a moment, or has no descriptors.
Another node is then refused the lock. Right: it is free once the close has returned."""
from tools import *
import resource
libc.mmap.restype = ctypes.c_void_p
def mapped(path, lock=False):
    """A description that lasts until its mapping ends, which asks nothing of the daemon."""
    file = os.open(path, os.O_RDONLY); lock and fcntl.flock(file, fcntl.LOCK_EX)
    address = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0)); os.close(file)
    return ctypes.c_void_p(address)
def trial(others, descriptors):
    daemon, rival = pid("node-0"), os.open(M[1] + "/locked", os.O_RDONLY)
    mappings, limits = [mapped(M[0] + "/other") for _ in range(others)] + [mapped(M[0] + "/locked", True)], resource.prlimit(daemon, resource.RLIMIT_NOFILE)
    resource.prlimit(daemon, resource.RLIMIT_NOFILE, (limits[0] if descriptors else 0, limits[1])), os.kill(daemon, signal.SIGSTOP)
    for address in mappings: libc.munmap(address, 4096)
    threading.Timer(0.1, os.kill, (daemon, signal.SIGCONT)).start()
    restore = threading.Timer(0.3, resource.prlimit, (daemon, resource.RLIMIT_NOFILE, limits)); restore.start()
    answer = attempt(fcntl.flock, rival, fcntl.LOCK_EX | fcntl.LOCK_NB); restore.join(), os.close(rival)
    print(f"behind {others} closes, with{'' if descriptors else ' no'} descriptors for the daemon, the lock is {answer or 'granted'}")
    assert answer in (None, "EAGAIN")
    return bool(answer)
def main():
    save(M[0] + "/other", b"other"), save(M[0] + "/locked", b"locked")
    return any([trial(20000, True), trial(20000, False)])
run(main)
