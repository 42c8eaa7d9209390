# needs: kind=waits cores=2 seconds=5
"""A program on node 0 only reads a writable mapping, and its node crashes. An `fsync` on node 1 gives EIO, though nothing was lost. Right (P17): it gives 0."""
from tools import *
def main():
    save(M[1] + "/f", b"old"); collector = os.open(M[1] + "/f", os.O_RDONLY)
    view = mmap.mmap(os.open(M[0] + "/f", os.O_RDWR), 3); assert view[:] == b"old"
    os.kill(pid("node-0"), signal.SIGKILL)
    errors = [attempt(os.fsync, collector) for _ in range(2)]; print("fsync gave", errors); assert errors[1] is None
    return errors[0] == "EIO"
del M[2:]
run(main, "--size", "1G")
