# needs: kind=waits cores=2 seconds=10
"""A fifth of a volume is free. On each of four nodes, a program that has a sparse file open with O_RDWR only reads its holes through a mapping.
Their loans take all the room, so that a fifth node's write of 128 MiB gives ENOSPC. Right: reading takes no room from a writer.
With CONTROL=1 the files are opened only for reading."""
from tools import *
HOLES, FREE = 48 << 20, 208 << 20
def read_holes(file):
    view = mmap.mmap(file, HOLES, prot=mmap.PROT_READ); return max(view[::4096])
def main():
    volume = os.statvfs(M[4]); filler = os.open(M[4] + "/filler", os.O_CREAT | os.O_WRONLY)
    os.posix_fallocate(filler, 0, volume.f_bavail * volume.f_frsize - FREE), os.fsync(filler)
    output, files = os.open(M[4] + "/output", os.O_CREAT | os.O_WRONLY), []
    for node, top in enumerate(M[:4]):
        save(path := f"{top}/sparse-{node}", b""), os.truncate(path, HOLES)
        files.append(os.open(path, os.O_RDONLY if os.environ.get("CONTROL") else os.O_RDWR))
    ends = [wait(fork(lambda: read_holes(file))) for file in files]; assert set(ends) <= {0, -signal.SIGBUS}, ends
    writes = {attempt(os.write, output, b"x" * (1 << 20)) for _ in range(128)}
    print("the readers ended with", ends, "and the writes gave", writes)
    return "ENOSPC" in writes
M.append(DIR + "/mnt/4")
run(main, "--size", "1G")
