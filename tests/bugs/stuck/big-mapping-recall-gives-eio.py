# needs: kind=busy cores=4 seconds=15 gigabytes=3
"""No fault. One node's renderers map all of a large file, and another node writes one byte, stores to one, punches a page and cuts one off.
Right: each change shows in the mapping at once, and the first three take under 2 s and leave most pages cached. With GIB=20, which needs 23 GB of memory, the write gave EIO."""
from rig import *
SIZE, PROGRAMS, PAGE = int(os.environ.get("GIB", 1)) << 30, 42, 4096
libc.mmap.restype = ctypes.c_void_p
def main():
    with open(f"{M[0]}/cache", "wb") as file:
        file.truncate(SIZE)
        for place in SIZE // 2, SIZE - PAGE: os.pwrite(file.fileno(), b"oo", place)
    file, (ready, tell) = os.open(f"{M[0]}/cache", os.O_RDONLY), os.pipe()
    map_all = lambda: libc.mmap(None, ctypes.c_size_t(SIZE), mmap.PROT_READ, mmap.MAP_SHARED | mmap.MAP_POPULATE, file, 0)
    view = map_all()
    for _ in range(PROGRAMS - 1): fork(lambda: (map_all(), os.write(tell, b"."), time.sleep(400)))
    for _ in range(PROGRAMS - 1): os.read(ready, 1)
    def share_cached():
        flags = ctypes.create_string_buffer(SIZE // PAGE)
        assert libc.mincore(ctypes.c_void_p(view), ctypes.c_size_t(SIZE), flags) == 0
        return 1 - flags.raw.count(0) / len(flags)
    assert share_cached() > 0.99, "there is too little memory"
    other = os.open(f"{M[1]}/cache", os.O_RDWR)
    def store(): mmap.mmap(other, PAGE, offset=SIZE // 4 + (1 << 20))[0] = ord("s")
    for name, change, place, due in (
        ("write", lambda: os.pwrite(other, b"w", 0), 0, b"w"),
        ("store", store, SIZE // 4 + (1 << 20), b"s"),
        ("punch", lambda: libc.fallocate(other, 3, ctypes.c_long(SIZE // 2), ctypes.c_long(PAGE)), SIZE // 2, b"\0"),
        ("truncate", lambda: (os.ftruncate(other, SIZE - PAGE + 1), os.ftruncate(other, SIZE)), SIZE - PAGE + 1, b"\0"),
    ):
        began = time.time(); change(); took = time.time() - began
        seen, share = ctypes.string_at(view + place, 1), share_cached()
        print(f"the {name} took {took:.2f} s, the mapping shows {seen}, and {share:.0%} of it is cached", flush=True)
        assert seen == due, "the mapping is stale"
        if (took > 2 or share < 0.7) and name != "truncate": return True   # A smaller size costs every page.
    assert not logged("member marked dead")
run(main)
