# needs: kind=waits cores=2 seconds=3
"""`F_GETLK` gives a process id for an open file description's lock. Right: as on a local disk, it gives -1."""
from tools import *
def lock(file, command, kind):
    return struct.unpack("hhqqi4x", fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, 0, 0, 10, 0)))
def answers(path):
    holder, other = [os.open(path, os.O_CREAT | os.O_RDWR) for _ in range(2)]
    lock(holder, fcntl.F_OFD_SETLK, fcntl.F_WRLCK)
    conflict = lock(other, fcntl.F_GETLK, fcntl.F_WRLCK); assert conflict[:4] == (fcntl.F_WRLCK, 0, 0, 10)
    return conflict[4]
def main():
    local, found = answers("/dev/shm/local"), answers(M[0] + "/file"); print("a local file gives", local, "and the volume", found)
    assert local == -1
    return found != local
run(main)
