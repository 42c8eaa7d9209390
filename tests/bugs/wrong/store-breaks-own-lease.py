# needs: kind=waits cores=2 seconds=3
"""A program with a write lease stores to its mapping of the file, and the daemon opens that to retain the page.
Right: the lease stands, since no other program has opened the file."""
from tools import *


def main():
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    file = os.open(f"{M[0]}/leased", os.O_RDWR | os.O_CREAT)
    os.ftruncate(file, 4096)
    mapping = mmap.mmap(file, 0)
    until(lambda: attempt(fcntl.fcntl, file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0)
    mapping[:4] = b"mine"
    mapping.flush()
    return fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


run(main)
