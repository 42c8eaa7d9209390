# needs: kind=busy cores=4 seconds=10
"""While one process punches a range that starts within a page, another loads from that edge through a mapping, and then from the next page.
Right: once it has seen the punch's zeros, it sees no old bytes in the range."""
from tools import *
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64]
PAGE, START, SECONDS = 4096, 2048, 8
def main():
    save(M[0] + "/file", bytes(2 * PAGE)); file, end = os.open(M[0] + "/file", os.O_RDWR), time.time() + SECONDS
    view, turn = mmap.mmap(file, 2 * PAGE), memoryview(mmap.mmap(-1, 8)).cast("q")    # the turn is odd while nothing is being written
    def load():
        while time.time() < end:
            before, edge, rest = turn[0], view[START], view[PAGE]
            if before % 2 and turn[0] == before and not edge and rest: return 1
    child = fork(load)
    while not (ended := os.waitpid(child, os.WNOHANG))[0]:
        os.pwrite(file, b"a" * 2 * PAGE, 0); turn[0] += 1
        assert libc.fallocate(file, 3, START, 2 * PAGE - START) == 0 or ctypes.get_errno() == errno.EBUSY; turn[0] += 1
    code = os.waitstatus_to_exitcode(ended[1]); print(turn[0] // 2, "punches"); assert code in (0, 1, -signal.SIGBUS)
    return code == 1
run(main)
