# needs: kind=busy cores=4 seconds=3
"""A punch gives EBUSY while threads of its node are faulting on the range. Right: as on Linux, it succeeds."""
from tools import *
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]
SIZE = 64 * 4096
def main():
    file = os.open(M[0] + "/tiles", os.O_CREAT | os.O_RDWR); os.ftruncate(file, SIZE); view = mmap.mmap(file, SIZE)
    def store(page):
        while True: view[page * 4096] = 1
    others, end, answer = [fork(lambda: store(page)) for page in range(0, 64, 4)], time.time() + 8, None
    while time.time() < end and not answer:
        if libc.fallocate(file, 3, 0, SIZE): answer = errno.errorcode[ctypes.get_errno()]
    signal_all(others, signal.SIGKILL); print("the punch gave", answer or "0 every time")
    assert answer in (None, "EBUSY")
    return answer
run(main)
