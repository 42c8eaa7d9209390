# needs: kind=waits cores=2 seconds=15
"""A guard on the fix for launchers-other-jobs-are-killed. One taker closes a second descriptor of its `flock`, and then starts a child. Another hands the lock to a job, which starts one.
Neither child has a descriptor, and their parents end on the fault's first error. Right: both children are killed."""
from holders import *
def work(file, name):
    time.sleep(0.3), fork(lambda: os.close(file) or idle(name))
    while attempt(os.write, file, b"x") == 1 and attempt(os.fsync, file) is None: time.sleep(0.001)
def keeper(file, name): os.close(os.dup(file)), work(file, name)
def launcher(file, name): fork(lambda: work(file, name)), os.close(file), time.sleep(400)
def take(way, name): file = os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX), way(file, name)
def escapes(fault):
    children = [fork(lambda: take(way, fault + way.__name__)) and marker(fault + way.__name__) for way in (keeper, launcher)]
    lose_locks(fault)
    with contextlib.suppress(TimeoutError): until(lambda: all(map(is_dead, children)), 10)
    print(f"{fault}: killed:", dead := list(map(is_dead, children)))
    return not all(dead)
del M[2:]
run(lambda: any([escapes(it) for it in ("fence", "crash", "stop")]), "--size", "1G")
