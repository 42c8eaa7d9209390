# needs: kind=waits cores=2 seconds=8
"""Two programs of one user have a file open in the same mode, and one has taken a `flock`. The node's daemon, supervisor and undertaker are all killed, and a new node starts.
It cannot tell the two descriptions apart, so it kills both programs. Right: the one with no lock goes on."""
from holders import *
def serve(name):
    file = os.open(M[0] + "/lock", os.O_RDONLY)
    if name == "holder": fcntl.flock(file, fcntl.LOCK_EX)
    idle(name)
def main():
    stop("node-0"); node = start_traced("node-0"); save(M[1] + "/lock", b"")
    holder, reader = [fork(lambda: serve(name), 1001) and marker(name) for name in ("holder", "reader")]
    lose_locks("massacre", processes=node); assert was_killed(holder, "flock")
    return was_killed(reader, "flock")
del M[2:]
run(main, "--size", "1G")
