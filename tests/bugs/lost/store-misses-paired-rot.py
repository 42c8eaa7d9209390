# needs: kind=waits cores=2 seconds=12
"""The store's own disk loses the write of a file's block and that of its checksums, so the store finds nothing wrong. The older bytes were read.
Right: that block gives EIO, and the rest of the file is as it was written."""
from tools import *

OLD, NEW, REST = (text.ljust(4096) for text in (b"the first take.", b"the second take.", b"the rest."))


def stores_record_of(address: int) -> list[tuple[int, bytes, int]]:
    """What the store's files hold of one block, as arguments for `pwrite`: its bytes, and their checksums."""
    (stripes, at), sums = on_disk(address), os.open(DIR + "/store/sums-000", os.O_RDWR)
    return [(stripes, os.pread(stripes, 4096, at), at), (sums, os.pread(sums, 32, address // 128), address // 128)]


def main() -> bool:
    save(M[0] + "/frame", OLD + REST), leave_only_the_store()
    before = stores_record_of(max(addresses_of(OLD)))  # a journal may have it too
    start(), save(M[0] + "/frame", NEW), leave_only_the_store()
    for write in before:
        os.pwrite(*write)
    start()
    frame = os.open(M[1] + "/frame", os.O_RDONLY)
    found = attempt(os.pread, frame, 4096, 0)
    print("the block reads", found[:16])
    assert found in (OLD, "EIO") and os.pread(frame, 4096, 4096) == REST
    assert not logged("checksums", "store"), "the store has noticed, so this shows nothing"
    return found == OLD


del M[2:]
run(main, "--size", "1G")
