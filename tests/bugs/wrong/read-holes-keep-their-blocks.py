# needs: kind=waits cores=2 seconds=8
"""A program reads 160 MiB of holes through a writable mapping, more than its node may lend, and stores one byte. The file may be hot, and a part is allocated meanwhile.
Right: once it is closed it has blocks only for that store and that part."""
from tools import *
SIZE, PART = 160 << 20, 1 << 20
def main():
    wrong = []
    for name in "/frame", "/hot":
        frame = os.open(M[0] + name, os.O_CREAT | os.O_RDWR); os.ftruncate(frame, SIZE)
        if name == "/hot":
            other = os.open(M[1] + name, os.O_RDWR)
            for each in [frame, other] * 4: os.utime(each)
            os.close(other)
        with mmap.mmap(frame, SIZE) as view:
            assert not any(view[::4096]); os.posix_fallocate(frame, SIZE - PART, PART); assert not any(view[-2 * PART::4096]); view[SIZE // 2] = 1
        os.close(frame)
        with contextlib.suppress(TimeoutError): until(lambda: os.stat(M[1] + name).st_blocks * 512 < PART + (64 << 10))
        held = os.stat(M[1] + name).st_blocks * 512; print(f"{name} has {held} bytes of blocks")
        if not PART < held < PART + (64 << 10): wrong.append(name)
    return wrong
del M[2:]
run(main, "--size", "1G")
