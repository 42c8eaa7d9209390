"""For scripts that overload the cluster, where any call may hang or fail: children make all the calls, and the script only watches."""
from tools import *


class Figures:
    """Numbers that children share with the script. They begin as zero."""
    def __init__(self, count):
        self.values = memoryview(mmap.mmap(-1, 8 * count)).cast("d")

    def __getitem__(self, index):
        return self.values[index]

    def __setitem__(self, index, value):
        self.values[index] = value


def within(seconds, condition):
    """Whether the condition comes true in that time."""
    end = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > end:
            return False
        time.sleep(0.05)
    return True


def spin(cores):
    os.sched_setaffinity(0, cores)
    while True: pass


def use_nodes(count):
    """Call it before `run`."""
    M[:] = [f"{DIR}/mnt/{n}" for n in range(count)]
