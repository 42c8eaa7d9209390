# needs: cores=2 seconds=15
"""A plain `umount` of a volume that has only just been mounted says that it is busy, though no program uses it. It is a race.
Right: it unmounts.
Cause: the daemon fitted its latch through the mount point, on a thread of its own."""
from tools import *
import ctypes
VIEW, libc = "/dev/shm/view", ctypes.CDLL(None, use_errno=True)
del M[1:]


def main():
    gw("snapshot", "create", "monday", "--config", DIR).check_returncode(), os.mkdir(VIEW)
    is_there = lambda: f" {VIEW} " in open("/proc/self/mountinfo").read()
    for turn in range(20):
        mounting = subprocess.Popen([BIN, "snapshot", "mount", "monday", VIEW, "--config", DIR], stdout=subprocess.DEVNULL)
        assert mounting.wait() == 0 and is_there()
        if libc.umount2(VIEW.encode(), 0):
            assert ctypes.get_errno() == errno.EBUSY
            print("busy in turn", turn)
            return True


run(main, "--size", "1G")
