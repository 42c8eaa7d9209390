# needs: kind=waits cores=2 seconds=25
"""A program takes a lock, starts a child that has no descriptor of it, and keeps a log on the volume. Its node is fenced, crashes or is stopped, and the program ends on its first error.
The node then finds no holder, and the child goes on. Right: the child is killed. So are those of a holder that forks all the time."""
from holders import *
def hold(name):
    file = os.open(f"{M[0]}/{name}", os.O_CREAT | os.O_RDWR); fcntl.flock(file, fcntl.LOCK_EX), fork(lambda: os.close(file) or idle(name))
    while attempt(os.write, file, b"x") == 1 and attempt(os.fsync, file) is None: pass
def has_living(group): return any(attempt(os.getpgid, it) == group and not is_dead(it) for it in map(int, filter(str.isdigit, os.listdir("/proc"))))
def escapes(number, fault):
    forker = subprocess.Popen(["flock", "-o", f"{M[0]}/forker{number}", "sh", "-c", "while :; do sleep 0.02; sleep 99 & done"], process_group=0)
    fork(lambda: hold(f"job{number}")); child = marker(f"job{number}"); time.sleep(0.3), lose_locks(fault); end = time.time() + 5
    while (left := not is_dead(child) or has_living(forker.pid)) and time.time() < end: time.sleep(0.1)
    print(f"{fault}: a child went on: {left}")
    return left
del M[2:]
run(lambda: any([escapes(*it) for it in enumerate(["fence", "crash", "stop"] * 2)]), "--size", "1G")
