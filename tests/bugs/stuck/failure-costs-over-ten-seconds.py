# needs: kind=busy cores=2 seconds=20
"""A node stops with many changes in its journal, while the store's answers are 0.15 s late, as on machines that are starved. A call on another node that needs
one of its locks waits for the silence to be noticed, and then for a replay of many round trips. Right: at most 10 s longer than the same call with no fault."""
from watch import *
from slow_link import delay_store
DIRECTORIES = 4000
made, waits = Figures(1), Figures(2)
def make():
    for n in range(DIRECTORIES): os.mkdir(f"{M[0]}/{n}"); os.mknod(f"{M[0]}/{n}/frame")
    save(M[0] + "/first", b"x"), save(M[0] + "/second", b"x"); made[0] = True
def ask(turn, name):
    began = time.monotonic(); os.stat(f"{M[1]}/{name}"); waits[turn] = time.monotonic() - began
def main():
    fork(make)
    if not within(10, lambda: made[0]): return False
    delay_store(0.15); fork(lambda: ask(0, "first"))
    if not within(6, lambda: waits[0]): return False
    daemon = [pid("node-0")]; signal_all(daemon, signal.SIGSTOP); fork(lambda: ask(1, "second"))
    within(22, lambda: waits[1]); victims = {line.split("node=")[-1].split()[0] for line in logged("marked dead")}
    signal_all(daemon, signal.SIGCONT)
    print(f"the call took {waits[0]:.1f} s with no fault, and {waits[1]:.1f} s with one", *logged("fencing done"), sep="\n")
    return waits[1] > waits[0] + 10 and victims == {'"node-0"'}
run(main)
