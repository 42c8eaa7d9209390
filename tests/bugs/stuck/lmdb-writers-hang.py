# needs: kind=waits cores=2 seconds=10
"""Two programs on each of two nodes count up in one LMDB database, which they guard with a mutex in its mapped lock file. There is no fault. A waiter is never woken, and hangs.
Right: all of them end, and no step is lost. It uses python3-lmdb."""
from rig import *
import lmdb
STEPS = 100
def count(node, steps=STEPS):
    signal.alarm(90); base = lmdb.open(M[node] + "/cache")
    for _ in range(steps):
        with base.begin(write=True) as change: change.put(b"count", b"%d" % (int(change.get(b"count", b"0")) + 1)), time.sleep(0.002)
        time.sleep(0.002)
def main():
    assert wait(fork(lambda: count(0, 0))) == 0
    began = time.time(); ends = [wait(it) for it in [fork(lambda: count(node)) for node in (0, 1, 0, 1)]]
    print(f"the writers ended with {ends} after {time.time() - began:.1f} s")
    if -signal.SIGALRM in ends: return True
    with lmdb.open(M[0] + "/cache").begin() as look: assert ends == [0] * 4 and int(look.get(b"count")) == 4 * STEPS
del M[2:]
run(main, "--size", "1G")
