# needs: kind=waits cores=2 seconds=15
"""A launcher takes a `flock`, hands it to a job, and closes its own descriptor. Later it starts a second job, which never touches the volume.
The node is fenced, crashes or is stopped, and kills the second job too.
Right: only the first job is killed (P262). With CONTROL=1 the first job takes the lock itself."""
from holders import *
def launch(name):
    file = os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_RDWR)
    def job():
        if os.environ.get("CONTROL"): fcntl.flock(file, fcntl.LOCK_EX)
        idle(name + ".holder")
    if not os.environ.get("CONTROL"): fcntl.flock(file, fcntl.LOCK_EX)
    fork(job), os.close(file), time.sleep(1)
    fork(lambda: idle(name + ".other")), idle(name)
def is_wronged(fault):
    launcher = fork(lambda: launch(fault)); holder, other = marker(fault + ".holder"), marker(fault + ".other")
    lose_locks(fault), until(lambda: is_dead(holder), 10), time.sleep(1)
    assert not is_dead(launcher)
    print(f"{fault}: the other job was killed: {is_dead(other)}", *logged(f"process={other} "))
    return is_dead(other)
del M[2:]
run(lambda: any([is_wronged(it) for it in ("fence", "crash", "stop")]), "--size", "1G")
