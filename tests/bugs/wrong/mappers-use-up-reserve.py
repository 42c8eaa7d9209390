# needs: kind=busy cores=2 seconds=20
"""Node 1 has 3,000 small files open, and the volume fills. Node 0 maps each writable, and only reads it. Each file's record of losses takes a block of the
room that is kept for deletions, for as long as it is mapped. Deleting then gives ENOSPC. Right (P52): files can still be deleted.
With CONTROL=1 nothing is mapped."""
from tools import *
import resource
FILES = [f"/folder/{number}" for number in range(3000)]
def fill(mount):
    file, end = os.open(f"{mount}/filler{mount[-1]}", os.O_RDWR | os.O_CREAT), 0
    for step in (64 << 20, 1 << 20, 4096):
        while attempt(os.posix_fallocate, file, end, step) is None: end += step
    os.fsync(file), os.close(file)
def map_and_read(path):
    file = os.open(path, os.O_RDWR); page = libc.mmap(None, 4096, 3, mmap.MAP_SHARED, file, ctypes.c_long(0)); os.close(file)
    return libc.madvise(ctypes.c_void_p(page), 4096, 22) == 0   # MADV_POPULATE_READ, which fails where a load would give SIGBUS
def main():
    os.mkdir(M[0] + "/folder")
    for name in FILES:   # these all but fill the inode
        file = os.open(M[0] + name, os.O_CREAT | os.O_WRONLY); os.write(file, b"x" * 256), os.setxattr(file, "user.a", b"v" * 50), os.close(file)
    readers = [os.open(M[1] + name, os.O_RDONLY) for name in FILES]
    fill(M[0]), fill(M[1])
    if not os.environ.get("CONTROL"): print("the first fault to fail:", next((name for name in FILES if not map_and_read(M[0] + name)), None))
    errors = [attempt(os.unlink, M[0] + name) for name in FILES[-60:] + ["/filler0"]]
    print(errors.count("ENOSPC"), "of", len(errors), "deletions gave ENOSPC, and the filler's gave", errors[-1]); assert set(errors) <= {None, "ENOSPC"}, errors
    return any(errors)
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
libc.mmap.restype = ctypes.c_void_p
del M[2:]
run(main, "--size", "1G")
