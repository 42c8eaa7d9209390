# needs: kind=busy cores=2 seconds=15
"""A program punches a range, and then truncates a dirty file on a local disk. Another on its node only loads from a page beside the range. Right: `fsync` succeeds, since nobody has stored."""
from tools import *
def neighbour():
    file = os.open(M[0] + "/file", os.O_RDWR); view = mmap.mmap(file, 1 << 17)
    while True: view[15 << 12], view.madvise(mmap.MADV_DONTNEED), os.posix_fadvise(file, 15 << 12, 4096, os.POSIX_FADV_DONTNEED)
def main():
    save(M[0] + "/file", b"x" * (1 << 17)); child, file = fork(neighbour), os.open(M[0] + "/file", os.O_RDWR)
    local, end, punches = os.open("/var/tmp", os.O_TMPFILE | os.O_RDWR), time.time() + 10, 0
    while time.time() < end and not logged("has wiped stores"):
        for _ in range(20):
            os.pwrite(local, b"dirty", 0)
            if libc.fallocate(file, 3, ctypes.c_long(1 << 16), ctypes.c_long(1 << 16)) == 0: punches += 1
            os.ftruncate(local, 0)
    os.kill(child, signal.SIGKILL), wait(child); synced = attempt(os.fsync, file); print("fsync gave", synced, "after", punches, "punches")
    assert punches and synced in (None, "EIO")
    return synced == "EIO"
del M[1:]
run(main, "--size", "1G")
