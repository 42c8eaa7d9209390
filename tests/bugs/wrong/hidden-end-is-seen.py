# needs: kind=busy cores=4 seconds=6
"""The store is away for 3 s. Programs that have had the answer to a `SEEK_END` get no processor just as their node's lease ends, and then read the size
that hides the file's end. Right: they get the true size."""
from tools import *
CORE = max(os.sched_getaffinity(0))
def main():
    is_over = mmap.mmap(-1, 1)
    def seek(number):
        file = os.open(f"{M[0]}/log{number}", os.O_CREAT | os.O_RDWR); os.sched_setaffinity(0, [CORE])
        while not is_over[0]:
            os.pwrite(file, b"line\n", 0)                        # so that the kernel must ask for the size
            if os.lseek(file, 0, os.SEEK_END) != 5: return 1
    def hog():
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1)); end = time.time() + 0.9
        while time.time() < end: pass
    os.sched_setaffinity(0, os.sched_getaffinity(0) - {CORE})
    seekers = [fork(lambda: seek(number)) for number in range(16)]; time.sleep(0.5)
    os.kill(pid("store"), signal.SIGSTOP), time.sleep(1.2), wait(fork(hog)), time.sleep(0.9), os.kill(pid("store"), signal.SIGCONT)
    is_over[0] = 1; ends = [wait(seeker) for seeker in seekers]; assert set(ends) <= {0, 1}
    print(sum(ends), "of 16 programs were given a false size")
    return any(ends)
run_unbridged(main)
