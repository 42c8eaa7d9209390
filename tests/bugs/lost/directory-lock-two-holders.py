# needs: kind=waits cores=2 seconds=8
"""Two nodes both get an exclusive `flock` on one directory. Right: one holder at a time, whether it asks once or waits, and the lock is free
as soon as its holder has closed it. Listings elsewhere take nothing from a holder, and a closed directory does not keep its mount busy."""
from watch import *
ROUNDS = 30


def try_lock(file: int) -> bool:
    refusal = attempt(fcntl.flock, file, fcntl.LOCK_EX | fcntl.LOCK_NB); assert refusal in (None, "EAGAIN")
    return refusal is None


def count_under_the_lock(top: str, count: Figures) -> None:
    for _ in range(ROUNDS):
        file = os.open(top + "/shot", os.O_RDONLY); fcntl.flock(file, fcntl.LOCK_EX)
        before = count[0]; time.sleep(0.002); count[0] = before + 1
        os.close(file)


def main() -> bool:
    os.mkdir(M[0] + "/shot")
    files = [os.open(top + "/shot", os.O_RDONLY) for top in M[:2]]
    granted = [try_lock(file) for file in files]; print("the two locks were granted:", granted)
    if all(granted): return True
    assert any(granted)

    # An old descriptor waits for a holder that only unlocks.
    holder, waiter = files if granted[0] else files[::-1]
    child = fork(lambda: fcntl.flock(waiter, fcntl.LOCK_EX)); time.sleep(0.5)
    if os.waitpid(child, os.WNOHANG)[0]: return True
    fcntl.flock(holder, fcntl.LOCK_UN); assert wait(child) == 0
    if try_lock(holder): return True
    for file in files: os.close(file)

    for top in M * 5:
        file = os.open(top + "/shot", os.O_RDONLY); [os.listdir(other + "/shot") for other in M]
        assert try_lock(file), "a free lock was refused"
        os.close(file)

    count = Figures(1)
    assert [wait(it) for it in [fork(lambda: count_under_the_lock(top, count)) for top in M * 2]] == [0] * 2 * len(M)
    print("the count is", count[0])
    os.close(os.open(M[0], os.O_RDONLY)); assert libc.umount2(M[0].encode(), 0) == 0, "the mount was busy"
    return count[0] != 2 * len(M) * ROUNDS


use_nodes(3)
run(main, "--size", "1G")
