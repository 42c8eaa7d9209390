# needs: kind=waits cores=2 seconds=25
"""With no fence agent, the threads hang with which a daemon recalls its kernel's pages. It is soon marked dead, but a writer on another node waits on for its proof.
Right: that waits about 10 s at most (P17)."""
from tools import *


def main():
    save(M[1] + "/scene", b"old"); file = os.open(M[0] + "/scene", os.O_RDONLY)
    view = mmap.mmap(file, 3, prot=mmap.PROT_READ); assert view[:] == b"old"
    def hold(): fcntl.flock(os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR), fcntl.LOCK_EX), time.sleep(400)
    fork(hold), time.sleep(1)
    fork(lambda: hang_notifiers(pid("node-0"))), time.sleep(0.5)
    began, outcome = time.time(), attempt(save, M[1] + "/scene", b"new"); waited = time.time() - began
    print(f"node-1 waited {waited:.1f} s, and got {outcome}", *logged("fencing done")); assert logged("member marked dead")
    return waited > 13


del M[2:]
run(main, "--size", "1G")
