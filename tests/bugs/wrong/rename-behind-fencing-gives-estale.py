# needs: kind=busy cores=4 seconds=11
"""Renames lose races to another node's, and then get no processor for over 3 s in their second pass, on a node whose daemon may not lend them one.
They give ESTALE, though no node is fenced. Right: they succeed, or give ENOENT."""
from tools import *
CORE = min(os.sched_getaffinity(0))
def main():
    stale = mmap.mmap(-1, 1)
    exchange = lambda folder: libc.renameat2(-100, f"{folder}/a".encode(), -100, f"{folder}/b".encode(), 2)
    for n in range(8): os.mkdir(f"{M[1]}/{n}"), save(f"{M[1]}/{n}/a", b""), save(f"{M[1]}/{n}/b", b"")
    def busy():
        os.sched_setaffinity(0, [CORE])
        while True: pass
    def rival(n):
        while True: exchange(f"{M[1]}/{n}"), time.sleep(0.001)
    def starved(n):
        os.sched_setaffinity(0, [CORE]), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        while True:
            if exchange(f"{M[0]}/{n}") and ctypes.get_errno() == errno.ESTALE: stale[0] = 1
    others = [fork(lambda: work(n)) for n in range(8) for work in (rival, starved)]; end = time.time() + 20
    hogs = [fork(busy) for _ in range(30)]; others += hogs; signal_all(hogs, signal.SIGSTOP); time.sleep(0.5)
    while time.time() < end and not stale[0]:   # each burst may catch a thread in its second pass
        signal_all(hogs, signal.SIGCONT), time.sleep(3.8), signal_all(hogs, signal.SIGSTOP), time.sleep(0.7)
    shown, fenced = stale[0], logged("marked dead"); signal_all(others, signal.SIGKILL)
    print("a rename gave ESTALE" if shown else "no rename gave ESTALE", *fenced[:1])
    return shown and not fenced
refuse_loans()
run(main)
