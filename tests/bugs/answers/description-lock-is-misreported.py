# needs: kind=waits cores=2 seconds=3
"""`F_GETLK` gives a process id for an open file description's lock, and `F_OFD_GETLK` with `F_UNLCK` does not find the caller's own.
Right: as on a local disk, the first gives -1, and the second finds the lock."""
from tools import *
def lock(file, command, kind):
    return struct.unpack("hhqqi4x", fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, 0, 0, 10, 0)))
def answers(path):
    holder, other = [os.open(path, os.O_CREAT | os.O_RDWR) for _ in range(2)]
    lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
    conflict = lock(other, fcntl.F_GETLK, fcntl.F_WRLCK); assert conflict[:4] == (fcntl.F_WRLCK, 0, 0, 10)
    return conflict[4], attempt(lambda: lock(holder, fcntl.F_OFD_GETLK, fcntl.F_UNLCK)[0])   # before Linux 6.5 this is refused
def main():
    local, found = answers("/dev/shm/local"), answers(M[0] + "/file"); print("a local file gives", local, "and the volume", found)
    assert local[0] == -1
    return found != local
run(main)
