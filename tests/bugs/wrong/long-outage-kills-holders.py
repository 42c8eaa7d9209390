# needs: kind=waits cores=2 seconds=40
"""A program holds a lock while the store and every master are paused for over half a minute. Nobody is fenced, but the program is killed.
Right: it lives, and still has its lock (P82, P262)."""
from holders import *
def hold(): fcntl.flock(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX), idle("holder")
def main():
    save(M[1] + "/lock", b""); holder = fork(hold); marker("holder")
    servers = [pid("store"), *masters()]
    signal_all(servers, signal.SIGSTOP), until(lambda: logged("the node has no lease", "node-0")), time.sleep(28)
    signal_all(servers, signal.SIGCONT), until(lambda: all(logged("serving calls again", f"node-{it}") for it in (0, 1)))
    assert not logged("this incarnation is over")
    if is_dead(holder): return True
    assert attempt(fcntl.flock, os.open(M[1] + "/lock", os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
del M[2:]
run_unbridged(main, "--size", "1G")
