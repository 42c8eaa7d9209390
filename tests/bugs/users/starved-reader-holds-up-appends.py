"""A user who may only read a log starves a reader of it, on a node whose daemon may not lend it a processor. Appends on other nodes then wait for seconds.
Right: a reader on one node does not hold up writers on others."""
from tools import *
CORE = max(os.sched_getaffinity(0))
def main():
    save(M[1] + "/log", b"line\n"); logs = [os.open(top + "/log", os.O_WRONLY | os.O_APPEND) for top in M[1:3]]
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def reader():
        log = os.open(M[0] + "/log", os.O_RDONLY); os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True: os.read(log, 1 << 16)
    others, end, longest, count = [fork(work, 54321) for work in [reader] * 4 + [busy] * 8], time.time() + 10, 0, 0
    while time.time() < end and longest < 1:
        began = time.time(); answer = attempt(os.write, logs[count % 2], b"."); count += 1; longest = max(longest, time.time() - began); time.sleep(0.01)
    signal_all(others, signal.SIGKILL); print(f"the longest of {count} appends took {longest:.1f} s")
    assert answer == 1 or answer == "EIO" and longest > 20
    return longest >= 1
assert libc.prctl(24, 23, 0, 0, 0) == 0   # the daemons get no CAP_SYS_NICE
run(main)
