# needs: kind=waits cores=2 seconds=6
"""A program opens a directory, and later polls for its `flock` with `LOCK_NB`. In between, another node runs `sync DIRECTORY`, which takes no lock and ends.
Every try is refused, though no other node has the directory open any more. Right: the free lock is granted, as in 0.6.0.

Cause: a turn that has been given up is asked for again only at an open, or for a call that waits."""
from tools import *


def main() -> bool:
    os.mkdir(M[0] + "/shot"); folder = os.open(M[0] + "/shot", os.O_RDONLY); time.sleep(0.2)
    subprocess.run(["sync", M[1] + "/shot"], check=True)
    for _ in range(40):
        refusal = attempt(fcntl.flock, folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if refusal is None: return False
        assert refusal == "EAGAIN"; time.sleep(0.1)
    return True


del M[2:]
run(main, "--size", "1G")
