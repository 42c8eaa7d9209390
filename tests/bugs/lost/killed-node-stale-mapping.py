# needs: kind=waits cores=2 seconds=4
"""A node's daemon, supervisor and undertaker are killed together, as the end of a container does. Nobody is left to empty the kernel's cache,
so a mapping shows old data for good. Right: it faults, once another node's fsynced write has returned. That may wait until the mapping is gone."""
from proofs import *
import select
def main():
    stop("node-0"); machine, ask, answer = start_traced("node-0"), os.pipe(), os.pipe(); save(M[1] + "/scene", b"old")
    def reader():
        view = mmap.mmap(os.open(M[0] + "/scene", os.O_RDONLY), 3, prot=mmap.PROT_READ)
        while True: os.write(answer[1], view[:3]), os.read(ask[0], 1)
    child = fork(reader); assert os.read(answer[0], 3) == b"old"
    signal_all(machine, signal.SIGSTOP), signal_all(machine[::-1], signal.SIGKILL); change = Change(save, M[1] + "/scene", b"new"); time.sleep(1), os.write(ask[1], b".")
    seen = os.read(answer[0], 3) if select.select([answer[0]], [], [], 1)[0] else "nothing"
    print("another node's fsynced write has returned:", change.is_done, "; the mapping shows", seen)
    is_stale = change.is_done and seen == b"old"; os.kill(child, signal.SIGKILL), change.must_end()
    return is_stale
run(main)
