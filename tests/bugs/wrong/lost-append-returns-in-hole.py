# needs: kind=waits cores=2 seconds=12
"""A file has space set aside past its end (FALLOC_FL_KEEP_SIZE), and is appended to while the volume is full. Later its node crashes in the middle
of committing another append, which is rightly lost. Another node then makes the file longer. The new part must read as zeros, and not as the lost append."""
from tools import *
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]
PAGE = 4096


def main():
    f = os.open(M[0] + "/log", os.O_CREAT | os.O_WRONLY, 0o644)
    for page in range(0, 24, 2): os.pwrite(f, b"a" * PAGE, page * PAGE)          # with the next, 13 extents, which fill the inode
    assert libc.fallocate(f, 1, 24 * PAGE, 64 * PAGE) == 0
    filler = os.open(M[0] + "/filler", os.O_CREAT | os.O_WRONLY); end = 0
    for step in (1 << 20, PAGE):
        while libc.fallocate(filler, 0, end, step) == 0: end += step
    os.pwrite(f, b"b" * PAGE, 24 * PAGE), os.fsync(f)
    os.close(filler), os.unlink(M[0] + "/filler")                                # the volume need not stay full
    other = os.open(M[0] + "/other", os.O_CREAT | os.O_WRONLY); os.fsync(other)
    time.sleep(5)                                                                # a commit that is still under way would stall ahead of the append's
    resume = stall_flushes()                                                     # only so that the crash falls between the data and its record
    os.write(other, bytes(1 << 20))                                              # a shorter commit would be one request
    os.pwrite(f, b"X" * 16 * PAGE, 25 * PAGE), threading.Thread(target=attempt, args=(os.fsync, f), daemon=True).start()
    time.sleep(0.5), os.kill(pid("node-0"), signal.SIGKILL), time.sleep(0.1), resume()
    g = os.open(M[1] + "/log", os.O_RDWR)
    assert os.fstat(g).st_size == 25 * PAGE, "the append was not lost"
    assert b"X" * PAGE in open(DIR + "/store/log", "rb").read(), "its data never reached the disk"
    os.ftruncate(g, 29 * PAGE), os.pwrite(g, b"\0", 35 * PAGE + 1), os.posix_fallocate(g, 0, 50 * PAGE)      # each skips some of those pages
    added = os.pread(g, 25 * PAGE, 25 * PAGE)
    print(f"of the {len(added)} bytes that were added, {len(added) - added.count(0)} are not zero")
    return any(added)


run(main, "--size", "1G")
