# needs: kind=waits cores=2 seconds=3
"""Before Linux 6.16 a recall does not wait for a page's writeback, so a store to a mapping could be lost when its lock moves. The nodes are told here that
their kernel is old. Right: no page can be changed through a mapping, by any route, and the other mappings follow another node's writes."""
from tools import *
libc.mmap.restype = ctypes.c_void_p
def can_store(flags):
    file = os.open(M[0] + "/frame", flags)
    page = libc.mmap(None, 4096, mmap.PROT_READ, mmap.MAP_SHARED, file, ctypes.c_long(0))
    return attempt(mmap.mmap, file, 3) not in ("ENODEV", "EACCES") or libc.mprotect(ctypes.c_void_p(page), 4096, mmap.PROT_READ | mmap.PROT_WRITE) == 0
def main():
    save(M[1] + "/frame", b"old")
    views = [mmap.mmap(os.open(M[0] + "/frame", flags), 3, kind, mmap.PROT_READ) for flags, kind in ((os.O_RDONLY, mmap.MAP_SHARED), (os.O_RDWR, mmap.MAP_PRIVATE))]
    for node, text in (1, b"one"), (0, b"two"), (1, b"six"):
        save(M[node] + "/frame", text); assert [view[:] for view in views] == [text] * 2
    routes = [can_store(flags) for flags in (os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_DIRECT)]; print("a mapping can be stored to:", routes)
    return any(routes)
seem_old()
del M[2:]
run(main)
