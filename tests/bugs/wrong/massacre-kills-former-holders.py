# needs: kind=waits cores=2 seconds=8
"""Two programs of one user take turns at a `flock`, and keep the file open in between. The node's daemon, supervisor and undertaker are all killed, and a new node starts.
It sees only that both descriptions have been locked at some time, so it kills both programs. Right: the one that has unlocked goes on."""
from holders import *
def serve(name):
    file = os.open(M[0] + "/lock", os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_EX)
    if name == "former": fcntl.flock(file, fcntl.LOCK_UN)
    idle(name)
def main():
    stop("node-0"); node = start_traced("node-0"); save(M[1] + "/lock", b"")
    former, holder = [fork(lambda: serve(name), 1001) and marker(name) for name in ("former", "holder")]
    lose_locks("massacre", processes=node); assert was_killed(holder, "flock")
    return was_killed(former, "flock")
del M[2:]
run(main, "--size", "1G")
