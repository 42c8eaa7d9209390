# needs: kind=waits cores=2 seconds=5
"""A process that does not map the file pins a page by `process_vm_writev`, while a flood of other stores makes the daemon let go of pages.
Right: the store is kept, or `msync` fails."""
from pins import *

libc.mmap.restype = ctypes.c_void_p


def write_from_outside(source, mapping):
    target, parent, one = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), os.getpid(), ctypes.c_long(1)

    def write():
        mapping.close()
        slow = libc.mmap(None, ctypes.c_long(4096), mmap.PROT_READ, mmap.MAP_PRIVATE, source, ctypes.c_long(0))
        ours, theirs = (struct.pack("QQ", address, len(NEW)) for address in (slow, target))
        assert libc.process_vm_writev(parent, ours, one, theirs, one, ctypes.c_long(0)) == len(NEW)

    codes.append(wait(fork(write)))


def main():
    start_source()
    synced, page = pinned("unseen", write_from_outside, flood)
    assert codes == [0]
    return synced and page != KEPT


codes = []
run(main, "--node-memory", "64M")
