# needs: kind=waits cores=2 seconds=15
"""On a full volume, one job stores into the holes of a mapping until it gets SIGBUS. Another then only reads a hole through a writable mapping, and gets SIGBUS too. Right: it reads zeros."""
from tools import *
SIZE = 32 << 20
def main():
    frame, filler = [os.open(M[0] + name, os.O_CREAT | os.O_RDWR) for name in ("/frame", "/filler")]; os.ftruncate(frame, SIZE)
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    def store(): mmap.mmap(frame, SIZE)[:] = b"x" * SIZE
    assert wait(fork(store)) == -signal.SIGBUS
    end = wait(fork(lambda: mmap.mmap(frame, SIZE)[-1])); print("the reader ended with", end); assert end in (0, -signal.SIGBUS)
    for file in frame, os.open(M[0] + "/frame", os.O_RDONLY): assert os.pread(file, 1 << 16, SIZE - (1 << 16)) == bytes(1 << 16)
    return end != 0
del M[1:]
run(main, "--size", "1G")
