# needs: kind=waits cores=2 seconds=3
"""A program with a write lease has stored to its mapping of the file, and calls `syncfs`. The daemon's own open breaks the lease.
Right: the lease stands, since no other program has opened the file."""
from tools import *


def main() -> bool:
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    file = os.open(f"{M[0]}/leased", os.O_RDWR | os.O_CREAT); os.ftruncate(file, 4096)
    mapping = mmap.mmap(file, 0)
    until(lambda: attempt(fcntl.fcntl, file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0)
    mapping[:4] = b"mine"
    assert libc.syncfs(file) == 0
    return fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK


del M[1:]
run(main)
