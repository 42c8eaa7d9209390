# needs: kind=waits cores=2 seconds=3
"""`F_OFD_GETLK` with `F_UNLCK` did not find the description's own lock. Right: it answers as on a local disk, for the holder and for another description."""
from tools import *
def lock(file, command, kind, start, length):
    return struct.unpack("hhqqi4x", fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, 0, start, length, 0)))[:4]
def answers(path):
    holder, other = [os.open(path, os.O_CREAT | os.O_RDWR) for _ in range(2)]
    lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK, 10, 10), lock(other, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, 40, 5)
    return [attempt(lock, file, fcntl.F_OFD_GETLK, fcntl.F_UNLCK, *span)   # before Linux 6.5 this is refused
            for file in (holder, other) for span in [(0, 0), (0, 10), (15, 1), (20, 30)]]
def main():
    local, found = answers("/dev/shm/local"), answers(M[0] + "/file"); print("a local file gives", local, "and the volume", found)
    return found != local
run(main)
