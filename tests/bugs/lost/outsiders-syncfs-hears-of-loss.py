# needs: kind=waits cores=4 seconds=10
"""A program outside the daemon's process namespace has been handed a file, whose stores a full store then refuses. Such programs cannot be told apart.
Right: their `syncfs` succeeds before the loss and fails every time after it, they can still `fsync` and close, and a program inside still hears of the loss once."""
from full_store import *
import socket

APART = "/dev/shm/apart"


def insider(channel):
    subprocess.run(["mount", "-t", "proc", "proc", "/proc"], check=True)
    node = subprocess.Popen([BIN, "mount", "--config", DIR, APART], stderr=open(f"{DIR}/log/apart.log", "w"))
    until(lambda: os.path.exists(APART + "/other"))
    frame, other = (os.open(f"{APART}/{name}", os.O_CREAT | os.O_RDWR) for name in ("frame", "other"))
    socket.send_fds(channel, [b"."], [other]), channel.recv(1), os.ftruncate(frame, 64 << 20)
    with mmap.mmap(frame, 4 << 20) as view, contextlib.suppress(OSError):
        bring_in(view)
        fill_store([APART])
        view[:] = b"x" * len(view)
        view.flush()
    channel.send(b"."), channel.recv(1)
    channel.send(bytes(libc.syncfs(os.open(APART, os.O_RDONLY)) != 0 for _ in range(2))), channel.recv(1)
    node.terminate(), node.wait()


def main():
    if logged("syncfs will confirm nothing"):
        return print("this kernel does not pass syncfs on")
    os.mkdir(APART), os.mknod(M[0] + "/other")
    ours, theirs = socket.socketpair()

    def contain():
        assert libc.unshare(0x20000000 | 0x20000) == 0  # CLONE_NEWPID | CLONE_NEWNS
        return wait(fork(lambda: insider(theirs)))

    container = fork(contain)
    theirs.close()
    (other,) = socket.recv_fds(ours, 1, 1)[1]
    failures = [libc.syncfs(other) != 0]
    ours.send(b"."), ours.recv(1)
    failures += [libc.syncfs(other) != 0 for _ in range(3)]
    os.fsync(other), os.close(other), ours.send(b".")
    inside = list(map(bool, ours.recv(2)))
    ours.send(b"."), print(f"which calls of syncfs failed: outside {failures}, inside {inside}")
    assert wait(container) == 0
    return (failures, inside) != ([False, True, True, True], [True, False])


del M[1:]
run(main, "--size", "1G")
