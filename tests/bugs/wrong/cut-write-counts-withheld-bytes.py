# needs: kind=waits cores=2 seconds=10
"""A long `write` over damaged blocks is cut short within one of them, here by a page of its buffer that cannot be read. Its count includes that block's first bytes, which were not written.
Right: all that a `write` counts can be read back."""
from tools import *

BLOCKS, SPOILED, SKEW = 512, range(250, 260), 16


def main() -> bool:
    save(M[0] + "/frame", b"".join((b"block%07d" % n).ljust(4096, b".") for n in range(BLOCKS)))
    assert gw("down", DIR).returncode == 0 and gw("up", DIR).returncode == 0
    for address in [address for n in SPOILED for address in addresses_of(b"block%07d" % n)]:
        flip(address + 100)

    pages, data = mmap.mmap(-1, (BLOCKS + 1) * 4096), os.urandom(BLOCKS * 4096)
    buffer = memoryview(pages)[SKEW : SKEW + len(data)]
    buffer[:] = data
    assert libc.mprotect(ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(pages)) + (1 << 20)), 4096, 0) == 0
    count = attempt(os.pwrite, os.open(M[1] + "/frame", os.O_WRONLY), buffer, 0)
    if count in ("EIO", "EFAULT"):
        return False
    found = os.pread(os.open(M[0] + "/frame", os.O_RDONLY), count, 0)
    print(f"the write counts {count} bytes, of which {len(found)} can be read")
    assert data.startswith(found)
    return len(found) < count


del M[2:]
run(main, "--size", "1G")
