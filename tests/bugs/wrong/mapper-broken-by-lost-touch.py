# needs: kind=waits cores=2 seconds=10
"""A program's stores to a mapping have been synced. A fencing then loses a `touch` of that file, and the program's next load gives SIGBUS.
Right (P46): it goes on, though a sync reports the loss. A handle whose file has lost a write too is broken."""
from holders import *
def main():
    for turn in range(5):   # a commit can come in time, and then nothing is lost
        names = [f"{M[0]}/{kind}-{turn}" for kind in ("touched", "written")]
        for name in names: save(name, b"old")
        touched, written = [os.open(name, os.O_RDWR) for name in names]; onlookers = [os.open(name, os.O_RDONLY) for name in names]
        view, daemon = mmap.mmap(touched, 3), pid("node-0"); view[:] = b"new"; view.flush()
        os.utime(touched), os.utime(written), os.write(written, b"new"), os.utime(written), os.kill(daemon, signal.SIGSTOP)
        lose_locks("pause")
        if [attempt(os.fsync, it) for it in onlookers] != ["EIO", "EIO"]: continue
        assert attempt(os.write, written, b"more") == "EIO"
        end = wait(fork(lambda: int(view[:] != b"new"))); print("the load ended with", end); assert end in (0, -signal.SIGBUS)
        return end != 0
    assert False, "nothing was ever lost"
del M[2:]
run(main, "--size", "1G")
