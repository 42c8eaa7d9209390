# needs: kind=waits cores=2 seconds=15
"""No fault. One node keeps storing to its mapping of a hot file, while another reads a part that is not mapped.
Right: the mapping stays cached. The file used to cool and turn hot again every 2 s. It must still cool once the mapping has gone."""
import resource
from tools import *
SIZE, PAGE, CACHESTAT = 4 << 20, 4096, 451
def main():
    file = os.open(f"{M[0]}/frame", os.O_CREAT | os.O_RDWR, 0o644); os.ftruncate(file, 2 * SIZE)
    view, reader = mmap.mmap(file, SIZE), os.open(f"{M[1]}/frame", os.O_RDONLY | os.O_DIRECT)
    def is_hot():   # A new handle then bypasses the cache.
        with open(f"{M[1]}/frame", "rb", 0) as new:
            os.pread(new.fileno(), 1, 2 * SIZE - PAGE); counts = (ctypes.c_uint64 * 5)()
            assert libc.syscall(CACHESTAT, new.fileno(), bytes(16), counts, 0) == 0
            return not counts[0]
    def work(seconds):
        end = time.time() + seconds
        while time.time() < end:
            view[::PAGE] = b"s" * (SIZE // PAGE)
            assert os.pread(reader, 8, 2 * SIZE - PAGE) == bytes(8)
            time.sleep(0.005)
    fetches = lambda: resource.getrusage(resource.RUSAGE_SELF).ru_majflt
    work(1); assert is_hot()
    before = fetches(); work(6)
    print(f"{fetches() - before} faults had to fetch their pages again")
    if fetches() > before: return True
    view.close(), os.close(file)
    assert os.pread(reader, 1, PAGE) == b"s"
    until(lambda: [os.pread(reader, 8, 0) for _ in range(20)] and not is_hot())
run(main)
