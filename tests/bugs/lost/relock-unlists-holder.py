# needs: kind=busy cores=4 seconds=30
"""A program takes a `flock`, and a child of its takes it again through the same descriptor, and ends. The node's daemon is restarted.
Only the child is listed, so the program can still change files. Right: it gets EIO."""
from tools import *
def main():
    file = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX)
    wait(fork(lambda: fcntl.flock(file, fcntl.LOCK_EX)))
    stop("node-0"); assert gw("up", DIR).returncode == 0
    fcntl.flock(os.open(M[1] + "/lock", os.O_RDWR), fcntl.LOCK_EX)
    return attempt(save, M[0] + "/guarded", b"old") is None
del M[2:]
run(main, "--size", "1G")
