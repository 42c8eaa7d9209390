# needs: kind=busy cores=4 seconds=24
"""A user's threads get no processor while they hold a page's lock, on a node whose daemon may not lend them one. Another node writes to that page,
the recall waits for it, and the node is fenced. Right: nobody is fenced."""
from tools import *
# The argument `long` keeps the page locked for longer. No gain was measured. It is off because that is a test of its own,
# long-locked-page-fences-node.py, which gives it. journal/bugs/long-locked-page-fences-node.md covers the bug.
USER, CORE, IS_LONG = 54321, max(os.sched_getaffinity(0)), "long" in sys.argv
def main():
    save(M[1] + "/frame", bytes(4096))
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def starved():
        page = mmap.mmap(os.open(M[0] + "/frame", os.O_RDONLY), 0, prot=mmap.PROT_READ); page.madvise(mmap.MADV_RANDOM); page[0]
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True: page[0], time.sleep(0.001)
    others = [fork(starved, USER) for _ in range(20)]; time.sleep(1)
    def write():
        file = os.open(M[1] + "/frame", os.O_WRONLY)
        while True: attempt(os.pwrite, file, b"x", 0), time.sleep(0.002)
    others.append(fork(write)); end = time.time() + 20
    hogs = [fork(busy, USER) for _ in range(150 if IS_LONG else 30)]; others += hogs
    while time.time() < end and not logged("marked dead"):   # each burst may catch a thread in its fault
        signal_all(hogs, signal.SIGSTOP), time.sleep(0.5), signal_all(hogs, signal.SIGCONT); began = time.time()
        while time.time() < began + (75 if IS_LONG and logged("a starved program holds") else 6.5) and not logged("marked dead"): time.sleep(0.1)
    fenced = [line for line in logged("marked dead") if "node-0" in line and "Page" in line]
    signal_all(others, signal.SIGKILL); print(*fenced[:1])
    return fenced
refuse_loans()
run(main)
