# needs: kind=waits cores=2 seconds=3
"""Root aborts a mount's connection without asking its node, as `umount --internal-only -f` does. Nothing can then be taken out of the kernel's cache,
so a mapping shows old data for good. Right: it faults, once another node's fsynced write has returned."""
from tools import *
import select
def main():
    ask, answer = os.pipe(), os.pipe(); save(M[1] + "/scene", b"old")
    def reader():
        view = mmap.mmap(os.open(M[0] + "/scene", os.O_RDONLY), 3, prot=mmap.PROT_READ)
        while True: os.write(answer[1], view[:3]), os.read(ask[0], 1)
    fork(reader); assert os.read(answer[0], 3) == b"old"
    # MNT_FORCE | MNT_DETACH. The abort comes first, and the node may then unmount before the call does.
    assert libc.umount2(M[0].encode(), 1 | 2) == 0 or ctypes.get_errno() == errno.EINVAL
    save(M[1] + "/scene", b"new"), time.sleep(1), os.write(ask[1], b".")
    seen = os.read(answer[0], 3) if select.select([answer[0]], [], [], 1)[0] else "nothing"
    print("a second after another node's fsynced write, the mapping shows", seen)
    return seen == b"old"
run(main)
