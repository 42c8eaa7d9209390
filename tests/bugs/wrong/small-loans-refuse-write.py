# needs: kind=waits cores=2 seconds=6
"""A volume has 20 MiB free. A program that has a sparse file open with O_RDWR only reads 14 MiB of its holes through a mapping. An `fallocate` of 10 MiB then gives ENOSPC. Right: reading takes no room from a writer."""
from tools import *
def main():
    sparse, filler, output = [os.open(M[0] + name, os.O_CREAT | os.O_RDWR) for name in ("/sparse", "/filler", "/output")]; os.ftruncate(sparse, 14 << 20); volume = os.statvfs(M[0])
    os.posix_fallocate(filler, 0, volume.f_bavail * volume.f_frsize - (20 << 20))
    assert max(mmap.mmap(sparse, 0, prot=mmap.PROT_READ)[::4096]) == 0
    error = attempt(os.posix_fallocate, output, 0, 10 << 20); assert error in (None, "ENOSPC")
    return error
del M[1:]
run(main, "--size", "1G")
