# needs: kind=waits cores=2 seconds=5
"""A shell holds a `flock`, and starts a job by way of a process that ends. Another program has the lock file open in the same mode, by way of a thread that has ended.
The node is fenced. Nothing shows which of the two handles the orphan has, so it lives, and overwrites what the next holder has synced. Right: it is killed."""
from holders import *
def opened(): return os.open(M[0] + "/lock", os.O_RDWR)
def job(): mark("job"), marker("go"), save(M[0] + "/data", b"old")
def shell(): fcntl.flock(opened(), fcntl.LOCK_EX), wait(fork(lambda: fork(job) and 0)), idle("shell")
def reader(): opener = threading.Thread(target=opened); opener.start(), opener.join(), idle("reader")
def main():
    save(M[1] + "/lock", b""); holder, _ = [fork(it) and marker(it.__name__) for it in (shell, reader)]; orphan = marker("job")
    lose_locks(); assert was_killed(holder, "flock")
    fcntl.flock(os.open(M[1] + "/lock", os.O_RDWR), fcntl.LOCK_EX), save(M[1] + "/data", b"new"), mark("go"), until(lambda: is_dead(orphan))
    return open(M[1] + "/data").read() == "old"
del M[2:]
run(main, "--size", "1G")
