# needs: kind=waits cores=2 seconds=8
"""Two programs have a directory open, and their node has its turn, when that is fenced. Another node then takes the `flock`. One program takes it too
while its node is away, and the other asks afterwards. Right: the first is killed before it can make a file, and the second is refused."""
from tools import *


def main() -> bool:
    os.mkdir(M[1] + "/shot")
    (go, let_go), (has_locked, say_locked), (opened, say_opened) = os.pipe(), os.pipe(), os.pipe()

    def lock_late() -> None:
        folder = os.open(M[0] + "/shot", os.O_RDONLY | os.O_DIRECTORY | os.O_NONBLOCK); os.write(say_opened, b".")
        os.read(go, 1), fcntl.flock(folder, fcntl.LOCK_EX), os.write(say_locked, b".")
        while True: attempt(lambda: os.mkdir("made", dir_fd=folder))

    locker = fork(lock_late, 1001); os.chmod(M[1] + "/shot", 0o777); os.read(opened, 1)
    bystander = os.open(M[0] + "/shot", os.O_RDONLY)
    os.kill(pid("node-0"), signal.SIGSTOP), until(lambda: logged("fencing done"))
    holder = os.open(M[1] + "/shot", os.O_RDONLY); fcntl.flock(holder, fcntl.LOCK_EX)
    os.write(let_go, b"."), os.read(has_locked, 1)
    os.kill(pid("node-0"), signal.SIGCONT)
    until(lambda: attempt(os.mkdir, M[0] + "/back") is None)
    if os.listdir(M[1] + "/shot") or attempt(fcntl.flock, bystander, fcntl.LOCK_EX | fcntl.LOCK_NB) != "EAGAIN":
        return True
    assert os.WTERMSIG(os.waitpid(locker, 0)[1]) == signal.SIGKILL

    os.close(holder); until(lambda: attempt(fcntl.flock, bystander, fcntl.LOCK_EX | fcntl.LOCK_NB) is None)
    return False


del M[2:]
run(main, "--size", "1G")
