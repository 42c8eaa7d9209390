# needs: kind=waits cores=2 seconds=15
"""A node has lost a lock, and its looks at two of root's processes do not end, as when their memory is stuck. One has inherited the lock. Right: the node serves again in seconds, and those two
can open and change nothing. Once they are seen, the holder is killed and the other goes on. A process that gets a killed holder's number is served,
and a fencing that takes no lock causes no search."""
from holders import *
STUCK, HELD = [], []
def hold_looks(thread, arguments, answer):
    path = attempt(memory_of, thread, arguments[1], 40)
    HELD.append(answer) if any(path[:len(it)] == it for it in STUCK) else answer()
def program(name):
    file = os.open(M[0] + "/lock", os.O_RDWR if name == "holder" else os.O_RDONLY); data = os.open(M[0] + "/data", os.O_WRONLY)
    if name == "holder": wait(fork(lambda: fcntl.flock(file, fcntl.LOCK_EX)))
    mark(name), marker("back"); assert attempt(os.write, data, b"old") == attempt(os.open, M[0] + "/lock", os.O_RDONLY) == "EIO"
    mark(name + ".refused"), marker("seen"), save(M[0] + "/other", b"did")
def write_as(number):
    """The rig's process numbers are its own, and a thread of the daemon may be quicker to take this one."""
    with open("/proc/sys/kernel/ns_last_pid", "w") as last: last.write(str(number - 1))
    child = fork(lambda: attempt(save, M[0] + "/other", b"x") is not None); end = wait(child)
    return end if child == number else None
def main():
    stop("node-0"), intercept(332, hold_looks), start()           # statx
    for name in "lock", "data", "other": save(f"{M[1]}/{name}", b"..."), os.chmod(f"{M[1]}/{name}", 0o666)
    file = os.open(M[0] + "/lock", os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN), lose_locks(), os.close(file)
    assert not logged("searched for programs")
    holder, other = [fork(lambda: program(name)) and marker(name) for name in ("holder", "other")]
    STUCK.extend(b"%d/task/%d/fd/" % (it, it) for it in (holder, other))
    began = time.time(); lose_locks(); took = time.time() - began; print(f"the node was back after {took:.1f} s")
    if took > 15: return True
    assert len(HELD) == 2 and logged("cannot yet tell"); save(M[0] + "/data", b"new")
    mark("back"), marker("holder.refused"), marker("other.refused"), STUCK.clear(), [answer() for answer in HELD]
    assert wait(holder) == -signal.SIGKILL; time.sleep(0.5), mark("seen")
    assert wait(other) == 0 and [open(f"{M[1]}/{it}").read() for it in ("data", "other")] == ["new", "did"]
    holder = fork(lambda: (fcntl.lockf(os.open(M[0] + "/lock", os.O_RDWR), fcntl.LOCK_EX), idle("second"))); marker("second")
    threading.Thread(target=lose_locks).start(); assert wait(holder) == -signal.SIGKILL
    ends = [write_as(holder) for _ in range(20)]; print("under the holder's number:", ends); assert set(ends) != {None}
    return any(ends)
del M[2:]
run(main, "--size", "1G")
