# needs: kind=waits cores=2 seconds=38
"""Programs have waited 27 s for locks that another node holds. Each gets a signal just as its lock is freed, and its call gives ENOLCK.
Right: it gets the lock, or EINTR (P19, P30, P31). The daemon is paused for a moment, so that it hears of both together. With CONTROL=1 they wait for 2 s."""
from holders import *
from watch import use_nodes
import collections
COUNT, SECONDS = 10, 2 if os.environ.get("CONTROL") else 27


def wait_for(name):
    signal.signal(signal.SIGUSR1, lambda *_: None); file = os.open(f"{M[0]}/{name}", os.O_RDWR); marker("held")
    return libc.flock(file, fcntl.LOCK_EX) and ctypes.get_errno()


def main():
    for name in range(COUNT): save(f"{M[1]}/{name}", b"x")
    waiters = [fork(lambda: wait_for(name)) for name in range(COUNT)]
    files = [os.open(f"{M[1]}/{name}", os.O_RDWR) for name in range(COUNT)]
    for file in files: fcntl.flock(file, fcntl.LOCK_EX)
    mark("held"), time.sleep(SECONDS)
    daemon, ends = pid("node-0"), collections.Counter()
    for file, waiter in zip(files, waiters):
        os.kill(daemon, signal.SIGSTOP), attempt(fcntl.flock, file, fcntl.LOCK_UN), os.kill(waiter, signal.SIGUSR1), time.sleep(0.02), os.kill(daemon, signal.SIGCONT)
        ends[errno.errorcode.get(end := wait(waiter), end)] += 1
    print("the waits gave", dict(ends))
    return ends["ENOLCK"] > 0 and not logged("has no lease", "node-0")


use_nodes(2)
run(main, "--size", "1G")
