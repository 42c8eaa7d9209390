# needs: kind=busy cores=4 seconds=5
"""A zeroing that would extend a file is refused with EBUSY, since a mapping on its node is faulting on the range. The file keeps its old bytes, but has grown.
Right: a refused call changes no size."""
from tools import *
ZERO_RANGE = 16
def store(view):
    while True: view[0] = 1
def main():
    save(M[0] + "/frame", bytes(4096)); file = os.open(M[0] + "/frame", os.O_RDWR)
    storer, grown = fork(lambda: store(mmap.mmap(file, 4096))), False
    for _ in range(200):
        size = os.fstat(file).st_size
        if libc.fallocate(file, ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(size + 4096)):
            assert ctypes.get_errno() == errno.EBUSY
            if grown := os.stat(M[1] + "/frame").st_size != size: break
    signal_all([storer], signal.SIGKILL)
    return grown
del M[2:]
run(main, "--size", "1G")
