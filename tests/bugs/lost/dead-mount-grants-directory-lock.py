# needs: kind=waits cores=2 seconds=5
"""With no fence agent, a node's daemon dies, and another node then locks a directory that is still open there. A `flock` through the dead mount
is granted too, though nothing can be made there. Right: no worse than a dead mount of ext4 or XFS, whose disk another mount has taken over."""
from local_disk import *


def outcome(top: str, fail_over: Callable[[], str]) -> tuple[object, bool]:
    """What the second lock gives, and whether its holder fails to make a file."""
    os.mkdir(top + "/shot"); old = os.open(top + "/shot", os.O_RDONLY); assert libc.syncfs(old) == 0
    new = os.open(fail_over() + "/shot", os.O_RDONLY); fcntl.flock(new, fcntl.LOCK_EX)
    refusal = attempt(fcntl.flock, old, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return refusal, isinstance(attempt(lambda: os.open("frame", os.O_CREAT | os.O_WRONLY, dir_fd=old)), str)


def kill_node() -> str:
    os.kill(pid("node-0"), signal.SIGKILL), until(lambda: logged("member removed", "master"))
    return M[1]


del M[2:]
run(lambda: differs_from_local_disks(outcome(M[0], kill_node), lambda disk: outcome(disk.top, disk.fail_over)), "--size", "1G")
