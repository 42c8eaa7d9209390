# needs: kind=busy cores=4 seconds=4
"""A user who may only read a log starves readers of it. An append and a `stat` on other nodes
then give EIO. Right: both succeed. A daemon that may not lend them a processor does not mount, as unfit-machine-is-mounted shows."""
from tools import *
USER, CORE = 54321, max(os.sched_getaffinity(0))
def main():
    save(M[1] + "/log", b"line\n"); log, ready = os.open(M[1] + "/log", os.O_WRONLY | os.O_APPEND), mmap.mmap(-1, 4)
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def reader(n):
        log = os.open(M[0] + "/log", os.O_RDONLY); os.read(log, 99); ready[n] = 1
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True: pass
    others = [fork(lambda: reader(n), USER) for n in range(4)]; until(lambda: all(ready[:]))
    others += [fork(busy, USER) for _ in range(80)]; began = time.time()
    answers = [attempt(os.write, log, b"."), attempt(lambda: os.stat(M[2] + "/log").st_size)]
    signal_all(others, signal.SIGKILL); print(f"the append and the stat gave {answers} in {time.time() - began:.1f} s")
    assert answers == [1, 6] or "EIO" in answers
    return "EIO" in answers
run(main)
