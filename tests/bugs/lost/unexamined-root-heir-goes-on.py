# needs: kind=waits cores=2 seconds=10
"""A process of root's has inherited a `flock`. Its node is fenced, and the look at that process hangs. Its own calls fail, but it starts a child that overwrites what the next holder has synced.
Right: the child's calls fail too, and a stranger's do not."""
from holders import *
STUCK, HELD = [], []
def hold_looks(thread, arguments, answer):
    path = attempt(memory_of, thread, arguments[1], 40)
    HELD.append(answer) if any(path[:len(it)] == it for it in STUCK) else answer()
def heir():
    file = os.open(M[0] + "/data", os.O_RDWR); wait(fork(lambda: fcntl.flock(file, fcntl.LOCK_EX))), mark("heir"), marker("back", 100)
    wait(fork(lambda: print("the child got", attempt(save, M[0] + "/data", b"old")))), idle("tried")
def main():
    stop("node-0"), intercept(332, hold_looks), start(), save(M[1] + "/data", b"...")   # statx
    holder = fork(heir); marker("heir"), STUCK.append(b"%d/task/%d/fd/" % (holder, holder)), lose_locks(); assert HELD
    fcntl.flock(os.open(M[1] + "/data", os.O_RDWR), fcntl.LOCK_EX), save(M[1] + "/data", b"new"), mark("back"), marker("tried")
    assert wait(fork(lambda: save(M[0] + "/other", b"did"))) == 0
    STUCK.clear(), [answer() for answer in HELD]; assert wait(holder) == -signal.SIGKILL
    return open(M[1] + "/data").read() != "new"
del M[2:]
run(main, "--size", "1G")
