# needs: kind=waits cores=2 seconds=5
"""A daemon freezes just as it has read a request that the kernel will not make again, and wakes once its supervisor has been emptying the cache for a while.
A debugger's read of a mapping makes such a request here. The supervisor failed it. Right: it waits, and gets its page."""
from tools import *
def main():
    save(M[1] + "/scene", b"."); daemon, scene = pid("node-0"), os.open(M[0] + "/scene", os.O_RDONLY)
    view = mmap.mmap(scene, 0, access=mmap.ACCESS_COPY); view.madvise(mmap.MADV_RANDOM); address = ctypes.addressof(ctypes.c_char.from_buffer(view))
    os.pread(scene, 1, 0), os.posix_fadvise(scene, 0, 0, os.POSIX_FADV_DONTNEED), os.fstatvfs(scene)   # the purge covers the page, and the last request was not a read
    assert libc.ptrace(0x4206, daemon, None, None) == 0 and libc.ptrace(0x4207, daemon, None, None) == 0
    def read():                                                  # in a child, since it keeps its process's memory locked
        seen = attempt(memory_of, os.getpid(), address, 1); print("the read gave", seen)
        return int(seen != b".")
    covers = len(logged("the node has no lease", "node-0"))
    program = fork(read); freeze_at_request(daemon, 15)   # FUSE_READ
    until(lambda: len(logged("the node has no lease", "node-0")) > covers), time.sleep(1)
    libc.ptrace(17, daemon, None, None), os.kill(daemon, signal.SIGCONT)
    return wait(program) != 0
run(main)
