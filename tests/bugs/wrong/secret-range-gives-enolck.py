# needs: kind=waits cores=2 seconds=3
"""A program keeps its `struct flock` in memory from `memfd_secret`, which the daemon cannot read, and gets `ENOLCK`. Right: it gets the lock."""
from tools import *
def main():
    secret = libc.syscall(447, 0)
    if secret < 0: return print("this machine has no secret memory")
    os.ftruncate(secret, 4096); memory = mmap.mmap(secret, 4096); memory[:32] = struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 1, 0)
    def lock(folder):
        file = os.open(folder + "/locked", os.O_CREAT | os.O_RDWR)
        return libc.fcntl(file, fcntl.F_SETLK, ctypes.byref(ctypes.c_char.from_buffer(memory))) and errno.errorcode[ctypes.get_errno()]
    answer = lock(M[0]); print("the lock gave", answer)
    assert not lock("/dev/shm") and answer in (0, "ENOLCK")
    return answer
del M[1:]
run(main)
