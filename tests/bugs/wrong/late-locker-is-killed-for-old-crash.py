# needs: kind=waits cores=2 seconds=15
"""A program on node 1 has a file open, and never maps or locks it. Node 0 crashes with a writable page of it, and comes back.
Well after that, a new job on node 1 opens the file, locks it and maps it. It is killed at its first fault, though it has lost nothing.
Right: it lives (P17, P262). With CONTROL=1 the first program has the file open only for reading."""
from holders import *
def main():
    def store():
        view = mmap.mmap(os.open(M[0] + "/frame", os.O_RDWR), 4096); view[:3] = b"old"; idle("storer")
    def watch():
        os.open(M[1] + "/frame", os.O_RDONLY if os.environ.get("CONTROL") else os.O_RDWR), idle("watcher")
    def job():
        file = os.open(M[1] + "/frame", os.O_RDWR); fcntl.lockf(file, fcntl.LOCK_EX); mmap.mmap(file, 4096)[:3] = b"new"
    save(M[1] + "/frame", bytes(4096)), fork(watch), marker("watcher"), fork(store), marker("storer")
    lose_locks("crash"), open(M[1] + "/frame").read(), time.sleep(5)
    end = wait(fork(job)); print(f"the new job ended with {end}", logged("killed a program", "node-1"))
    assert end in (0, -signal.SIGKILL)
    return end != 0
del M[2:]
run(main, "--size", "1G")
