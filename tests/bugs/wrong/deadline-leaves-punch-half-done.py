# needs: kind=waits cores=2 seconds=35
"""A zeroing of many extents takes several commits. The store is away until its deadline, so the call gives `EIO`, and leaves a part
of the range zeroed. Right: all of it is zeroed, or none."""
from tools import *
EXTENTS, STEP = 30000, 8192
def main():
    file = os.open(M[0] + "/file", os.O_CREAT | os.O_WRONLY); os.posix_fallocate(file, 0, EXTENTS * STEP)
    for number in range(EXTENTS): os.pwrite(file, b"a" * 4096, number * STEP)
    os.fsync(file), os.kill(pid("store"), signal.SIGSTOP)
    answer = libc.fallocate(file, 16, ctypes.c_long(0), ctypes.c_long(EXTENTS * STEP)) and errno.errorcode[ctypes.get_errno()]
    os.kill(pid("store"), signal.SIGCONT)
    left = open(M[1] + "/file", "rb").read()[::STEP].count(b"a")
    print(f"the zeroing gave {answer}, and {left} of {EXTENTS} extents have their old bytes")
    assert answer == "EIO"
    return left not in (0, EXTENTS)
del M[2:]
run(main, "--size", "1G")
