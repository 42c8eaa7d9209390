# needs: kind=waits cores=2 seconds=3
"""Root aborts a mount's connection without asking its node, as `umount --internal-only -f` does. Nothing can then be taken out of the kernel's cache,
so a mapping shows old data for good. Right: it faults, once another node's fsynced write has returned. That may wait until the mapping is gone."""
from proofs import *
import select
def main():
    ask, answer = os.pipe(), os.pipe(); save(M[1] + "/scene", b"old")
    def reader():
        view = mmap.mmap(os.open(M[0] + "/scene", os.O_RDONLY), 3, prot=mmap.PROT_READ)
        while True: os.write(answer[1], view[:3]), os.read(ask[0], 1)
    child = fork(reader); assert os.read(answer[0], 3) == b"old"
    # MNT_FORCE | MNT_DETACH. The abort comes first, and the node may then unmount before the call does.
    assert libc.umount2(M[0].encode(), 1 | 2) == 0 or ctypes.get_errno() == errno.EINVAL
    change = Change(save, M[1] + "/scene", b"new"); time.sleep(1), os.write(ask[1], b".")
    seen = os.read(answer[0], 3) if select.select([answer[0]], [], [], 1)[0] else "nothing"
    print("another node's fsynced write has returned:", change.is_done, "; the mapping shows", seen)
    is_stale = change.is_done and seen == b"old"; os.kill(child, signal.SIGKILL), change.must_end()
    return is_stale
run(main)
