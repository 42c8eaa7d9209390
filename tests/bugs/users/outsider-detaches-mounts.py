# needs: kind=waits cores=2 seconds=27
"""A user outside the daemon's process namespace looks at two files and a directory. Before Linux 7.3, EACCES makes the kernel discard such an entry,
so a program inside loses a mount on it, or sees it as deleted. Right: nothing changes inside. tests/guest/outsiders.sh tries the older kernels."""
from tools import *
import socket

APART, OWN, USER = "/dev/shm/apart", "/dev/shm/own-settings", 54321


def insider(channel):
    subprocess.run(["mount", "-t", "proc", "proc", "/proc"], check=True)
    node = subprocess.Popen([BIN, "mount", "--config", DIR, APART], stderr=open(f"{DIR}/log/apart.log", "w"))
    until(lambda: os.path.exists(APART + "/frame"))
    frame, root = os.open(APART + "/frame", os.O_RDONLY), os.open(APART, os.O_PATH)
    subprocess.run(["mount", "--bind", OWN, APART + "/settings"], check=True), os.chdir(APART + "/shot")
    socket.send_fds(channel, [b"."], [root]), os.close(root)
    while channel.recv(1) == b"?":
        os.stat(APART), channel.send(b".")
    seen = os.readlink(f"/proc/self/fd/{frame}"), attempt(os.getcwd), open(APART + "/settings").read()
    print("inside:", seen), os.chdir("/"), os.close(frame), libc.umount2((APART + "/settings").encode(), 2), node.terminate(), node.wait()
    return seen != (APART + "/frame", APART + "/shot", "own")


def is_harmful():
    ours, theirs = socket.socketpair()

    def contain():
        assert libc.unshare(0x20000000 | 0x20000) == 0  # CLONE_NEWPID | CLONE_NEWNS
        return wait(fork(lambda: insider(theirs)))

    def refusal(name):
        # While the insider keeps the root's attributes cached, we get as far as checking a name that has run out.
        ours.send(b"?"), ours.recv(1), time.sleep(0.05)
        first, second = (attempt(lambda: os.stat(name, dir_fd=root)) for _ in range(2))
        assert second == "EACCES"
        return first

    def look():
        errors = {name: {refusal(name) for _ in range(10)} for name in ("frame", "settings", "shot", "missing")}
        print("outside:", errors)
        assert errors.pop("missing") == {"EACCES"}

    container = fork(contain)
    theirs.close()
    (root,) = socket.recv_fds(ours, 1, 1)[1]
    outwait_timeouts()
    outside = wait(fork(look, USER))
    os.close(root), ours.send(b".")
    assert (outcomes := {outside, wait(container)}) <= {0, 1}
    return 1 in outcomes


def main():
    os.mkdir(APART), os.mkdir(M[0] + "/shot"), save(OWN, b"own"), save(M[0] + "/settings", b"shared"), save(M[0] + "/frame", b"")
    return is_harmful()


del M[1:]
run(main)
