# needs: kind=busy cores=4 seconds=12 gigabytes=3
"""A user who may only read a log starves readers of it, and cuts short each loan of a processor that they get. Appends on other nodes then wait.
Right: a reader on one node does not hold up writers on others."""
from tools import *
USER, CORES = 54321, sorted(os.sched_getaffinity(0))
def main():
    save(M[1] + "/log", b"line\n"); log, ready = os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), mmap.mmap(-1, 2)
    starve = lambda thread: os.sched_setscheduler(thread, os.SCHED_IDLE | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    def busy():
        os.sched_setaffinity(0, CORES[-1:])
        while True: pass
    def reader(n):
        log = os.open(M[0] + "/log", os.O_RDONLY); os.read(log, 99); ready[n] = 1; os.sched_setaffinity(0, CORES[-1:])
        while True: os.read(log, 1 << 16)
    def cut_loans(n):
        os.sched_setaffinity(0, [CORES[n % len(CORES)]])
        while True: starve(readers[n])
    readers = [fork(lambda: reader(n), USER) for n in range(2)]; until(lambda: all(ready[:]))
    others = readers + [fork(lambda: cut_loans(n), USER) for n in range(2)] + [fork(busy, USER) for _ in range(80)]
    end, longest, count = time.time() + 10, 0, 0
    while time.time() < end and longest < 0.3:
        began = time.time(); answer = attempt(os.write, log, b"."); count += 1; longest = max(longest, time.time() - began); time.sleep(0.1)
    signal_all(others, signal.SIGKILL); print(f"the longest of {count} appends took {longest:.1f} s")
    assert answer == 1 or answer == "EIO" and longest > 20
    return longest >= 0.3
run(main)
