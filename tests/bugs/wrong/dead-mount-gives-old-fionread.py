# needs: kind=waits cores=2 seconds=5
"""With no fence agent, a node's daemon dies, and another node then appends to a file that is still open there. `read` fails, but `FIONREAD` counts
from the old size. Right: no worse than a dead mount of ext4 or XFS, whose disk another mount has taken over."""
from local_disk import *
FIONREAD = 0x541b


def outcome(top: str, fail_over: Callable[[], str]) -> tuple[int, bool]:
    """The count of bytes that are left, and whether a `read` fails."""
    save(top + "/log", bytes(5000)); file = os.open(top + "/log", os.O_RDONLY); os.read(file, 1000)
    save(fail_over() + "/log", bytes(6000))
    return struct.unpack("i", fcntl.ioctl(file, FIONREAD, bytes(4)))[0], isinstance(attempt(os.read, file, 1), str)


def kill_node() -> str:
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    return M[1]


del M[2:]
run(lambda: differs_from_local_disks(outcome(M[0], kill_node), lambda disk: outcome(disk.top, disk.fail_over)), "--size", "1G")
