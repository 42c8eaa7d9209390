# needs: kind=waits cores=2 seconds=25
"""While the masters are paused, a job brings in more holes of a mapped file than its node's groups have blocks. They go on, another node takes all of the volume's room, and the job fills its pages.
Its stores are dropped. Right: they are kept, or give SIGBUS."""
from tools import *
SIZE = 10 << 20
def main():
    frame, filler = os.open(M[0] + "/frame", os.O_CREAT | os.O_RDWR), os.open(M[1] + "/filler", os.O_CREAT | os.O_WRONLY); os.ftruncate(frame, SIZE)
    view, masters = mmap.mmap(frame, SIZE), [pid(f"master-{number}") for number in range(3)]; bring_in(view, 4096)
    signal_all(masters, signal.SIGSTOP); reader = wait(fork(lambda: max(view[::4096]))); signal_all(masters, signal.SIGCONT)
    for step in 64 << 20, 1 << 20, 4096:
        while attempt(os.posix_fallocate, filler, os.fstat(filler).st_size, step) is None: pass
    def job(): view[:] = b"x" * SIZE; return attempt(view.flush) == "ENOSPC"
    end = wait(fork(job)); print(f"the reader ended with {reader}, and the job with {end}")
    return end == 1
del M[2:]
run(main, "--size", "1G")
