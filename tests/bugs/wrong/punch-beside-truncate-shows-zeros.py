# needs: kind=busy cores=4 seconds=25
"""Node 1 keeps cutting a file and writing its end again, while node 0 punches other bytes of the last page, and reads across the cut. Right: those bytes are never zeros."""
from rig import *
SIZE, CUT, SECONDS = 8192, 6100, 20
def main():
    file, end = os.open(M[1] + "/file", os.O_WRONLY | os.O_CREAT), time.time() + SECONDS
    os.write(file, b"a" * SIZE)
    def read():
        file = os.open(M[0] + "/file", os.O_RDONLY)
        while time.time() < end:
            if 0 in os.pread(file, 1000, CUT - 100): return 1
    def punch():
        file = os.open(M[0] + "/file", os.O_WRONLY)
        while time.time() < end: libc.fallocate(file, 3, ctypes.c_long(4096), ctypes.c_long(8)), time.sleep(0.001)
    children = [fork(read), fork(read), fork(punch)]
    while time.time() < end: os.ftruncate(file, CUT), time.sleep(0.002), os.pwrite(file, b"a" * (SIZE - CUT), CUT), time.sleep(0.002)
    codes = {wait(child) for child in children}
    assert codes <= {0, 1}
    return 1 in codes
del M[2:]
run(main, "--size", "1G")
