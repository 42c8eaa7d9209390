"""Node 1 keeps cutting a file and writing its end again, while node 0 zeroes other bytes of the last page without KEEP_SIZE, and reads across the cut."""
from rig import *
SIZE, CUT, SECONDS, ZERO_RANGE = 8192, 6100, 10, 16
def race():
    """Returns whether a read saw zeros past the cut, and whether a zeroing was refused. Some must succeed, as must one that meets no truncate."""
    file, end = os.open(M[1] + "/file", os.O_WRONLY | os.O_CREAT), time.time() + SECONDS
    os.write(file, b"a" * SIZE); here = os.open(M[0] + "/file", os.O_WRONLY)
    zero = lambda: libc.fallocate(here, ZERO_RANGE, ctypes.c_long(4096), ctypes.c_long(8)) and ctypes.get_errno()
    def read():
        file = os.open(M[0] + "/file", os.O_RDONLY)
        while time.time() < end:
            if 0 in os.pread(file, 1000, CUT - 100): return 1
    def cut():
        while time.time() < end: os.ftruncate(file, CUT), time.sleep(0.002), os.pwrite(file, b"a" * (SIZE - CUT), CUT), time.sleep(0.002)
    children, answers = [fork(read), fork(read), fork(cut)], []
    while time.time() < end: answers.append(zero()), time.sleep(0.001)
    codes = {wait(child) for child in children}; print(answers.count(errno.EBUSY), "of", len(answers), "zeroings were refused")
    assert codes <= {0, 1} and set(answers) <= {0, errno.EBUSY} and 0 in answers and zero() == 0
    return 1 in codes, errno.EBUSY in answers
del M[2:]
