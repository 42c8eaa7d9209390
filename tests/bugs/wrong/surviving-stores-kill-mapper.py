# needs: kind=waits cores=2 seconds=10
"""A program's `msync` has sent its page to the disk, whose flushes are stalled, when its node is fenced. The disk then carries the commit out.
Right: the program is not killed for a store that has survived."""
from holders import *
def store():
    view = mmap.mmap(os.open(M[0] + "/table", os.O_RDWR), 4096); view[:3] = b"old"; view.flush(), mark("ready"), marker("stalled")
    view[:3] = b"new"; mark("stored"), attempt(view.flush), time.sleep(400)
def main():
    save(M[0] + "/table", bytes(4096)); mapper = fork(store); marker("ready"), time.sleep(5)   # so that no other commit is ahead
    resume = stall_flushes(); mark("stalled"), marker("stored"), time.sleep(1)
    fence = subprocess.Popen([BIN, "fence", "node-0", "--config", DIR]); until(lambda: logged("incarnation is over", "node-0"))
    resume(); assert fence.wait() == 0
    until(lambda: isinstance(attempt(os.listdir, M[0]), list))
    found = open(M[1] + "/table", "rb").read(3); print("the file has", found, *logged("killed a program"))
    return found == b"new" and was_killed(mapper, "stores")
del M[2:]
run(main, "--size", "1G")
