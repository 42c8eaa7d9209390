# needs: kind=waits cores=2 seconds=3
"""A program with a write lease stores to its mapping of the file, which the daemon then cannot open.
Right: `ftruncate` and `msync` succeed, whether or not the page has been written back before."""
from tools import *


def main():
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    file = os.open(f"{M[0]}/leased", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 8192)
    mapping = mmap.mmap(file, 0)
    mapping[4096:4100] = b"once"
    mapping.flush()
    until(lambda: attempt(fcntl.fcntl, file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0)
    mapping[:4] = mapping[4096:4100] = b"mine"
    outcomes = attempt(os.ftruncate, file, 12288), attempt(mapping.flush)
    print(outcomes)
    return outcomes != (None, None)


run(main)
