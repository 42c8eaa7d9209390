"""Nodes race to rename the same names, and one of them is paused until it is fenced. A healthy node's rename that has waited for it gives ESTALE.
Right: it succeeds, or gives ENOENT."""
from tools import *
import random
def main():
    for name in "ab": os.mkdir(f"{M[0]}/{name}")
    stale = mmap.mmap(-1, 1)
    def renamer(top, is_healthy):
        random.seed(); name = lambda: f"{top}/{random.choice('ab')}/{random.randrange(3)}"
        while True:
            attempt(random.choice((os.mknod, os.mkdir)), name())
            if attempt(os.rename, name(), name()) == "ESTALE" and is_healthy: stale[0] = 1
    others = [fork(lambda: renamer(top, top != M[0])) for top in M for _ in range(2)]
    for turn in range(3):
        if stale[0]: break
        time.sleep(1), os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: len(logged("member removed", "master")) > turn)
        os.kill(pid("node-0"), signal.SIGCONT), until(lambda: len(logged(" joined", "node-0")) > turn + 1)
    signal_all(others, signal.SIGKILL); print("a healthy node's rename gave ESTALE:", bool(stale[0]))
    return stale[0]
run(main)
