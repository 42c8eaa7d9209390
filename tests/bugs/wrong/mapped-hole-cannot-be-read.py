# needs: kind=waits cores=2 seconds=20
"""On a full volume, a program only reads holes, more than the reserve has blocks, through a mapping of a handle for reading and writing. It gets SIGBUS. Right: it reads zeros."""
from tools import *
def main():
    frame, filler = [os.open(M[0] + name, os.O_CREAT | os.O_RDWR) for name in ("/frame", "/filler")]; os.ftruncate(frame, 64 << 20)
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    end = wait(fork(lambda: max(mmap.mmap(frame, 6 << 20)[::4096]))); print("the reader ended with", end); assert end in (0, -signal.SIGBUS)
    for file in frame, os.open(M[0] + "/frame", os.O_RDONLY): assert os.pread(file, 4096, 32 << 20) == bytes(4096)
    return end != 0
del M[1:]
run(main, "--size", "1G")
