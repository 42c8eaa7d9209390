# needs: kind=waits cores=2 seconds=20
"""A trial of eviction as a test for pins. One page of a mapping is pinned, and all are flooded with stores and synced. Which stay in the cache when they are evicted?
Right, for the test to be of use: only the pinned one, while the program still has them mapped."""
from pins import *
def main():
    start_source()
    mapping = create("flooded"); start, file = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), os.open(M[0] + "/flooded", os.O_RDONLY)
    source = os.open(f"{SLOW}/source", os.O_RDONLY | os.O_DIRECT)
    threading.Thread(target=read_unseen, args=(source, mapping), daemon=True).start(), until(lambda: held_reads)
    flood(mapping), mapping.flush(), time.sleep(1)
    def left_after_eviction(when):
        for _ in range(3): os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        left = sum(is_cached(start + at) for at in range(MEGABYTE, SIZE, 4096))
        print(f"{when}: {left} of {(SIZE - MEGABYTE) // 4096} unpinned pages stay; the pinned one stays: {bool(is_cached(start))}")
        return left
    as_it_is = left_after_eviction("as the daemon would find them")
    mapping.madvise(mmap.MADV_DONTNEED), left_after_eviction("once the program itself has unmapped them")
    mmap.mmap(os.open(M[0] + "/flooded", os.O_RDWR), 4096), left_after_eviction("after a second mmap, which needs no request")
    reply(held_reads.pop(), NEW)
    return as_it_is > 0
run(main, "--node-memory", "64M")
