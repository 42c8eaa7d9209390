# needs: kind=waits cores=2 seconds=35
"""With the disk 20 ms away, a `fallocate` of terabytes holds up a write to its file for over 30 s. Right: every call ends within that time (P13)."""
from tools import *
from slow_link import delay_store


def main():
    file = os.open(M[0] + "/image", os.O_CREAT | os.O_WRONLY); free = lambda: os.statvfs(M[0]).f_bfree
    delay_store(0.02); before, allocator = free(), fork(lambda: os.posix_fallocate(file, 0, 8 << 40))
    until(lambda: before - free() > 1 << 16)
    writer = threading.Thread(target=attempt, args=(os.pwrite, file, b"x", 0), daemon=True); writer.start(), writer.join(31)
    assert os.waitpid(allocator, os.WNOHANG)[1] == 0
    return writer.is_alive()


del M[1:]
run(main, "--size", "40T")
