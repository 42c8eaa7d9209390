# needs: kind=waits cores=2 seconds=5
"""Two programs of one user open a file in the same mode and fork into the background. Only the first has taken a `flock`. The node is fenced.
Nothing shows which of the two handles each has, so both are killed. Right: the second goes on."""
from holders import *
def serve(name):
    file = os.open(M[0] + "/lock", os.O_RDONLY)
    if name == "holder": fcntl.flock(file, fcntl.LOCK_EX)
    fork(lambda: idle(name))
def main():
    save(M[1] + "/lock", b""); holder, reader = [wait(fork(lambda: serve(name), 1001)) or marker(name) for name in ("holder", "reader")]
    lose_locks(); assert was_killed(holder, "flock")
    return was_killed(reader, "flock")
del M[2:]
run(main, "--size", "1G")
