# needs: kind=busy cores=4 seconds=30
"""Programs have used locks in many ways, and all still have their files open, when their node's daemon is killed and started again. Then each makes a change.
Right: those that held a write lock get EIO, in any thread, until they close the file. Nobody else is refused."""
from tools import *
from concurrent.futures import ThreadPoolExecutor
def describe(file, kind): fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", kind, 0, 0, 0, 0))
def in_child(work): assert wait(fork(work)) == 0
def close_another(path, lock): other = os.open(path, os.O_RDWR); lock(other); os.close(other)
HOLDERS = {
    "fcntl": lambda file, _: fcntl.lockf(file, fcntl.LOCK_EX),
    "flock": lambda file, _: fcntl.flock(file, fcntl.LOCK_EX),
    "description": lambda file, _: describe(file, fcntl.F_WRLCK),
    "partly unlocked": lambda file, _: (fcntl.lockf(file, fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_UN, 1)),
    "flock beside a close": lambda file, path: (fcntl.flock(file, fcntl.LOCK_EX), close_another(path, id)),
}
OTHERS = {
    "no lock": lambda file, _: None,
    "read lock": lambda file, _: fcntl.lockf(file, fcntl.LOCK_SH),
    "fcntl undone": lambda file, _: (fcntl.lockf(file, fcntl.LOCK_EX, 1), fcntl.lockf(file, fcntl.LOCK_UN, 1)),
    "flock undone": lambda file, _: (fcntl.flock(file, fcntl.LOCK_EX), fcntl.flock(file, fcntl.LOCK_UN)),
    "description undone": lambda file, _: (describe(file, fcntl.F_WRLCK), describe(file, fcntl.F_UNLCK)),
    "fcntl closed": lambda file, path: (fcntl.lockf(file, fcntl.LOCK_EX), close_another(path, id)),
    "flock closed": lambda file, path: (close_another(path, lambda other: fcntl.flock(other, fcntl.LOCK_EX)), fcntl.flock(file, fcntl.LOCK_SH)),
    "launcher of a locker": lambda file, _: in_child(lambda: fcntl.flock(file, fcntl.LOCK_EX)),
}
def main():
    (ready, tell), (go, start) = os.pipe(), os.pipe()
    def program(name, use):
        path = f"{M[0]}/{name}"; file = os.open(path, os.O_CREAT | os.O_RDWR); use(file, path); os.fsync(file)
        os.write(tell, b"!"), os.read(go, 1)
        change = lambda: attempt(save, path + ".guarded", b"x")
        answers = {change(), ThreadPoolExecutor().submit(change).result()}; print(name, answers)
        assert attempt(os.listdir, M[0]) != "EIO"
        anew = os.open(path, os.O_RDWR); attempt(os.close, file); fcntl.lockf(anew, fcntl.LOCK_EX); assert change() is None
        return [{None}, {"EIO"}].index(answers)
    os.chmod(M[0], 0o777); children = {}
    for name, use in (HOLDERS | OTHERS).items(): children[name] = fork(lambda: program(name, use), 1001); os.read(ready, 1)
    daemon = pid("node-0"); os.kill(daemon, signal.SIGKILL); until(lambda: attempt(os.statvfs, M[0]) == "ENOTCONN" and not os.path.exists(f"/proc/{daemon}"))
    assert gw("up", DIR).returncode == 0
    os.write(start, bytes(len(children))); refused = {name: wait(child) for name, child in children.items()}
    assert set(refused.values()) <= {0, 1} and not any(refused[name] for name in OTHERS), refused
    return not all(refused[name] for name in HOLDERS)
run(main)
