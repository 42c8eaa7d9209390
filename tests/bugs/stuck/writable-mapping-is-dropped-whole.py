# needs: kind=waits cores=2 seconds=5
"""No fault. One node maps all of a large file through a handle that can write, and another node writes one byte. The wait grows with what is mapped.
Right: most pages stay cached."""
from rig import *
SIZE, PAGE = 256 << 20, 4096
def main():
    file = os.open(f"{M[0]}/cache", os.O_CREAT | os.O_RDWR); os.ftruncate(file, SIZE)
    view = mmap.mmap(file, SIZE, mmap.MAP_SHARED | mmap.MAP_POPULATE)
    def share_cached():
        flags = ctypes.create_string_buffer(SIZE // PAGE)
        assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(view)), ctypes.c_size_t(SIZE), flags) == 0
        return 1 - flags.raw.count(0) / len(flags)
    assert share_cached() > 0.99, "there is too little memory"
    os.pwrite(os.open(f"{M[1]}/cache", os.O_WRONLY), b"w", 0)
    assert view[0] == ord("w"), "the mapping is stale"
    print(f"{share_cached():.0%} of it is cached")
    return share_cached() < 0.7
run(main)
