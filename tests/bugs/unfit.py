"""For scripts that start one more node, on a machine that seems to lack something."""
from tools import *
OPENAT, WRITEV, AT_FDCWD, POINT = 257, 20, -100, "/dev/shm/extra"


def hide(name):
    """The daemon finds no such file in any folder of `/proc`."""
    def judge(thread, arguments, answer):
        path = attempt(memory_of, thread, arguments[1], 64)
        answer(errno.ENOENT if isinstance(path, bytes) and path.split(b"\0")[0].endswith(b"/" + name) else 0)
    intercept(OPENAT, judge, spared=AT_FDCWD)   # the daemon opens them from a descriptor, and this script must not wait for itself


def mounts_after(change, refusal=None):
    """Whether a node mounts once `change` has been made. If not, it must have ended before it joined, with the words of `refusal`."""
    def start():
        log = os.open("/dev/shm/extra.log", os.O_CREAT | os.O_TRUNC | os.O_WRONLY); change()
        node = fork(lambda: (os.dup2(log, 2), os.execv(BIN, [BIN, "mount", POINT, "--name=extra", "--config", DIR])))
        has_ended = lambda: os.waitid(os.P_PID, node, os.WEXITED | os.WNOHANG | os.WNOWAIT)
        until(lambda: has_ended() or os.path.ismount(POINT))
        if not has_ended():
            save(POINT + "/file", b"saved"), os.kill(node, signal.SIGTERM); assert wait(node) == 0
            return 1
        said = open("/dev/shm/extra.log").read(); print(said.strip())
        assert refusal is not None and refusal in said and "joined" not in said and not logged("marked dead")
    os.makedirs(POINT, exist_ok=True)
    outcome = wait(fork(start)); assert outcome in (0, 1)
    return bool(outcome)
