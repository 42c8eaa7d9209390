# needs: kind=waits cores=2 seconds=8
"""A program takes a lock that nobody else wants, while the masters are paused for 3 s. A signal comes meanwhile, and the call gives EINTR.
Right: a free lock is granted (P19, P30)."""
from holders import *
def take():
    signal.signal(signal.SIGUSR1, lambda *_: None); file = os.open(M[0] + "/lock", os.O_CREAT | os.O_RDWR); mark("open"), marker("paused")
    return libc.flock(file, fcntl.LOCK_EX) and ctypes.get_errno()
def main():
    taker = fork(take); marker("open"), signal_all(masters(), signal.SIGSTOP), mark("paused")
    until(lambda: open(f"/proc/{taker}/syscall").read().startswith("73 "))   # flock (x86-64)
    time.sleep(0.3), os.kill(taker, signal.SIGUSR1), time.sleep(2.7), signal_all(masters(), signal.SIGCONT)
    end = wait(taker); print("the lock gave", errno.errorcode.get(end, end)); assert end in (0, errno.EINTR)
    return end
del M[1:]
run(main, "--size", "1G")
