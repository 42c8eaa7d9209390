# needs: kind=waits cores=2 seconds=5
"""A program takes a lock, and starts a job that closes the descriptor and forks into a session of its own. The node is fenced, and kills the program.
Nothing ties the job to it any more, so the job lives, and overwrites what the next holder has synced. Right: it is killed."""
from holders import *
def job(): os.setsid(), mark("job"), marker("go"), save(M[0] + "/data", b"old")
def hold():
    file = os.open(M[0] + "/lock", os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX)
    wait(fork(lambda: os.close(file) or fork(job) and 0)), idle("holder")
def main():
    save(M[1] + "/lock", b""), fork(hold); holder, orphan = marker("holder"), marker("job")
    lose_locks(); assert was_killed(holder, "flock")
    fcntl.flock(os.open(M[1] + "/lock", os.O_RDWR), fcntl.LOCK_EX), save(M[1] + "/data", b"new"), mark("go"), until(lambda: is_dead(orphan))
    return open(M[1] + "/data").read() == "old"
del M[2:]
run(main, "--size", "1G")
