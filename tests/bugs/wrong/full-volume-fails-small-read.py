# needs: kind=waits cores=2 seconds=25
"""On a full volume, one node has 1,100 small files open with O_RDWR, and another has them open for reading. They have no holes, and nothing is mapped or written.
On the first node, `cat` of the 1,025th gives ENOSPC. Right: a full volume can be read. With CONTROL=1 the other node opens none."""
from tools import *
import resource
NAMES, DATA = [f"/small-{number}" for number in range(1100)], b"s" * 256
def main():
    for name in NAMES: save(M[0] + name, DATA), os.setxattr(M[0] + name, "user.a", b"v" * 50)
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY)
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    for number, name in enumerate(NAMES):
        if not os.environ.get("CONTROL"): os.open(M[1] + name, os.O_RDONLY)
        os.open(M[0] + name, os.O_RDWR); read = attempt(os.read, os.open(M[0] + name, os.O_RDONLY), 4096); assert read in (DATA, "ENOSPC"), read
        if read != DATA: print("after", number, "files, a read gave", read); assert number >= 100; return True
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
del M[2:]
run(main, "--size", "1G")
