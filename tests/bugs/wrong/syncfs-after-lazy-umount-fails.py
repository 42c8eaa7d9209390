# needs: kind=waits cores=2 seconds=4
"""The mount point has gone, so the daemon must mount again to retain a page, and the kernel makes that wait for a `syncfs`.
Right: a `syncfs` of many scattered pages succeeds, and so does the next `msync`."""
from tools import *


def main():
    file = os.open(f"{M[0]}/scattered", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 8 << 20)
    mapping = mmap.mmap(file, 0)
    assert libc.umount2(M[0].encode(), 2) == 0  # MNT_DETACH
    mapping[::8192] = b"x" * 1024
    began = time.time()
    outcomes = libc.syncfs(file), attempt(mapping.flush)
    print(outcomes, f"{time.time() - began:.1f} s")
    assert open(f"{M[1]}/scattered", "rb").read() == mapping[:]
    return outcomes != (0, None)


run(main)
