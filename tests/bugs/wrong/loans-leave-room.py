# needs: kind=waits cores=2 seconds=10
"""A fifth of a volume is free. On each of four nodes, a program that has a sparse file open with O_RDWR only reads its holes through a mapping.
Their loans take all the room, so that a fifth node's write of 96 MiB gives ENOSPC. Right: they leave most of it. With CONTROL=1 the files are opened only for reading."""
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
    ends = [wait(fork(lambda: read_holes(file))) for file in files]; assert ends == [0] * 4, ends
    def is_written(): return all(attempt(os.pwrite, output, b"x" * (1 << 20), at << 20) == 1 << 20 for at in range(96))
    with contextlib.suppress(TimeoutError): until(is_written)   # blocks that have gone back are freed in the background
    print("the readers ended with", ends); return not is_written()
M.append(DIR + "/mnt/4")
run(main, "--size", "1G")
