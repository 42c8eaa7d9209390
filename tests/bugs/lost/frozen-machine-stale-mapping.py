# needs: kind=waits cores=2 seconds=4
"""A whole machine is frozen past its lease, as a paused virtual machine is, and is fenced. If a program runs before the node's processes do when it wakes,
its mapping shows old data. Right: it waits or faults, once another node's fsynced write has returned."""
from tools import *
import select
def main():
    stop("node-0"); machine, ask, answer = start_traced("node-0"), os.pipe(), os.pipe(); save(M[1] + "/scene", b"old")
    def reader():
        view = mmap.mmap(os.open(M[0] + "/scene", os.O_RDONLY), 3, prot=mmap.PROT_READ)
        while True: os.write(answer[1], view[:3]), os.read(ask[0], 1)
    fork(reader); assert os.read(answer[0], 3) == b"old"
    signal_all(machine, signal.SIGSTOP), save(M[1] + "/scene", b"new"), os.write(ask[1], b".")
    seen = os.read(answer[0], 3) if select.select([answer[0]], [], [], 1)[0] else "nothing"
    signal_all(machine, signal.SIGCONT); print("after another node's fsynced write, the mapping shows", seen)
    return seen == b"old"
run(main)
