# needs: kind=waits cores=2 seconds=4
"""`statfs` does not yet count a file that another node has written and fsynced. Right: as on Linux, it does."""
from tools import *
def main():
    free, late = lambda: os.statvfs(M[0]).f_bfree * 4096, 0
    for n in range(5):
        before = free(); save(f"{M[1]}/{n}", b"x" * (16 << 20)); late += before - free() < 8 << 20
    print(late, "of 5 answers left the new file out")
    return late
run(main, "--size", "1G")
